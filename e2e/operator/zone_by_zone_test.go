package operator

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	"heatsink/internal/router/admin"
)

// This follows docs/runbooks/machines.md: each node gets a new
// disk, "one zone at a time, and go on only when heatsink status --check succeeds".
func TestReplacingDisksZoneByZoneLosesNothing(t *testing.T) {
	if !clustertest.Long() {
		t.Skip("balancing takes minutes, so this runs only at full size")
	}
	t.Parallel()
	const items = 60
	fill := func(s site) {
		check(s.t, s.client.CreateTable(s.t.Context(), client.Table{Name: "players", ReadBudget: 100, WriteBudget: 100, Partitions: 20}))
		for i := range items {
			item := object{"TableName": "players", "Item": object{"pk": object{"S": fmt.Sprint("player-", i)}}}
			check(s.t, s.client.Call(s.t.Context(), client.Dynamo+"PutItem", item, nil))
		}
	}
	inZone := func(s site, p admin.Partition, zone string) int {
		return len(slices.DeleteFunc(slices.Clone(p.Replicas), func(node string) bool { return s.MemberAt(node).Zone != zone }))
	}
	rebuilt := func(s site) {
		eventually(s.t, func() error {
			if slices.ContainsFunc(s.partitions("players"), func(p admin.Partition) bool { return inZone(s, p, "zone-a") > 0 }) {
				return errors.New("the first zone's replicas have not been rebuilt")
			}
			return nil
		})
	}
	for name, c := range map[string]struct {
		grace             string
		before, meanwhile func(site)
	}{
		"the first zone takes longer than the grace": {"2s", fill, rebuilt},
		"a table is created while the first is down": {"10m", func(site) {}, fill},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := start(t, cluster.Config{Nodes: 6, Flags: map[cluster.Role][]string{cluster.Control: {"--grace", c.grace}}})
			goOn := func() { // balancing takes about 150 s to give every partition its three zones again
				for deadline := time.Now().Add(6 * time.Minute); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
					if _, err := s.try("status", "--check"); err == nil {
						return
					}
				}
				t.Fatal("status --check never succeeded")
			}
			replaceDisks := func(zone string, meanwhile func(site)) {
				nodes := slices.DeleteFunc(s.Members(cluster.Node), func(m *cluster.Member) bool { return m.Zone != zone })
				for _, m := range nodes {
					check(t, m.Stop())
					check(t, m.Wipe())
				}
				s.await("status", "down for")
				meanwhile(s)
				for _, m := range nodes {
					check(t, m.Start())
					check(t, m.WaitReady(t.Context()))
				}
			}
			c.before(s)
			goOn()
			replaceDisks("zone-a", c.meanwhile)
			goOn()
			doubled := slices.DeleteFunc(s.partitions("players"), func(p admin.Partition) bool { return inZone(s, p, "zone-b") < 2 })
			if len(doubled) > 0 {
				t.Errorf("status --check succeeded, though %d partitions have two replicas in the next zone", len(doubled))
			}
			replaceDisks("zone-b", func(site) {})

			var out string
			for deadline := time.Now().Add(30 * time.Second); !strings.Contains(out, " 0 unhealthy") && time.Now().Before(deadline); time.Sleep(time.Second) {
				out, _ = s.try("status")
			}
			read := make(chan bool, items)
			for i := range items {
				go func() {
					var answer client.Answer
					body, _ := json.Marshal(object{"TableName": "players", "ConsistentRead": true, "Key": object{"pk": object{"S": fmt.Sprint("player-", i)}}})
					s.client.Send(client.Request{Target: client.Dynamo + "GetItem", Body: body}, &answer)
					read <- strings.Contains(string(answer.Body()), "player-")
				}()
				time.Sleep(50 * time.Millisecond)
			}
			missing := 0
			for range items {
				if !<-read {
					missing++
				}
			}
			if missing > 0 {
				t.Errorf("with every node up, %d of %d acknowledged items can't be read:\n%s", missing, items, out)
			}
		})
	}
}

// Kubernetes evicts the next node once the last one's readiness probe has passed.
func TestTheKubernetesProbeWaitsUntilAnEmptiedNodeIsRefilled(t *testing.T) {
	t.Parallel()
	_, nodeSet, _ := strings.Cut(source(t, "deploy/kubernetes/heatsink.yaml"), "args: [node]")
	path := regexp.MustCompile(`readinessProbe: {httpGet: {path: (\S+),`).FindStringSubmatch(nodeSet)[1]
	s := start(t, cluster.Config{Nodes: 3})
	check(t, s.client.CreateTable(t.Context(), client.Table{Name: "players", ReadBudget: 100, WriteBudget: 100, Partitions: 20}))
	nodes := s.Members(cluster.Node)
	probe := func(m *cluster.Member) error { _, err := m.Get(t.Context(), path); return err }
	for _, m := range nodes {
		eventually(t, func() error { return probe(m) })
	}

	emptied, peer := nodes[0], nodes[1]
	check(t, emptied.Stop())
	check(t, emptied.Wipe())
	check(t, peer.Stop()) // so that the refill can't end
	check(t, emptied.Start())
	check(t, emptied.WaitReady(t.Context()))
	for end := time.Now().Add(6 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if probe(emptied) == nil {
			t.Fatalf("%s passes on a node that holds none of its replicas", path)
		}
	}
	check(t, peer.Start())
	eventually(t, func() error { return probe(emptied) })
}

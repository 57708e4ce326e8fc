package disks

import (
	"crypto/rand"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/workload"
	"heatsink/internal/router/inspect"
)

// The spare node has room for about half of what the dead one held.
func TestARebuildStopsShortOfFillingADiskAndSaysSo(t *testing.T) {
	t.Parallel()
	const items, itemKiB, spare = 640, 100, "node-3"
	rig := Start(t, cluster.Config{
		Nodes: 3, Ceiling: RoomyCeiling,
		Flags: map[cluster.Role][]string{cluster.Node: {"--cache", "16", "--reserve", "48"}, cluster.Control: {"--grace", "4s"}},
		Customize: func(m *cluster.Member) error {
			if m.Name == spare {
				m.Dir = filepath.Join(smallDisk(t, 104), m.Name)
			}
			return nil
		},
	}, client.Table{ReadBudget: 100_000, WriteBudget: 100_000, Partitions: 16, Fixed: true})
	callForEach(t, rig, items, "PutItem", func(key Fields) Fields {
		value := make([]byte, itemKiB<<10)
		rand.Read(value)
		return Fields{"Item": Fields{"pk": key, "v": Fields{"B": value}}}
	})
	ctx, dead := Patiently(t), rig.Machines.Members(cluster.Node)[0]
	rig.Machines.Down(dead)
	added, err := rig.Machines.Add(ctx, cluster.Node)
	Check(t, err)

	// Replicas come in waves, each once control has heard how much room the last one took.
	const settled = 8 * time.Second
	var status inspect.Cluster
	left, since := status.Repairs.Partitions, time.Now()
	Check(t, workload.Until(ctx, func() error {
		err := rig.Operator.Call(ctx, inspect.DescribeCluster, Fields{}, &status)
		if status.Moves > 0 || status.Repairs.Partitions != left {
			left, since = status.Repairs.Partitions, time.Now()
		}
		if r := status.Repairs; err == nil && (r.Partitions == 16 || time.Since(since) < settled || !strings.Contains(r.Summary, "80%")) {
			err = fmt.Errorf("%d moves, and %+v", status.Moves, r)
		}
		return err
	}))
	for _, n := range status.Nodes {
		if n.Address == added.Address && (n.State != "up" || n.DiskUsed == 0 || n.DiskUsed > n.DiskSize*8/10) {
			t.Errorf("the spare node is %+v", n)
		}
	}
	t.Logf("%+v", status.Repairs)

	Check(t, rig.Machines.Up(dead))
	Check(t, rig.AwaitHealth(ctx))
}

package control_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	labclient "heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/rpc/wire"
)

// A filled rig has one table with items in every partition.
type filled struct {
	*rig
	sdk *labclient.Client
}

const (
	table             = "players"
	partitions, items = 12, 100
)

func startFilled(t *testing.T, nodes int, controlFlags ...string) filled {
	return fill(t, start(t, cluster.Config{Nodes: nodes, Flags: map[cluster.Role][]string{cluster.Control: controlFlags}}))
}

func fill(t *testing.T, r *rig) filled {
	manifest := r.Manifest()
	f := filled{r, labclient.New([]string{r.Members(cluster.Router)[0].Address}, manifest.AccessKey, manifest.SecretKey)}
	t.Cleanup(f.sdk.Close)
	r.must(f.sdk.CreateTable(r.ctx, labclient.Table{Name: table, ReadBudget: 1000, WriteBudget: 1000, Partitions: partitions}))
	for i := range items {
		r.must(f.sdk.Call(r.ctx, labclient.Dynamo+"PutItem", map[string]any{"TableName": table, "Item": key(i)}, nil))
	}
	return f
}

func key(i int) map[string]any { return map[string]any{"pk": map[string]string{"S": fmt.Sprint(i)}} }

// awaitHealthy waits until every partition has three good replicas that the test likes, and then reads every item.
func (f filled) awaitHealthy(what string, like func(labclient.Partition) bool) {
	f.t.Helper()
	f.await(what, func() bool {
		list, err := f.sdk.Partitions(f.ctx, table)
		f.must(err)
		return !slices.ContainsFunc(list, func(p labclient.Partition) bool { return !p.Healthy || len(p.Replicas) != 3 || !like(p) })
	})
	for i := range items {
		var got struct{ Item map[string]any }
		f.must(f.sdk.Call(f.ctx, labclient.Dynamo+"GetItem", map[string]any{"TableName": table, "Key": key(i), "ConsistentRead": true}, &got))
		if got.Item == nil {
			f.t.Fatalf("item %d is gone", i)
		}
	}
}

func notOn(m *cluster.Member) func(labclient.Partition) bool {
	return func(p labclient.Partition) bool { return !slices.Contains(p.Replicas, m.Address) }
}

// awaitEmpty waits until the node itself says that it holds nothing.
func (f filled) awaitEmpty(m *cluster.Member) {
	f.t.Helper()
	f.await(m.Name+" is empty", func() bool {
		replicas, err := m.Metric(f.ctx, "heatsink_node_replicas")
		return err == nil && replicas == 0
	})
}

func (f filled) change(m *cluster.Member, action wire.NodeChange_Action) error {
	_, err := f.control.ChangeNode(f.ctx, &wire.NodeChange{Address: m.Address, Action: action})
	return err
}

func TestADeadNodeIsRebuiltElsewhereAndEmptiedWhenItReturns(t *testing.T) {
	t.Parallel()
	f := startFilled(t, 4, "--grace", "1s")
	dead := f.Members(cluster.Node)[0]
	dead.Kill()
	f.awaitHealthy("rebuilt", notOn(dead))
	f.must(f.change(dead, wire.NodeChange_DRAIN)) // so that it isn't given new ones
	f.must(dead.Start())
	f.awaitEmpty(dead)
}

func TestANewNodeTakesItsShareAndAnOldOneIsDrainedAndRemoved(t *testing.T) {
	t.Parallel()
	f := startFilled(t, 3)
	old := f.Members(cluster.Node)[0]
	added, err := f.Add(f.ctx, cluster.Node) // in the same zone
	f.must(err)
	f.await("shared", func() bool {
		return slices.ContainsFunc(f.status().Nodes, func(n *wire.NodeStatus) bool {
			return n.Node.Address == added.Address && n.Replicas >= partitions/2-1
		})
	})
	f.must(f.change(old, wire.NodeChange_DRAIN))
	f.awaitHealthy("drained", notOn(old))
	f.awaitEmpty(old)
	f.must(old.Stop())
	f.await("removed", func() bool { return f.change(old, wire.NodeChange_REMOVE) == nil })
	if nodes := f.status().Nodes; len(nodes) != 3 {
		t.Error(nodes)
	}
}

func TestTablesAreCreatedAndDeletedWhileANodeIsDown(t *testing.T) {
	t.Parallel()
	f := startFilled(t, 3)
	absent := f.Members(cluster.Node)[0]
	absent.Kill()
	f.must(f.sdk.DeleteTable(f.ctx, table))
	f.create()
	f.wantAllTables()
	f.must(absent.Start())
	f.await("the new table is healthy", func() bool { return f.status().UnhealthyPartitions == 0 })
	f.must(f.sdk.DeleteTable(f.ctx, f.tables[0]))
	for _, m := range f.Members(cluster.Node) {
		f.awaitEmpty(m)
	}
}

// K23. Of seven nodes in three zones all are keepers, and four can prove to the catalog that it has missed nothing.
func TestATableIsCreatedAfterControlRebootsThoughTwoNodesAreDown(t *testing.T) {
	t.Parallel()
	r := start(t, cluster.Config{Nodes: 7})
	nodes := r.Members(cluster.Node)
	for _, m := range nodes[2:] { // a restart keeps the proof
		r.must(m.Restart())
	}
	r.awaitReady(nodes...)
	time.Sleep(4 * time.Second) // the first roll call ends once every node has had time to report
	_, err := r.control.CreateAccessKey(r.ctx, &wire.AccessKey{Tables: []string{"*"}, Read: true})
	r.must(err)
	cluster.Each(nodes[:2], (*cluster.Member).Kill)
	r.cutPower(r.controls...)
	r.must(r.controls[0].Start())
	r.create()
	r.wantAllTables()
}

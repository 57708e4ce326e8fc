package disks

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/workload"
)

// With the default cache and reserve, the ballast is 48 MiB. From a cache of 512 MiB on, a memtable holds 64, and nothing is freed before it is flushed.
func TestTheBallastIsEnoughToDeleteATableWithALargerCache(t *testing.T) {
	if !Long {
		t.Skip("its disks take 4 GiB of memory, so it runs only at full size")
	}
	t.Parallel()
	rig := startOnDisks(t, []int{1400, 1400, 1400})
	ctx, nodes := Patiently(t), rig.Machines.Members(cluster.Node)
	Check(t, rig.AddTable(ctx, client.Table{Name: "hoard", ReadBudget: 100, WriteBudget: 100_000, Partitions: 4, Fixed: true}))
	Check(t, rig.AddTable(ctx, client.Table{Name: "kept", ReadBudget: 100, WriteBudget: 100_000, Partitions: 64, Fixed: true}))
	put := hoarder(rig, 256)
	for range 4 * 400 {
		Check(t, workload.Until(ctx, put))
	}
	for _, m := range nodes {
		Check(t, errors.Join(m.Restart("--cache", "512"), rig.Machines.AwaitReady(ctx, m), rig.AwaitHealth(ctx)))
	}
	value := make([]byte, 128<<10)
	for range 8 * (62 + 56) { // memtables double in size, so about 62 MiB go to smaller ones, and 56 to the first of full size
		rand.Read(value)
		item := Fields{"pk": Fields{"S": rand.Text()}, "a": Fields{"B": value}}
		Check(t, rig.Operator.Call(ctx, client.Dynamo+"PutItem", Fields{"TableName": "kept", "Item": item}, nil))
	}
	_, err := os.Stat(filepath.Join(nodes[0].Dir, "BALLAST"))
	Check(t, err)

	ctx = Patiently(t)
	_, err = fillUp(nodes...)
	Check(t, errors.Join(err, awaitComplaint(ctx, nodes[0], "full"), rig.Operator.DeleteTable(ctx, "hoard")))
	if err := rig.Machines.AwaitReady(ctx, nodes[0]); err != nil {
		t.Fatalf("400 MiB were deleted, and the node has no room: %v\n%s", err, nodes[0].LogTail(4))
	}
}

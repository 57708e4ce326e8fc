package disks

import (
	"context"
	"fmt"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/workload"
	"heatsink/internal/sys/wait"
)

// The returning disk has room for all 205 MiB of items and its reserve, but not for their log entries as well.
func TestDeletesGoOnAfterANodeHasCaughtUpOnANearlyFullDisk(t *testing.T) {
	if !Long {
		t.Skip("its disks take over a GiB of memory, so it runs only at full size")
	}
	rig := startOnDisks(t, []int{320, 700, 700}, "--reserve", "96")
	nodes := rig.Machines.Members(cluster.Node)
	Check(t, rig.AddTable(Patiently(t), client.Table{Name: "hoard", ReadBudget: 100, WriteBudget: 160_000, Partitions: 32, Fixed: true}))
	Check(t, rig.AwaitHealth(Patiently(t)))
	fill := func(items int) {
		ctx, put := Patiently(t), hoarder(rig, 100)
		for range items {
			Check(t, workload.Until(ctx, put))
		}
	}
	fill(1000)
	wait.For(t.Context(), 2*time.Second) // compactions end
	rig.Machines.Down(nodes[0])
	fill(1100)
	for _, m := range nodes[1:] { // so that the first is needed, and is sent entries though it is full
		leaveRoom(t, m, 70)
		Check(t, awaitComplaint(Patiently(t), m, "full"))
	}
	Check(t, rig.Machines.Up(nodes[0]))
	wait.For(t.Context(), 5*time.Second)

	rig.Machines.Down(nodes[1])
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	for i := range 64 {
		key := Fields{"pk": Fields{"S": fmt.Sprint(i)}}
		err := workload.Until(ctx, func() error {
			return rig.Operator.Call(ctx, client.Dynamo+"DeleteItem", Fields{"TableName": "hoard", "Key": key}, nil)
		})
		if err != nil {
			t.Fatalf("two nodes are up, and each has room for all the items: %v\n%s", err, nodes[0].LogTail(1))
		}
	}
}

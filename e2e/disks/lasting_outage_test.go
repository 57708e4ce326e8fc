package disks

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/torture"
	"heatsink/internal/lab/workload"
	"heatsink/internal/sys/wait"
)

// readsBackKept waits for a strong read of an item, and wants it to be there.
func readsBackKept(ctx context.Context, rig *torture.Rig, table string) error {
	var last error
	for ; ctx.Err() == nil; wait.For(ctx, 100*time.Millisecond) {
		var a client.Answer
		body := fmt.Appendf(nil, `{"TableName":%q,"Key":{"pk":{"S":"kept"}},"ConsistentRead":true}`, table)
		rig.Operator.Send(client.Request{Target: client.Dynamo + "GetItem", Body: body}, &a)
		if last = a.Err(); last == nil && len(a.Body()) <= len("{}") {
			return errors.New("the item is gone")
		} else if last == nil {
			return nil
		}
	}
	return fmt.Errorf("no read was served in %v: %w", Patience, last)
}

func putKept(t *testing.T, rig *torture.Rig, table string) {
	Check(t, rig.Operator.Call(t.Context(), client.Dynamo+"PutItem", Fields{"TableName": table, "Item": Fields{"pk": Fields{"S": "kept"}}}, nil))
}

// leaveRoom has another program take all of a member's disk but so many MiB.
func leaveRoom(t *testing.T, m *cluster.Member, mib int) {
	file, err := os.Create(filepath.Join(filepath.Dir(m.Dir), "somebody-elses"))
	Check(t, err)
	defer file.Close()
	for piece := make([]byte, 1<<20); ; {
		var disk syscall.Statfs_t
		if Check(t, syscall.Statfs(m.Dir, &disk)); int(disk.Bavail)*int(disk.Bsize) <= mib<<20 {
			return
		}
		_, err := file.Write(piece)
		Check(t, err)
	}
}

// startWithOneDiskLongFull writes on for 64 MiB after the first node's disk has fallen below its reserve.
func startWithOneDiskLongFull(t *testing.T) (*torture.Rig, []*cluster.Member) {
	rig := startOnDisks(t, []int{96, 512, 512}, "--reserve", "48")
	ctx, nodes := Patiently(t), rig.Machines.Members(cluster.Node)
	Check(t, rig.AddTable(ctx, client.Table{Name: "hoard", ReadBudget: 100, WriteBudget: 40_000, Partitions: 1, Fixed: true}))
	Check(t, rig.AwaitHealth(ctx))
	putKept(t, rig, "hoard")
	leaveRoom(t, nodes[0], 30) // with its ballast, that is over half of the reserve
	Check(t, awaitComplaint(ctx, nodes[0], "full"))
	put := hoarder(rig, 256)
	for range 256 {
		Check(t, workload.Until(ctx, put))
	}
	return rig, nodes
}

// startWithTwoDisksFullInTurn then leaves the second node less than half of its reserve.
func startWithTwoDisksFullInTurn(t *testing.T) (*torture.Rig, []*cluster.Member) {
	rig, nodes := startWithOneDiskLongFull(t)
	wait.For(t.Context(), 3*time.Second) // compactions end
	leaveRoom(t, nodes[1], 6)
	Check(t, awaitComplaint(Patiently(t), nodes[1], "full"))
	wait.For(t.Context(), 3*time.Second)
	return rig, nodes
}

func TestATableCanBeDeletedAfterTwoDisksHaveFilledInTurn(t *testing.T) {
	t.Parallel()
	rig, _ := startWithTwoDisksFullInTurn(t)
	if err := rig.Operator.DeleteTable(Patiently(t), "hoard"); err != nil {
		t.Fatalf("all three nodes are up, and one has ample room: %v", err)
	}
}

func TestReadsOutliveARestartAfterTwoDisksHaveFilledInTurn(t *testing.T) {
	t.Parallel()
	rig, nodes := startWithTwoDisksFullInTurn(t)
	Check(t, readsBackKept(Patiently(t), rig, "hoard"))
	Check(t, nodes[2].Restart())
	if err := readsBackKept(Patiently(t), rig, "hoard"); err != nil {
		t.Fatalf("all three nodes are up, and one has ample room: %v", err)
	}
}

// The same few items are written again and again, so the log passes the full disk by, but a snapshot is small.
func TestAFullDiskTakesASnapshotThatItsMajorityNeeds(t *testing.T) {
	t.Parallel()
	rig := startOnDisks(t, []int{192, 512, 512}, "--reserve", "96")
	ctx, nodes := Patiently(t), rig.Machines.Members(cluster.Node)
	Check(t, rig.AddTable(ctx, client.Table{Name: "hoard", ReadBudget: 100, WriteBudget: 40_000, Partitions: 1, Fixed: true}))
	Check(t, rig.AwaitHealth(ctx))
	leaveRoom(t, nodes[0], 50) // with its ballast, that is over half of the reserve
	Check(t, awaitComplaint(ctx, nodes[0], "full"))
	for i := range 256 {
		item := Fields{"pk": Fields{"S": fmt.Sprint(i % 4)}, "a": Fields{"B": make([]byte, 256<<10)}}
		Check(t, workload.Until(ctx, func() error {
			return rig.Operator.Call(ctx, client.Dynamo+"PutItem", Fields{"TableName": "hoard", "Item": item}, nil)
		}))
	}
	putKept(t, rig, "hoard")
	partition, err := rig.Locate(ctx, "hoard", 0)
	Check(t, err)
	leader, _ := rig.Machines.Group(partition)
	rig.Machines.Down(leader)
	Check(t, readsBackKept(Patiently(t), rig, "hoard"))
}

// The full disk has missed 64 MiB, and has room for less than half of that.
func TestTwoOfThreeServeReadsThoughOneIsBelowItsReserve(t *testing.T) {
	t.Parallel()
	rig, nodes := startWithOneDiskLongFull(t)
	partition, err := rig.Locate(Patiently(t), "hoard", 0)
	Check(t, err)
	leader, _ := rig.Machines.Group(partition)
	if leader == nodes[0] {
		t.Fatal("the full node still leads")
	}
	rig.Machines.Down(leader)
	Check(t, readsBackKept(Patiently(t), rig, "hoard"))
}

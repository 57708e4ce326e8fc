package disks

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/knownbug"
	"heatsink/internal/lab/torture"
	"heatsink/internal/lab/workload"
	"heatsink/internal/sys/wait"
)

func atFullSize(t *testing.T) {
	if !Long {
		t.Skip("it takes a minute or more, so it runs only at full size")
	}
	t.Parallel()
}

func whenExploring(t *testing.T) {
	knownbug.OnlyWhenExploring(t)
	t.Parallel()
}

// fillHoard returns a hoard that has filled the disks, and how many items that took.
func fillHoard(ctx context.Context, t *testing.T, rig *torture.Rig) (h hoard, items int) {
	h = hoard{rig: rig, table: "hoard"}
	Check(t, rig.Operator.CreateTable(ctx, client.Table{Name: h.table, ReadBudget: 20_000, WriteBudget: 20_000, Partitions: 1}))
	items, err := h.fill(ctx, 0)
	Check(t, err)
	return h, items
}

// Their copies of the items would be larger than the disks.
func TestDeletesThatFailLeaveTheReserveToThoseThatDoNot(t *testing.T) {
	atFullSize(t)
	rig := startOnSmallDisks(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*Patience)
	defer cancel()
	h, items := fillHoard(ctx, t, rig)
	for i, began := 0, time.Now(); time.Since(began) < 20*time.Second; i++ {
		var a client.Answer
		body := fmt.Appendf(nil, `{"TableName":%q,"Key":{"pk":{"S":"%d"}},"ConditionExpression":"attribute_exists(absent)","ReturnValuesOnConditionCheckFailure":"ALL_OLD"}`, h.table, i%items)
		if rig.Operator.Send(client.Request{Target: client.Dynamo + "DeleteItem", Body: body}, &a); a.Err() == nil {
			t.Fatal("a delete took effect though its condition was false")
		}
		wait.For(ctx, 10*time.Millisecond)
	}
	Check(t, h.remove(ctx, items))
}

// Each copies its item, which only a compaction then frees. Once that doesn't fit, no delete is served.
func TestDeletesThatReturnTheirItemsGoOnThoughTheReserveIsSmall(t *testing.T) {
	whenExploring(t)
	rig := startOnDisks(t, []int{200, 200, 200}, "--reserve", "48")
	ctx, cancel := context.WithTimeout(t.Context(), 2*Patience)
	defer cancel()
	h, items := fillHoard(ctx, t, rig)
	for i := range items {
		if err := workload.Until(ctx, func() error {
			return rig.Operator.Call(ctx, client.Dynamo+"DeleteItem", Fields{"TableName": h.table, "Key": Fields{"pk": Fields{"S": fmt.Sprint(i)}}, "ReturnValues": "ALL_OLD"}, nil)
		}); err != nil {
			t.Fatalf("deleting item %d of %d: %v", i, items, err)
		}
	}
}

// The same few items are written again and again, so it is only the logs that fill the disks.
func TestWritesResumeThoughTheLogsForADeadNodeHadFilledTheDisks(t *testing.T) {
	whenExploring(t)
	rig := startOnDisks(t, []int{192, 192, 192}, "--reserve", "96")
	ctx, cancel := context.WithTimeout(t.Context(), 4*Patience)
	defer cancel()
	h := hoard{rig: rig, table: "hoard", keys: 64}
	Check(t, rig.AddTable(ctx, client.Table{Name: h.table, ReadBudget: 100, WriteBudget: 40_000, Partitions: 32, Fixed: true}))
	Check(t, rig.AwaitHealth(ctx))
	dead := rig.Machines.Members(cluster.Node)[0]
	rig.Under(t.Context(), Players(), func(context.Context) error {
		defer rig.Fault("full-disks")()
		rig.Machines.Down(dead)
		written, err := h.fill(ctx, 0)
		if t.Logf("the disks were full after %d writes", written); err != nil {
			return err
		}
		put := hoarder(rig, 100)
		for i := range 200 {
			if err := workload.Until(ctx, put); err != nil {
				return fmt.Errorf("after %d more: %w", i, err)
			}
		}
		return errors.Join(rig.Machines.Up(dead), rig.AwaitHealth(ctx), EveryRouterWrites(ctx, rig))
	})
	Verdict(t, rig)
}

func TestItemsThatAreDeletedFreeADiskThatAloneIsFull(t *testing.T) {
	atFullSize(t)
	rig := startOnDisks(t, []int{256, 512, 512}, "--reserve", "96")
	ctx, cancel := context.WithTimeout(t.Context(), 3*Patience)
	defer cancel()
	h, small := hoard{rig: rig, table: "hoard"}, rig.Machines.Members(cluster.Node)[0]
	Check(t, rig.AddTable(ctx, client.Table{Name: h.table, ReadBudget: 100, WriteBudget: 40_000, Partitions: 2, Fixed: true}))
	Check(t, rig.AwaitHealth(ctx))
	const items = 800
	value := make([]byte, 100<<10)
	for i := range items {
		rand.Read(value)
		Check(t, rig.Operator.Call(ctx, client.Dynamo+"PutItem", Fields{"TableName": h.table, "Item": Fields{"pk": Fields{"S": fmt.Sprint(i)}, "a": Fields{"B": value}}}, nil))
	}
	wait.For(ctx, 3*time.Second) // compactions end
	leaveRoom(t, small, 60)      // with its ballast, that is over half of the reserve
	Check(t, awaitComplaint(ctx, small, "full"))
	Check(t, h.remove(ctx, items))
	if err := workload.Until(ctx, func() error { return rig.Machines.AwaitReady(ctx, small) }); err != nil {
		t.Fatalf("its items have all been deleted: %v", err)
	}
	Check(t, rig.AwaitHealth(ctx))
}

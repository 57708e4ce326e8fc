package disks

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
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

// fillHoard returns a hoard that has filled the disks, and how many items that took.
func fillHoard(ctx context.Context, t *testing.T, rig *torture.Rig) (h hoard, items int) {
	h = hoard{rig: rig, table: "hoard"}
	Check(t, rig.Operator.CreateTable(ctx, client.Table{Name: h.table, ReadBudget: 20_000, WriteBudget: 20_000, Partitions: 1}))
	items, err := h.fill(ctx, 0)
	Check(t, err)
	return h, items
}

// Their copies of the items would be as large as the whole reserve.
func TestDeletesThatFailLeaveTheReserveToThoseThatDoNot(t *testing.T) {
	t.Parallel()
	rig := startOnSmallDisks(t)
	ctx, cancel := context.WithTimeout(t.Context(), 3*Patience)
	defer cancel()
	h, items := fillHoard(ctx, t, rig)
	for i := range 500 {
		if err := rig.Operator.Call(ctx, client.Dynamo+"DeleteItem", Fields{
			"TableName": h.table, "Key": Fields{"pk": Fields{"S": fmt.Sprint(i % items)}},
			"ConditionExpression": "attribute_exists(absent)", "ReturnValuesOnConditionCheckFailure": "ALL_OLD",
		}, nil); err == nil {
			t.Fatal("a delete was served though its condition was false")
		}
	}
	Check(t, h.remove(ctx, items))
}

// Each copies its item, which only a compaction then frees. Once that doesn't fit, no delete is served.
func TestDeletesThatReturnTheirItemsGoOnThoughTheReserveIsSmall(t *testing.T) {
	if knownbug.FailsSlowly(t, "H31") {
		return
	}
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
	t.Parallel()
	rig := startOnDisks(t, []int{256, 256, 256}, "--reserve", "96")
	ctx, cancel := context.WithTimeout(t.Context(), 3*Patience)
	defer cancel()
	Check(t, rig.AddTable(ctx, client.Table{Name: "hoard", ReadBudget: 100, WriteBudget: 40_000, Partitions: 8, Fixed: true}))
	Check(t, rig.AwaitHealth(ctx))
	written, value := 0, make([]byte, 100<<10)
	put := func() error {
		rand.Read(value)
		err := rig.Operator.Call(ctx, client.Dynamo+"PutItem", Fields{"TableName": "hoard", "Item": Fields{"pk": Fields{"S": fmt.Sprint(written % 64)}, "a": Fields{"B": value}}}, nil)
		if err == nil {
			written++
		}
		return err
	}
	dead := rig.Machines.Members(cluster.Node)[0]
	rig.Under(t.Context(), Players(), func(context.Context) error {
		defer rig.Fault("full-disks")()
		rig.Machines.Down(dead)
		for taken := time.Now(); ctx.Err() == nil; {
			if err := put(); err == nil {
				taken = time.Now()
			} else if time.Since(taken) > 5*time.Second && strings.Contains(err.Error(), "are full") {
				break
			} else {
				wait.For(ctx, 50*time.Millisecond)
			}
		}
		t.Logf("the disks were full after %d writes", written)
		for range written {
			if err := workload.Until(ctx, put); err != nil {
				return fmt.Errorf("after %d writes: %w", written, err)
			}
		}
		return errors.Join(rig.Machines.Up(dead), rig.AwaitHealth(ctx), EveryRouterWrites(ctx, rig))
	})
	Verdict(t, rig)
}

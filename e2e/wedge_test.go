package e2e

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"heatsink/internal/lab/client"
	"heatsink/internal/lab/cluster"
	"heatsink/internal/lab/torture"
	"heatsink/internal/lab/witness"
	"heatsink/internal/wait"
)

// A store must write in order to delete. These tests try to leave it no room to.

// putLarge writes an item of 100 KiB that doesn't compress.
func putLarge(rig *torture.Rig, table string) error {
	value := make([]byte, 100<<10)
	rand.Read(value)
	body := fmt.Sprintf(`{"TableName":%q,"Item":{"pk":{"S":%q},"a":{"B":%q}}}`, table, rand.Text(), base64.StdEncoding.EncodeToString(value))
	var a client.Answer
	rig.Operator.Send(client.Request{Target: client.Dynamo + "PutItem", Body: []byte(body)}, &a)
	return a.Err()
}

// flood has many clients write as fast as they can, until all have been told for a while that the disks are full.
func flood(ctx context.Context, rig *torture.Rig, table string) error {
	const clients, settled = 32, 2 * time.Second
	var all sync.WaitGroup
	for range clients {
		all.Go(func() {
			for taken := time.Now(); ctx.Err() == nil; {
				if err := putLarge(rig, table); err == nil {
					taken = time.Now()
				} else if time.Since(taken) > settled && strings.Contains(err.Error(), "are full") {
					return
				} else {
					wait.For(ctx, 50*time.Millisecond)
				}
			}
		})
	}
	all.Wait()
	if ctx.Err() != nil {
		return errors.New("writes were never refused for full disks")
	}
	return nil
}

func startWithReserve(t *testing.T, mib string) *torture.Rig {
	rig := startOnSmallDisks(t)
	for _, m := range rig.Machines.Members(cluster.Node) {
		check(t, m.Restart("--reserve", mib))
	}
	check(t, rig.AwaitHealth(patiently(t)))
	check(t, rig.Operator.CreateTable(t.Context(), client.Table{Name: "hoard", ReadBudget: 100, WriteBudget: 160_000, Partitions: 8}))
	return rig
}

func deleteHoard(ctx context.Context, rig *torture.Rig) error {
	return errors.Join(rig.Operator.DeleteTable(ctx, "hoard"), everyRouterWrites(ctx, rig), rig.AwaitHealth(ctx))
}

// The reserve is less than a second's writes, and less than a compaction of the store needs.
func TestNodesRecoverFromAFloodThatFillsTheirDisks(t *testing.T) {
	rig := startWithReserve(t, "24")
	ctx := patiently(t)
	rig.Under(t.Context(), players(), func(context.Context) error {
		defer rig.Fault("full-disks")()
		return errors.Join(flood(ctx, rig, "hoard"), deleteHoard(ctx, rig))
	})
	verdict(t, rig)
}

func TestDeletingATableMakesRoomAfterOthersTookTheLastByte(t *testing.T) {
	rig := startWithReserve(t, "24")
	ctx := patiently(t)
	for range 300 {
		check(t, witness.Until(ctx, func() error { return putLarge(rig, "hoard") }))
	}
	rig.Under(t.Context(), players(), func(context.Context) error {
		defer rig.Fault("no-room")()
		nodes := rig.Machines.Members(cluster.Node)
		_, err := fillUp(nodes...)
		return errors.Join(err, awaitComplaint(ctx, nodes[0], "full"), deleteHoard(ctx, rig))
	})
	verdict(t, rig)
}

package e2e

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"path/filepath"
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

// putLarge writes an item that doesn't compress.
func putLarge(rig *torture.Rig, kib int) error {
	value := make([]byte, kib<<10)
	rand.Read(value)
	body := fmt.Sprintf(`{"TableName":"hoard","Item":{"pk":{"S":%q},"a":{"B":%q}}}`, rand.Text(), base64.StdEncoding.EncodeToString(value))
	var a client.Answer
	rig.Operator.Send(client.Request{Target: client.Dynamo + "PutItem", Body: []byte(body)}, &a)
	return a.Err()
}

// flood has many clients write as fast as they can, until all have been told for a while that the disks are full.
func flood(ctx context.Context, rig *torture.Rig, clients, kib int) error {
	const settled = 2 * time.Second
	var all sync.WaitGroup
	for range clients {
		all.Go(func() {
			for taken := time.Now(); ctx.Err() == nil; {
				if err := putLarge(rig, kib); err == nil {
					taken = time.Now()
				} else if time.Since(taken) > settled && strings.Contains(err.Error(), "are full") {
					return
				} else {
					wait.For(ctx, time.Duration(clients)*2*time.Millisecond)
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
		return errors.Join(flood(ctx, rig, 32, 100), deleteHoard(ctx, rig))
	})
	verdict(t, rig)
}

// More is sent at one moment than a disk holds.
func TestNodesRecoverFromABurstThatWouldFillTheirDisks(t *testing.T) {
	if !long {
		t.Skip("a router needs cores of its own to answer in time beside such a burst; set HEATSINK_LONG_TESTS=1")
	}
	for name, sizes := range map[string][]int{"all": {96, 96, 96}, "one": {96, 512, 512}} {
		t.Run(name, func(t *testing.T) {
			rig := start(t, cluster.Config{
				Ceiling: roomyCeiling, Flags: map[cluster.Role][]string{cluster.Node: {"--reserve", "48", "--cache", "16", "--shards", "1"}},
				Customize: func(m *cluster.Member) error {
					if m.Role == cluster.Node {
						m.Dir, sizes = filepath.Join(smallDisk(t, sizes[0]), m.Name), sizes[1:]
					}
					return nil
				},
			}, roomy)
			ctx := patiently(t)
			check(t, rig.Operator.CreateTable(ctx, client.Table{Name: "hoard", ReadBudget: 100, WriteBudget: 700_000, Partitions: 32}))
			rig.Under(t.Context(), players(), func(context.Context) error {
				defer rig.Fault("full-disks")()
				return errors.Join(flood(ctx, rig, 200, 390), deleteHoard(ctx, rig))
			})
			verdict(t, rig)
		})
	}
}

func TestDeletingATableMakesRoomAfterOthersTookTheLastByte(t *testing.T) {
	rig := startWithReserve(t, "24")
	ctx := patiently(t)
	for range 300 {
		check(t, witness.Until(ctx, func() error { return putLarge(rig, 100) }))
	}
	rig.Under(t.Context(), players(), func(context.Context) error {
		defer rig.Fault("no-room")()
		nodes := rig.Machines.Members(cluster.Node)
		_, err := fillUp(nodes...)
		return errors.Join(err, awaitComplaint(ctx, nodes[0], "full"), deleteHoard(ctx, rig))
	})
	verdict(t, rig)
}

package disks

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/torture"
	"heatsink/internal/lab/workload"
	"heatsink/internal/sys/wait"
)

// A store must write in order to delete. These tests try to leave it no room to.

// hoarder returns a function that writes a new item which doesn't compress. The request is made once and
// only its key changes, so as to leave this process's cores to the clients that time the cluster.
func hoarder(rig *torture.Rig, kib int) (put func() error) {
	value, key := make([]byte, kib<<10), rand.Text()
	rand.Read(value)
	body := fmt.Appendf(nil, `{"TableName":"hoard","Item":{"pk":{"S":"%s"},"a":{"B":"%s"}}}`, key, base64.StdEncoding.EncodeToString(value))
	keyAt := bytes.Index(body, []byte(key))
	return func() error {
		copy(body[keyAt:], rand.Text())
		var a client.Answer
		rig.Operator.Send(client.Request{Target: client.Dynamo + "PutItem", Body: body}, &a)
		return a.Err()
	}
}

// flood has many clients write as fast as they can, until all have been told for a while that the disks are full.
// Each pauses after a refusal.
func flood(ctx context.Context, rig *torture.Rig, clients, kib int, pause time.Duration) error {
	const settled = 2 * time.Second
	var all sync.WaitGroup
	for range clients {
		put := hoarder(rig, kib)
		all.Go(func() {
			for taken := time.Now(); ctx.Err() == nil; {
				if err := put(); err == nil {
					taken = time.Now()
				} else if time.Since(taken) > settled && strings.Contains(err.Error(), "are full") {
					return
				} else {
					wait.For(ctx, pause)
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
		Check(t, m.Restart("--reserve", mib))
	}
	Check(t, rig.AwaitHealth(Patiently(t)))
	Check(t, rig.Operator.CreateTable(t.Context(), client.Table{Name: "hoard", ReadBudget: 100, WriteBudget: 160_000, Partitions: 8}))
	return rig
}

func deleteHoard(ctx context.Context, rig *torture.Rig) error {
	return errors.Join(rig.Operator.DeleteTable(ctx, "hoard"), EveryRouterWrites(ctx, rig), rig.AwaitHealth(ctx))
}

// The reserve is less than a second's writes, and less than a compaction of the store needs.
func TestNodesRecoverFromAFloodThatFillsTheirDisks(t *testing.T) {
	t.Parallel()
	rig := startWithReserve(t, "24")
	ctx := Patiently(t)
	rig.Under(t.Context(), Players(), func(context.Context) error {
		defer rig.Fault("full-disks")()
		return errors.Join(flood(ctx, rig, 32, 100, 50*time.Millisecond), deleteHoard(ctx, rig))
	})
	Verdict(t, rig)
}

// More is sent at one moment than a disk holds.
func TestNodesRecoverFromABurstThatWouldFillTheirDisks(t *testing.T) {
	t.Parallel()
	if clustertest.Raced() {
		t.Skip("under the race detector, filling the larger disks takes over a minute")
	}
	for name, sizes := range map[string][]int{"all": {96, 96, 96}, "one": {96, 512, 512}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig := startOnDisks(t, sizes, "--reserve", "48", "--shards", "1")
			ctx := Patiently(t)
			Check(t, rig.Operator.CreateTable(ctx, client.Table{Name: "hoard", ReadBudget: 100, WriteBudget: 700_000, Partitions: 32}))
			rig.Under(t.Context(), Players(), func(context.Context) error {
				defer rig.Fault("full-disks")()
				return errors.Join(flood(ctx, rig, 200, 390, 400*time.Millisecond), deleteHoard(ctx, rig))
			})
			Verdict(t, rig)
		})
	}
}

func TestDeletingATableMakesRoomAfterOthersTookTheLastByte(t *testing.T) {
	t.Parallel()
	rig := startWithReserve(t, "24")
	ctx := Patiently(t)
	for range 300 {
		Check(t, workload.Until(ctx, hoarder(rig, 100)))
	}
	rig.Under(t.Context(), Players(), func(context.Context) error {
		defer rig.Fault("no-room")()
		nodes := rig.Machines.Members(cluster.Node)
		_, err := fillUp(nodes...)
		return errors.Join(err, awaitComplaint(ctx, nodes[0], "full"), deleteHoard(ctx, rig))
	})
	Verdict(t, rig)
}

// So small a reserve has no ballast, as if whoever filled the disk had taken that too.
func TestNodesWaitForRoomOnceTheBallastIsGone(t *testing.T) {
	t.Parallel()
	rig := startOnDisks(t, []int{96, 96, 96}, "--reserve", "4")
	ctx, nodes := Patiently(t), rig.Machines.Members(cluster.Node)
	rig.Under(t.Context(), Players(), func(context.Context) error {
		defer rig.Fault("no-room")()
		free, err := fillUp(nodes...)
		if err != nil {
			return err
		}
		err = errors.Join(nodes[0].Restart(), workload.Until(ctx, func() error {
			if last := nodes[0].LogTail(5); !strings.Contains(last, "no room at all") {
				return fmt.Errorf("%s isn't waiting for room:\n%s", nodes[0].Name, last)
			}
			return nil
		}))
		wait.For(ctx, 4*time.Second)
		return errors.Join(err, free(), rig.Machines.AwaitReady(ctx, nodes...), EveryRouterWrites(ctx, rig))
	})
	Verdict(t, rig)
}

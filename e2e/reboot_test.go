package e2e

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/history"
)

// Every partition is on all three nodes. One of those is dead while the others are rebooted in turn, and so is control.
func TestAPlannedRebootBesideADeadNodeNeedsNoOperator(t *testing.T) {
	t.Parallel()
	rig := Start(t, cluster.Config{Ceiling: RoomyCeiling}, client.Table{ReadBudget: 10_000, WriteBudget: 10_000, Partitions: 48})
	ms, ctx := rig.Machines, Patiently(t)
	nodes, keys := ms.Members(cluster.Node), keyForEachPartition(t, rig)
	absent := append(ms.Members(cluster.Control), nodes[0])
	Check(t, errors.Join(rig.AwaitHealth(ctx), EveryRouterWrites(ctx, rig)))
	rig.Under(t.Context(), Players(), func(context.Context) error {
		defer rig.Fault("reboots-beside-the-dead")()
		err := ms.PowerOff(absent...)
		for _, m := range []*cluster.Member{nodes[1], nodes[2], nodes[2]} {
			began := time.Now()
			err = errors.Join(err, ms.ShutDown(m), m.LoseMark())
			stopped := time.Now()
			err = errors.Join(err, ms.Up(m), writeAll(ctx, rig, keys), ms.AwaitReady(ctx, m))
			t.Logf("it stopped in %v, and all partitions served %v after its start", stopped.Sub(began).Round(time.Millisecond), time.Since(stopped).Round(time.Millisecond))
		}
		return errors.Join(err, ms.Up(absent...))
	})
	Verdict(t, rig)
}

// The node's machine never reboots, so its mark would vouch for the copy if the node had kept it.
func TestASealedDiskCountsOnlyOnce(t *testing.T) {
	t.Parallel()
	rig := Start(t, cluster.Config{Ceiling: RoomyCeiling}, Roomy)
	ms, ctx := rig.Machines, Patiently(t)
	nodes, keys, sealed := ms.Members(cluster.Node), keyForEachPartition(t, rig), filepath.Join(t.TempDir(), "sealed")
	holder, node, third := nodes[0], nodes[1], nodes[2]
	wantNoAnswer := func(why string) {
		Check(t, AwaitAtLeast(ctx, node, "heatsink_node_peers_alive", 1))
		if a := rig.Send(rig.NewRequest(history.StrongRead, Table, keys[0]), 0); a.Outcome.Decided() {
			t.Errorf("%s: %v", why, &a)
		}
	}
	Check(t, errors.Join(rig.AwaitHealth(ctx), EveryRouterWrites(ctx, rig)))
	over := rig.Fault("sealed-copy")
	ms.Down(third)
	Check(t, errors.Join(writeAll(ctx, rig, keys), ms.ShutDown(node), node.CopyDisk(sealed)))

	ms.Pause(holder)
	Check(t, ms.Up(node, third))
	wantNoAnswer("a sealed node counted without its holder")
	ms.Resume(holder)
	Check(t, errors.Join(ms.AwaitReady(ctx, node), writeAll(ctx, rig, keys)))

	ms.Separate(nodes[:1], nodes[1:])
	Check(t, writeAll(ctx, rig, keys))
	ms.Down(node, third)
	ms.Heal()
	Check(t, errors.Join(node.RestoreDisk(sealed), ms.Up(node)))
	wantNoAnswer("a sealed copy counted a second time")

	Check(t, errors.Join(ms.Up(third), writeAll(ctx, rig, keys)))
	over()
	Verdict(t, rig)
}

package e2e

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/history"
	"heatsink/internal/lab/torture"
	"heatsink/internal/lab/workload"
	"heatsink/internal/sys/wait"
)

func TestTorture(t *testing.T) {
	t.Parallel()
	runs := map[string][]string{
		"crashes and pauses":  {"kill-leader", "kill-everything", "pause-leader-and-router"},
		"disks and cuts":      {"forgetful-majority", "control-old-disk", "cut-one-way"},
		"holes in disks":      {"mixed-disk", "lost-file", "control-mixed-disk", "control-lost-file"},
		"a member stays down": {"restarts-beside-the-dead", "power-cut-and-one-stays-down"},
		"a zone stays dark":   {"rolling-restart-in-the-dark"},
	}
	if Long {
		runs = map[string][]string{"every fault": torture.Faults()}
	}
	for name, faults := range runs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			Check(t, torture.Run(t.Context(), torture.Config{
				Binary: clustertest.Binary(t), Dir: Evidence(t), Seed: Seed(),
				Faults: faults, Nodes: Size(4, 6), Ceiling: Size(60, 500),
			}, t.Output()))
		})
	}
}

func TestACounterEndsExactThroughSDKRetries(t *testing.T) {
	t.Parallel()
	const clients = 8
	each := Size(25, 250)
	rig := Start(t, cluster.Config{Ceiling: RoomyCeiling}, Roomy)
	ctx := Patiently(t)
	var all sync.WaitGroup
	for router := range clients {
		all.Go(func() {
			for i := range each {
				// Every other answer is lost on its way, and the SDK retries through the next router.
				r := rig.NewRequest(workload.Increments[i%len(workload.Increments)], Table, "counter")
				rig.SendWithSDK(ctx, r, router, i%2 == 0)
			}
		})
	}
	all.Wait()
	made := map[uint64]bool{}
	for _, a := range rig.History().Attempts {
		if a.Outcome == history.Done {
			made[a.Op] = true
		}
	}
	final := rig.Insist(ctx, rig.NewRequest(history.StrongRead, Table, "counter"), 0)
	report := Verdict(t, rig)
	if report.Replays == 0 {
		t.Error("no write was sent twice")
	}
	if n := int(final.Saw.Count); n < len(made) || n > len(made)+report.Undecided {
		t.Errorf("the counter is %d after %d increments, and %d more undecided", n, len(made), report.Undecided)
	}
}

func TestServiceFailoverAndSplitsNeedNoControl(t *testing.T) {
	t.Parallel()
	const ceiling = 60
	rig := Start(t, cluster.Config{Controls: 3, Ceiling: ceiling}, client.Table{ReadBudget: 4 * ceiling, WriteBudget: 4 * ceiling})
	ms, ctx := rig.Machines, Patiently(t)
	hash, err := rig.Hash(ctx, Table, "final")
	Check(t, err)
	partition, err := rig.Locate(ctx, Table, hash)
	Check(t, err)
	leader, _ := ms.Group(partition)
	for router := range ms.Members(cluster.Router) {
		rig.Insist(ctx, rig.NewRequest(history.Append, Table, "first use"), router)
	}

	over := rig.Fault("kill-control")
	ms.Down(ms.Members(cluster.Control)...)
	crowds := append(Crowd(workload.Keys("player", 100), ceiling, workload.Sessions), Crowd([]string{"final"}, 3*ceiling, workload.Scores)...)
	rig.Under(ctx, crowds, func(ctx context.Context) error {
		// Left with almost no slice, the hot key can be served only by borrowing.
		err := workload.Until(ctx, func() error {
			if len(ServedBy(rig, "final")) < 2 {
				return errors.New("the hot key's partition has not split")
			}
			return nil
		})
		ms.Down(leader)
		return errors.Join(err, EveryRouterWrites(ctx, rig))
	})
	Check(t, rig.ReadBack(ctx))
	Check(t, ms.Up(append(ms.Members(cluster.Control), leader)...))
	over()
	Verdict(t, rig)
	if rig.Reshaped().Splits == 0 {
		t.Error("control never learned of the split")
	}
}

func TestARollingRestartRefusesNothing(t *testing.T) {
	t.Parallel()
	rig := Start(t, cluster.Config{Ceiling: RoomyCeiling}, client.Table{ReadBudget: 10_000, WriteBudget: 10_000, Partitions: 12})
	rig.Under(t.Context(), Crowd(workload.Keys("player", 500), Size(100.0, 2000), workload.Sessions), func(ctx context.Context) error {
		wait.For(ctx, time.Second)
		return rig.Inflict(ctx, "rolling-restart")
	})
	ServedThroughout(t, Verdict(t, rig))
}

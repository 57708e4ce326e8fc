package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	"heatsink/internal/lab/clustertest"
	"heatsink/internal/lab/history"
	"heatsink/internal/lab/torture"
	"heatsink/internal/lab/workload"
	"heatsink/internal/sys/wait"
)

// roomy is a table of one partition whose limits are never reached, on a cluster with roomyCeiling.
var roomy = client.Table{ReadBudget: 10_000, WriteBudget: 10_000, Partitions: 1}

const roomyCeiling = 50_000

func TestTorture(t *testing.T) {
	t.Parallel()
	runs := map[string][]string{
		"crashes and pauses":  {"kill-leader", "kill-everything", "pause-leader-and-router"},
		"disks and cuts":      {"forgetful-majority", "control-old-disk", "cut-one-way"},
		"a member stays down": {"restarts-beside-the-dead", "power-cut-and-one-stays-down"},
		"a zone stays dark":   {"rolling-restart-in-the-dark"},
	}
	if long {
		runs = map[string][]string{"every fault": torture.Faults()}
	}
	for name, faults := range runs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check(t, torture.Run(t.Context(), torture.Config{
				Binary: clustertest.Binary(t), Dir: evidence(t), Seed: seed(),
				Faults: faults, Nodes: size(4, 6), Ceiling: size(60, 500),
			}, t.Output()))
		})
	}
}

func TestACounterEndsExactThroughSDKRetries(t *testing.T) {
	t.Parallel()
	const clients = 8
	each := size(25, 250)
	rig := start(t, cluster.Config{Ceiling: roomyCeiling}, roomy)
	ctx := patiently(t)
	var all sync.WaitGroup
	for router := range clients {
		all.Go(func() {
			for i := range each {
				// Every other answer is lost on its way, and the SDK retries through the next router.
				r := rig.NewRequest(workload.Increments[i%len(workload.Increments)], table, "counter")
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
	final := rig.Insist(ctx, rig.NewRequest(history.StrongRead, table, "counter"), 0)
	report := verdict(t, rig)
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
	rig := start(t, cluster.Config{Controls: 3, Ceiling: ceiling}, client.Table{ReadBudget: 4 * ceiling, WriteBudget: 4 * ceiling})
	ms, ctx := rig.Machines, patiently(t)
	hash, err := rig.Hash(ctx, table, "final")
	check(t, err)
	partition, err := rig.Locate(ctx, table, hash)
	check(t, err)
	leader, _ := ms.Group(partition)
	for router := range ms.Members(cluster.Router) {
		rig.Insist(ctx, rig.NewRequest(history.Append, table, "first use"), router)
	}

	over := rig.Fault("kill-control")
	ms.Down(ms.Members(cluster.Control)...)
	crowds := append(crowd(workload.Keys("player", 100), ceiling, workload.Sessions), crowd([]string{"final"}, 3*ceiling, workload.Scores)...)
	rig.Under(ctx, crowds, func(ctx context.Context) error {
		// Left with almost no slice, the hot key can be served only by borrowing.
		err := workload.Until(ctx, func() error {
			if len(servedBy(rig, "final")) < 2 {
				return errors.New("the hot key's partition has not split")
			}
			return nil
		})
		ms.Down(leader)
		return errors.Join(err, everyRouterWrites(ctx, rig))
	})
	check(t, rig.ReadBack(ctx))
	check(t, ms.Up(append(ms.Members(cluster.Control), leader)...))
	over()
	verdict(t, rig)
	if rig.Reshaped().Splits == 0 {
		t.Error("control never learned of the split")
	}
}

// servedBy returns the partitions that have served the key.
func servedBy(rig *torture.Rig, key string) map[string]bool {
	partitions := map[string]bool{}
	for _, a := range rig.History().Attempts {
		if a.Key == key && a.Outcome.Decided() {
			partitions[a.Partition] = true
		}
	}
	return partitions
}

// everyRouterWrites waits until each router has written to keys all over the table.
func everyRouterWrites(ctx context.Context, rig *torture.Rig) error {
	for router := range rig.Machines.Members(cluster.Router) {
		for _, key := range workload.Keys("probe", 20) {
			r := rig.NewRequest(history.Append, table, key)
			if err := workload.Until(ctx, func() error {
				if a := rig.Send(r, router); a.Outcome != history.Done {
					return fmt.Errorf("%v: %s", &a, a.Detail)
				}
				return nil
			}); err != nil {
				return err
			}
		}
	}
	return nil
}

func TestARollingRestartRefusesNothing(t *testing.T) {
	t.Parallel()
	rig := start(t, cluster.Config{Ceiling: roomyCeiling}, client.Table{ReadBudget: 10_000, WriteBudget: 10_000, Partitions: 12})
	rig.Under(t.Context(), crowd(workload.Keys("player", 500), size(100.0, 2000), workload.Sessions), func(ctx context.Context) error {
		wait.For(ctx, time.Second)
		return rig.Inflict(ctx, "rolling-restart")
	})
	servedThroughout(t, verdict(t, rig))
}

// HEATSINK_EARLIER names the program of an earlier release. Its nodes are upgraded one by one, and then put back.
func TestAnUpgradeRefusesNothing(t *testing.T) {
	t.Parallel()
	earlier := os.Getenv("HEATSINK_EARLIER")
	if earlier == "" {
		t.Skip("HEATSINK_EARLIER is not set")
	}
	rig := start(t, cluster.Config{Binary: earlier, Ceiling: roomyCeiling}, client.Table{ReadBudget: 10_000, WriteBudget: 10_000, Partitions: 12})
	rig.Under(t.Context(), crowd(workload.Keys("player", 500), size(100.0, 2000), workload.Sessions), func(ctx context.Context) (err error) {
		for _, program := range []string{clustertest.Binary(t), earlier} {
			for _, m := range rig.Machines.Members(cluster.Node) {
				m.Argv[0] = program
			}
			err = errors.Join(err, rig.Inflict(ctx, "rolling-restart"))
		}
		return err
	})
	servedThroughout(t, verdict(t, rig))
}

package e2e

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/history"
	"heatsink/internal/lab/torture"
	"heatsink/internal/lab/workload"
)

// Every partition is on all three nodes. One of those never returns while the others restart, and control is down too.
func TestTwoNodesOfThreeServeAfterEveryRestart(t *testing.T) {
	t.Parallel()
	rig := Start(t, cluster.Config{Ceiling: RoomyCeiling}, client.Table{ReadBudget: 10_000, WriteBudget: 10_000, Partitions: 48})
	ms, ctx := rig.Machines, Patiently(t)
	nodes, keys := ms.Members(cluster.Node), keyForEachPartition(t, rig)
	absent := append(ms.Members(cluster.Control), nodes[0])
	for _, m := range nodes { // so that the proofs don't go back to when the disks were formatted
		Check(t, errors.Join(m.Reboot(), ms.AwaitReady(ctx, m), rig.AwaitHealth(ctx)))
	}
	Check(t, EveryRouterWrites(ctx, rig))
	rig.Under(t.Context(), Players(), func(context.Context) error {
		defer rig.Fault("restarts-beside-the-dead")()
		err := ms.PowerOff(absent...)
		for _, restarted := range [][]*cluster.Member{nodes[1:2], nodes[2:], nodes[1:]} {
			for signal, end := range map[string]func(*cluster.Member){"SIGKILL": (*cluster.Member).Kill, "SIGTERM": func(m *cluster.Member) { _ = m.Stop() }} {
				cluster.Each(restarted, end)
				began := time.Now()
				for _, m := range restarted {
					err = errors.Join(err, m.Start())
				}
				err = errors.Join(err, writeAll(ctx, rig, keys))
				t.Logf("all partitions served %v after %d restarted from %s", time.Since(began).Round(10*time.Millisecond), len(restarted), signal)
			}
		}
		return errors.Join(err, ms.Up(absent...))
	})
	Verdict(t, rig)
}

func TestOneCommandEndsTheWaitWithoutControlAndAfterMissedSplits(t *testing.T) {
	t.Parallel()
	rig := Start(t, cluster.Config{Ceiling: RoomyCeiling}, Roomy)
	ms, ctx := rig.Machines, Patiently(t)
	keys, hashes := Neighbours(t, rig, 50)
	leader, followers := LeaderOf(t, rig)
	absent := append(ms.Members(cluster.Control), followers[1])
	Check(t, EveryRouterWrites(ctx, rig))
	rig.Under(t.Context(), Crowd(keys, Size(100.0, 2000), workload.Scores), func(context.Context) error {
		defer rig.Fault("power-cut-and-one-stays-down")()
		err := ms.PowerOff(followers[0])
		for _, at := range append(ClosingIn(hashes, 4), hashes[10], hashes[30], hashes[20], hashes[40]) {
			err = errors.Join(err, Split(ctx, rig, at), writeAll(ctx, rig, keys[:1]))
		}
		err = errors.Join(err, ms.PowerOff(append(absent, leader)...), ms.Up(leader, followers[0]), AwaitAtLeast(ctx, leader, "heatsink_node_peers_alive", 1))
		if a := rig.Send(rig.NewRequest(history.StrongRead, Table, keys[0]), 0); a.Outcome.Decided() {
			t.Errorf("two disks with no proof answered: %v", &a)
		}
		_, notReady := followers[0].Get(ctx, "/readyz")
		_, command, _ := strings.Cut(fmt.Sprint(notReady), "ends the wait: heatsink ")
		if out, failed := exec.Command(leader.Argv[0], strings.Fields(command+" --yes")...).CombinedOutput(); failed != nil {
			return fmt.Errorf("/readyz says %v, and that command says %s", notReady, out)
		}
		return errors.Join(err, writeAll(ctx, rig, keys), ms.Up(absent...))
	})
	Verdict(t, rig)
}

func keyForEachPartition(t *testing.T, rig *torture.Rig) (chosen []string) {
	keys := workload.Keys("quiet", 1000)
	hashes, err := rig.Operator.Hashes(t.Context(), Table, keys)
	Check(t, err)
	partitions, err := rig.Describe(t.Context(), Table)
	Check(t, err)
	for _, p := range partitions {
		if i := slices.IndexFunc(hashes, func(h client.Hash) bool { return p.FirstHash <= h && h <= p.LastHash }); i >= 0 {
			chosen = append(chosen, keys[i])
		}
	}
	return chosen
}

// writeAll waits until each of the keys has taken a write.
func writeAll(ctx context.Context, rig *torture.Rig, keys []string) error {
	var all errgroup.Group
	for i, key := range keys {
		all.Go(func() error {
			if a := rig.Insist(ctx, rig.NewRequest(history.Append, Table, key), i); !a.Outcome.Decided() {
				return fmt.Errorf("%v: %s", &a, a.Detail)
			}
			return nil
		})
	}
	return all.Wait()
}

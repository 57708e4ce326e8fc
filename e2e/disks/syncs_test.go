package disks

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/history"
	"heatsink/internal/lab/testbed"
	"heatsink/internal/lab/torture"
	"heatsink/internal/lab/workload"
	"heatsink/internal/sys/wait"
)

func TestANodeWhoseSyncFailsLeavesAndReturnsWithItsStore(t *testing.T) {
	t.Parallel()
	rig, traps := StartTrapped(t, cluster.Config{Ceiling: RoomyCeiling}, Roomy)
	ms, ctx := rig.Machines, Patiently(t)
	fail := func(m *cluster.Member, errno syscall.Errno) error {
		defer rig.Fault("failed-sync")()
		wait.For(ctx, time.Second)
		traps[m].FailSyncs(errno)
		err := errors.Join(awaitExit(ctx, ms, m), EveryRouterWrites(ctx, rig))
		err = errors.Join(err, ms.Up(m), awaitExit(ctx, ms, m)) // nor does it serve if restarted on that disk
		traps[m].MendSyncs()
		err = errors.Join(err, ms.Up(m), ms.AwaitReady(ctx, m), rig.AwaitHealth(ctx))
		ms.Pardon(m)
		if aside, _ := filepath.Glob(filepath.Join(m.Dir, "damaged-*")); len(aside) > 0 {
			err = errors.Join(err, fmt.Errorf("after %q, %s has set aside %q", errno, m.Name, aside))
		}
		return err
	}
	leader, followers := LeaderOf(t, rig)
	rig.Under(t.Context(), Players(), func(context.Context) error {
		// Either error can strike every node at once, so neither may cost the store.
		return errors.Join(fail(leader, syscall.EIO), fail(followers[0], syscall.EIO), fail(followers[1], syscall.ENOSPC))
	})
	Verdict(t, rig)
}

// The leader's disk works, so only its followers' acknowledgements could make a majority.
func TestNoWriteIsAcknowledgedWhileAMajorityCannotSync(t *testing.T) {
	t.Parallel()
	rig, traps := StartTrapped(t, cluster.Config{Ceiling: RoomyCeiling}, Roomy)
	_, followers := LeaderOf(t, rig)
	rig.Under(t.Context(), Players(), func(ctx context.Context) error {
		defer rig.Fault("stalled-disks")()
		wait.For(ctx, time.Second)
		for _, m := range followers {
			traps[m].HangSyncs()
			defer traps[m].MendSyncs()
		}
		if a := rig.Send(rig.NewRequest(history.Append, Table, "unsynced"), 0); a.Outcome.Decided() {
			return fmt.Errorf("with one disk of three: %v", &a)
		}
		return nil
	})
	Verdict(t, rig)
}

func TestANodeWhoseDiskStallsLeavesAndComesBack(t *testing.T) {
	t.Parallel()
	rig, traps := StartTrapped(t, cluster.Config{Ceiling: RoomyCeiling}, client.Table{ReadBudget: 10_000, WriteBudget: 10_000, Partitions: 6})
	ms, ctx := rig.Machines, Patiently(t)
	leader, _ := LeaderOf(t, rig)
	rig.Under(t.Context(), Players(), func(context.Context) error {
		defer rig.Fault("stalled-disk")()
		wait.For(ctx, time.Second)
		traps[leader].HangSyncs()
		err := errors.Join(EveryRouterWrites(ctx, rig), awaitComplaint(ctx, leader, "stalled"))
		wait.For(ctx, 2*time.Second)
		traps[leader].MendSyncs()
		return errors.Join(err, ms.AwaitReady(ctx, leader), rig.AwaitHealth(ctx))
	})
	Verdict(t, rig)
	t.Logf("the slowest attempt took %v", slowest(rig))
}

// Large items fill a small memtable at once, and the shard then waits for the disk and can't hand over.
func TestANodeThatIsStuckInItsDiskIsGivenUp(t *testing.T) {
	t.Parallel()
	small := map[cluster.Role][]string{cluster.Node: {"--cache", "8"}}
	rig, traps := StartTrapped(t, cluster.Config{Ceiling: RoomyCeiling, Flags: small}, client.Table{ReadBudget: 20_000, WriteBudget: 20_000, Partitions: 6})
	leader, _ := LeaderOf(t, rig)
	heavy := Crowd(workload.Keys("player", 200), Size(200.0, 400), workload.Sessions)
	heavy[0].Padding = 20_000
	rig.Under(t.Context(), heavy, func(ctx context.Context) error {
		defer rig.Fault("stalled-disk")()
		wait.For(ctx, time.Second)
		traps[leader].HangSyncs()
		defer traps[leader].MendSyncs()
		wait.For(ctx, 5*time.Second)
		return EveryRouterWrites(Patiently(t), rig)
	})
	Verdict(t, rig)
	t.Logf("the slowest attempt took %v", slowest(rig))
}

func TestSlowDisksCauseNoElection(t *testing.T) {
	t.Parallel()
	slowDisks(t, Players())
}

// The first memtables are small, so these writes fill one while every sync takes a second.
func TestSlowDisksCauseNoElectionThoughAMemtableFills(t *testing.T) {
	t.Parallel()
	heavy := Crowd(workload.Keys("player", 200), 100, workload.Sessions)
	heavy[0].Padding, heavy[0].After = 10_000, 4*time.Second
	slowDisks(t, heavy)
}

func slowDisks(t *testing.T, crowds []workload.Crowd) {
	rig, traps := StartTrapped(t, cluster.Config{Ceiling: RoomyCeiling}, Roomy)
	nodes, ctx := rig.Machines.Members(cluster.Node), Patiently(t)
	leader, _ := LeaderOf(t, rig)
	before := Elections(t, rig)
	rig.Under(t.Context(), crowds, func(context.Context) error {
		defer rig.Fault("slow-disks")()
		slow := func(delay time.Duration, members ...*cluster.Member) {
			for _, m := range members {
				traps[m].SlowSyncs(delay)
				defer traps[m].MendSyncs()
			}
			wait.For(ctx, 4*time.Second)
		}
		slow(200*time.Millisecond, leader)
		slow(time.Second, nodes...)
		return nil
	})
	if after := Elections(t, rig); after != before || traps[leader].Upset() == 0 {
		t.Errorf("%v elections, after %d slow syncs on the leader", after-before, traps[leader].Upset())
	}
	Verdict(t, rig)
}

func TestControlOutlivesABadDisk(t *testing.T) {
	t.Parallel()
	rig, traps := StartTrapped(t, cluster.Config{Controls: 3, Ceiling: RoomyCeiling}, Roomy)
	ms, ctx := rig.Machines, Patiently(t)
	// The rig holds the cluster to every table that it has added.
	addTable := func(name string) error {
		return rig.AddTable(ctx, client.Table{Name: name, ReadBudget: 10, WriteBudget: 10})
	}
	Check(t, EveryRouterWrites(ctx, rig))
	rig.Under(t.Context(), Players(), func(context.Context) error {
		defer rig.Fault("control-disk")()
		m, err := elected(ctx, rig)
		if err != nil {
			return err
		}
		traps[m].HangSyncs()
		err = errors.Join(addTable("while-stalled"), awaitComplaint(ctx, m, "stalled"))
		traps[m].MendSyncs()
		if err = errors.Join(err, ms.AwaitReady(ctx, ms.Members(cluster.Control)...)); err != nil {
			return err
		}
		if m, err = elected(ctx, rig); err != nil {
			return err
		}
		traps[m].FailSyncs(syscall.EIO)
		err = errors.Join(addTable("while-failing"), awaitExit(ctx, ms, m))
		traps[m].MendSyncs()
		defer ms.Pardon(m)
		return errors.Join(err, ms.Up(m), ms.AwaitReady(ctx, m))
	})
	ServedThroughout(t, Verdict(t, rig))
}

// Whoever supervises a process must find out about a disk that never answers.
func TestProcessesExitIfTheirDisksStayStalled(t *testing.T) {
	t.Parallel()
	if !Long {
		t.Skip("it takes over half a minute")
	}
	rig, traps := StartTrapped(t, cluster.Config{Controls: 3, Ceiling: RoomyCeiling}, Roomy)
	ms, ctx := rig.Machines, Patiently(t)
	leader, _ := LeaderOf(t, rig)
	machine := []*cluster.Member{leader, ms.Members(cluster.Control)[0]}
	rig.Under(t.Context(), Players(), func(context.Context) (err error) {
		defer rig.Fault("stalled-disk")()
		for _, m := range machine {
			traps[m].HangSyncs()
		}
		for _, m := range machine {
			err = errors.Join(err, awaitExit(ctx, ms, m))
			traps[m].MendSyncs()
			defer ms.Pardon(m)
		}
		return errors.Join(err, ms.Up(machine...), ms.AwaitReady(ctx, machine...))
	})
	Verdict(t, rig)
}

func elected(ctx context.Context, rig *torture.Rig) (*cluster.Member, error) {
	var status struct{ Elected string }
	err := rig.Operator.Call(ctx, client.Operator+"DescribeCluster", Fields{}, &status)
	return rig.Machines.MemberAt(status.Elected), err
}

// awaitExit waits until the member has exited by itself, saying why.
func awaitExit(ctx context.Context, ms *testbed.Machines, m *cluster.Member) error {
	defer ms.Down(m)
	select {
	case <-m.Done():
		if last := m.LogTail(3); !strings.Contains(last, "ERROR") && !strings.Contains(last, "error") || strings.Contains(last, ".go:") {
			return fmt.Errorf("%s gave no plain reason for its exit:\n%s", m.Name, m.LogTail(40))
		}
		return nil
	case <-ctx.Done():
		return fmt.Errorf("%s runs on; its log ends:\n%s", m.Name, m.LogTail(5))
	}
}

// awaitComplaint waits until the member's /readyz says something.
func awaitComplaint(ctx context.Context, m *cluster.Member, says string) error {
	return workload.Until(ctx, func() error {
		if _, err := m.Get(ctx, "/readyz"); err == nil || !strings.Contains(err.Error(), says) {
			return fmt.Errorf("%s doesn't say %q, but: %v", m.Name, says, err)
		}
		return nil
	})
}

func slowest(rig *torture.Rig) time.Duration {
	took := func(a history.Attempt) time.Duration { return a.Ended - a.Sent }
	return took(slices.MaxFunc(rig.History().Attempts, func(a, b history.Attempt) int { return int(took(a) - took(b)) }))
}

package disks

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"heatsink/internal/cli/client"
	"heatsink/internal/cli/cluster"
	. "heatsink/internal/lab/e2etest"
	"heatsink/internal/lab/history"
	"heatsink/internal/lab/workload"
	"heatsink/internal/sys/wait"
)

// A node with a damaged file may exit, or repair itself. Either way no client may be told a wrong thing.
func TestACorruptFileGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	rig := Start(t, cluster.Config{Ceiling: RoomyCeiling}, Roomy)
	ms := rig.Machines
	rig.Under(t.Context(), Crowd(workload.Keys("player", 200), 200, workload.Sessions), func(ctx context.Context) error {
		defer rig.Fault("corrupt-file")()
		// The first restart turns the write-ahead log into sorted tables.
		for _, kind := range []string{".ring", ".sst"} {
			partition, err := rig.Locate(ctx, Table, 0)
			if err != nil {
				return err
			}
			leader, _ := ms.Group(partition)
			wait.For(ctx, time.Second)
			ms.Down(leader)
			if kind == ".sst" {
				err = errors.Join(ms.Up(leader), rig.AwaitHealth(ctx))
				ms.Down(leader)
			}
			if err = errors.Join(err, corrupt(leader.Dir, kind), ms.Up(leader)); err != nil {
				return err
			}
			wait.For(ctx, time.Second)
			err = rig.ReadBack(Patiently(t))
			t.Logf("with a corrupt %s file, running is %v; the log ends: %s", kind, leader.Running(), leader.LogTail(1))
			ms.Down(leader)
			if err = errors.Join(err, leader.Wipe(), ms.Up(leader), rig.AwaitHealth(ctx)); err != nil {
				return err
			}
			ms.Pardon(leader)
		}
		return nil
	})
	Verdict(t, rig)
}

// Nobody wipes this node. It is only started again whenever it exits, as systemd would do.
func TestANodeWithACorruptFileIsRefilledByItself(t *testing.T) {
	t.Parallel()
	rig := Start(t, cluster.Config{Ceiling: RoomyCeiling}, Roomy)
	ms, ctx := rig.Machines, Patiently(t)
	leader, _ := LeaderOf(t, rig)
	Check(t, EveryRouterWrites(ctx, rig))
	Check(t, errors.Join(leader.Restart(), ms.AwaitReady(ctx, leader), rig.AwaitHealth(ctx))) // makes sorted tables
	rig.Under(t.Context(), Players(), func(context.Context) error {
		defer rig.Fault("corrupt-file")()
		defer ms.Pardon(leader)
		ms.Down(leader)
		return errors.Join(corrupt(leader.Dir, ".sst"), workload.Until(ctx, func() error {
			if !leader.Running() {
				ms.Down(leader)
				return errors.Join(ms.Up(leader), errors.New("it keeps exiting"))
			}
			if aside, _ := filepath.Glob(filepath.Join(leader.Dir, "damaged-*")); len(aside) == 0 {
				return errors.New("it has not set its store aside")
			}
			return ms.AwaitReady(ctx, leader)
		}))
	})
	Verdict(t, rig)
}

func TestAStoreWithAHoleIsSetAsideAndRefilled(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"mixed-disk", "lost-file"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			rig := Start(t, cluster.Config{Ceiling: RoomyCeiling}, Roomy)
			crowds := Players()
			crowds[0].Rate, crowds[0].Padding = 200, 500 // far from a flush
			rig.Under(t.Context(), crowds, func(ctx context.Context) error { return rig.Inflict(ctx, fault) })
			var aside []string
			for _, m := range rig.Machines.Members(cluster.Node) {
				found, _ := filepath.Glob(filepath.Join(m.Dir, "damaged-*"))
				aside = append(aside, found...)
			}
			if len(aside) != 1 {
				t.Errorf("one store was damaged, and these were set aside: %v", aside)
			}
			Verdict(t, rig)
		})
	}
}

func TestAMarkInsideTheDataFolderIsRefused(t *testing.T) {
	t.Parallel()
	rig := Start(t, cluster.Config{}, client.Table{ReadBudget: 10, WriteBudget: 10})
	for _, role := range []cluster.Role{cluster.Node, cluster.Control} {
		m := rig.Machines.Members(role)[0]
		rig.Machines.Down(m)
		m.Argv = append(m.Argv, "--mark-dir", m.Dir)
		Check(t, m.Start())
		if err := m.WaitReady(Patiently(t)); err == nil || !strings.Contains(m.LogTail(5), "inside --dir") {
			t.Errorf("%s got %v, and its log ends: %s", m.Name, err, m.LogTail(5))
		}
	}
}

func TestARebuildKeepsToItsPace(t *testing.T) {
	t.Parallel()
	const mib = 4
	rig := Start(t, cluster.Config{Ceiling: RoomyCeiling, Flags: map[cluster.Role][]string{cluster.Node: {"--snapshot-rate", "1"}}}, Roomy)
	ms, ctx := rig.Machines, Patiently(t)
	for _, key := range workload.Keys("ballast", 16*mib) {
		r := rig.NewRequest(history.Put, Table, key)
		r.Padding = 64 << 10
		rig.Insist(ctx, r, 0)
	}
	_, followers := LeaderOf(t, rig)
	rig.Under(t.Context(), Players(), func(context.Context) error {
		defer rig.Fault("empty-disk")()
		m, began := followers[0], time.Now()
		ms.Down(m)
		if err := errors.Join(m.Wipe(), ms.Up(m)); err != nil {
			return err
		}
		err := workload.Until(ctx, func() error {
			if installed, err := m.Metric(ctx, "heatsink_node_snapshots_total"); installed == 0 {
				return errors.Join(err, errors.New("it has not been refilled"))
			}
			return nil
		})
		if took := time.Since(began); took < (mib-1)*time.Second {
			t.Errorf("%d MiB were rebuilt in %v", mib, took)
		}
		return err
	})
	ServedThroughout(t, Verdict(t, rig))
}

// corrupt flips a byte near the start of every file of a kind.
func corrupt(dir, extension string) error {
	const offset = 600
	damaged := 0
	err := filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != extension {
			return err
		}
		data, err := os.ReadFile(path)
		if err != nil || len(data) <= offset {
			return err
		}
		data[offset] ^= 0xff
		damaged++
		return os.WriteFile(path, data, 0o600)
	})
	if err == nil && damaged == 0 {
		err = errors.New("there was no " + extension + " file to damage")
	}
	return err
}

func TestFullDisksRefuseWritesUntilThereIsRoom(t *testing.T) {
	t.Parallel()
	rig := Start(t, cluster.Config{Ceiling: RoomyCeiling}, Roomy)
	ms, ctx := rig.Machines, Patiently(t)
	restartNodes := func(flags ...string) {
		for _, m := range ms.Members(cluster.Node) {
			Check(t, m.Restart(flags...))
		}
	}
	rig.Insist(ctx, rig.NewRequest(history.Append, Table, "kept"), 0)

	restartNodes("--reserve", "1000000000") // more than any disk has free
	if a := rig.Insist(ctx, rig.NewRequest(history.StrongRead, Table, "kept"), 0); !a.Outcome.Decided() {
		t.Errorf("a full disk stopped a read: %v", &a)
	}
	write := rig.NewRequest(history.Append, Table, "kept")
	if a := rig.Send(write, 0); a.Outcome != history.Unavailable {
		t.Errorf("a write to full disks was not refused: %v", &a)
	}

	restartNodes()
	if a := rig.Insist(ctx, write, 0); a.Outcome != history.Done {
		t.Errorf("with room again: %v", &a)
	}
	Verdict(t, rig)
}

func TestANodeThatMustWaitSaysForWhomAndCanBeOverridden(t *testing.T) {
	t.Parallel()
	rig := Start(t, cluster.Config{Ceiling: RoomyCeiling}, Roomy)
	ms, ctx := rig.Machines, Patiently(t)
	rig.Insist(ctx, rig.NewRequest(history.Append, Table, "kept"), 0)
	nodes := ms.Members(cluster.Node)
	dead, restarted := nodes[0], nodes[1]
	ms.Down(dead)
	Check(t, restarted.Reboot())
	Check(t, workload.Until(ctx, func() error {
		var status struct{ Waiting []string }
		err := rig.Operator.Call(ctx, client.Operator+"DescribeCluster", Fields{}, &status)
		if said := strings.Join(status.Waiting, "\n"); !strings.Contains(said, restarted.Address) || !strings.Contains(said, dead.Address) {
			return errors.Join(err, fmt.Errorf("the status doesn't say who waits for whom: %q", said))
		}
		return nil
	}))
	Check(t, ms.Trust(ctx, restarted))
	Check(t, EveryRouterWrites(ctx, rig))
	Check(t, ms.Up(dead))
	Verdict(t, rig)
}

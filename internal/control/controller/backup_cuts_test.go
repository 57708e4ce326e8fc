package controller

import (
	"slices"
	"strings"
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

// releases reports whether a table's only partition is told to release a cut that it says it keeps.
func (w *world) releases(cut *wire.Cut) (told bool) {
	w.deliver = func(c Command) bool {
		told = told || c.Op.GetReleaseCut().GetNumber() == cut.Number
		return c.Op.GetReleaseCut() == nil
	}
	leader := w.leader(w.groups[0]).Address
	status := w.status(w.groups[0], leader)
	status.Cuts = []*wire.Cut{cut.At(wire.Cut_KEPT)}
	w.Report(w.clock, &wire.NodeReport{Node: w.host(leader).id, Led: []*wire.PartitionStatus{status}})
	w.run(2 * time.Second)
	return told
}

func (w *world) cutOfNewBackup() (*wire.BackupJob, *wire.Cut) {
	if _, err := w.Backups.Create(w.call(), "", "players", new(wire.Backup)); err != nil {
		w.t.Fatal(err)
	}
	job := w.Backups.Jobs()[0]
	cut, _, err := w.BackupCuts.Take(w.clock, job)
	if cut == nil {
		w.t.Fatal("no cut: ", err)
	}
	w.round()
	return job, cut
}

func TestACutIsKeptUntilItsBackupEndsOrStalls(t *testing.T) {
	for name, end := range map[string]func(*world, *wire.BackupJob){
		"sealed":   func(w *world, job *wire.BackupJob) { w.Backups.Seal(job.Id, job.Backup) },
		"given up": func(w *world, job *wire.BackupJob) { w.BackupSets.GiveUp(job) },
		"stalled":  func(w *world, job *wire.BackupJob) { w.BackupCuts.SetStalled([]uint64{job.Id}) },
	} {
		w := newWorld(t, 3)
		w.activeTable("players", 1)
		job, cut := w.cutOfNewBackup()
		w.failOver()
		if w.releases(cut) {
			t.Fatal("a new controller released a cut that is in use")
		}
		end(w, job)
		if !w.releases(cut) {
			t.Errorf("%s: the cut stays", name)
		}
	}
}

func TestASetsCutIsKeptForATableUntilThatHasBeenCopied(t *testing.T) {
	w, set := newWorld(t, 3), &wire.BackupSet{Id: "set"}
	w.activeTable("players", 1)
	if err := w.BackupSets.Begin(w.clock, set); err != nil {
		t.Fatal(err)
	}
	cut := &wire.Cut{Scope: wire.Cut_SET, Number: w.BackupSets.record.Cut}
	if w.releases(cut) {
		t.Fatal("it was released before the table's turn")
	}
	if err := w.BackupSets.Start(w.call(), set, w.BackupSets.Tables()[0]); err != nil || w.releases(cut) {
		t.Fatal("it was released during the copy: ", err)
	}
	w.Backups.Finish(w.Backups.Jobs()[0])
	if !w.releases(cut) {
		t.Error("it stays until the set ends")
	}
}

func TestAnOldCatalogIssuesNoCutAgain(t *testing.T) {
	lost, old := cutNumbers{founding: 1, out: new(outbox)}, cutNumbers{founding: 2, out: new(outbox)}
	if first, second := lost.next(), old.next(); second <= first {
		t.Errorf("%d follows %d", second, first)
	}
}

func TestASetComesToTablesOutOfTheOrderOfTheirNamesAndKeepsTheCutsOfThoseThatAreLeft(t *testing.T) {
	w, set := newWorld(t, 3), &wire.BackupSet{Id: "set"}
	for _, name := range []string{"aaa", "bbb", "ccc", "ddd", "eee", "fff"} {
		w.activeTable(name, 1)
	}
	if err := w.BackupSets.Begin(w.clock, set); err != nil {
		t.Fatal(err)
	}
	cut, members := &wire.Cut{Scope: wire.Cut_SET, Number: w.BackupSets.record.Cut}, w.BackupSets.Tables()
	if slices.IsSortedFunc(members, func(a, b *wire.BackupSetMember) int { return strings.Compare(a.Table, b.Table) }) {
		t.Errorf("its order is %v", members)
	}
	for started := range members {
		for i, member := range members {
			if left := i >= started; w.BackupSets.willCopy(member.Table, cut) != left {
				t.Errorf("with %d started, the cut of table %d is kept: %v", started, i, !left)
			}
		}
		if err := w.BackupSets.Start(w.call(), set, members[started]); err != nil {
			t.Fatal(err)
		}
	}
}

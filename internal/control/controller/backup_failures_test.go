package controller

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// beginWork starts a set of three tables with its first member, a backup that is being written, one that is sealed, and a deletion.
func (w *world) beginWork() {
	set := &wire.BackupSet{Id: "set", Tables: 3, Started: 1}
	_, err := answer(w, w.origin(), func() (*wire.Backup, error) {
		wantCode(w.t, "beginning a set", w.BackupSets.Begin(w.clock, set), codes.OK)
		wantCode(w.t, "its first member", w.BackupSets.Start(w.call(), set, &wire.BackupSetMember{Table: "players", Backup: "member"}), codes.OK)
		wantCode(w.t, "a deletion", w.Backups.Delete(w.call(), "", &wire.Backup{Id: "deleted", Table: spec("players", 1)}), codes.OK)
		call := w.call()
		sealed, err := w.Backups.Create(call, "", "players", &wire.Backup{Id: "sealed"})
		wantCode(w.t, "beginning a backup", err, codes.OK)
		w.Backups.Seal(call, sealed)
		return w.Backups.Create(w.call(), "", "players", &wire.Backup{Id: "single"})
	})
	wantCode(w.t, "beginning a backup", err, codes.OK)
	w.run(time.Second)
}

// wantWork checks which backups have jobs, and which of those have failed.
func (w *world) wantWork(failed map[string]bool) {
	w.t.Helper()
	got := map[string]bool{}
	for _, job := range w.Backups.Jobs() {
		got[job.Backup.Id] = job.Failed()
	}
	if !maps.Equal(got, failed) {
		w.t.Errorf("the jobs are %v, want %v", got, failed)
	}
}

func (w *world) wantWorkToHaveFailed() {
	w.t.Helper()
	wantCode(w.t, "shelving the set", w.BackupSets.ShelveFailed(w.clock), codes.OK)
	w.wantWork(map[string]bool{"single": true, "sealed": true, "deleted": false})
	if failed := w.BackupSets.Failed(); w.BackupSets.Current() != nil || len(failed) != 1 || failed[0].Status != wire.BackupSet_FAILED || failed[0].Problem == "" {
		w.t.Errorf("the sets are %v", w.BackupSets.record)
	}
}

// K6 and D221. A copy of the nodes looks just the same.
func TestAnOldCatalogReportsTheBackupsThatItHasMissedAsFailed(t *testing.T) {
	oldAndEmpty(t, 3, func(w *world, missing func(func())) {
		w.activeTable("players", 1)
		missing(w.beginWork)
		w.run(2 * silence)
		w.wantWorkToHaveFailed()
		w.run(time.Second)
		w.goBack(map[string][]byte{})
		w.run(4 * silence)
		w.wantWorkToHaveFailed()
	})
}

// K12.
func TestBackupsOutlastAnElectionButNotAFounding(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 1)
	w.beginWork()
	w.failOver()
	w.run(5 * time.Second)
	w.wantWork(map[string]bool{"member": false, "single": false, "sealed": false, "deleted": false})
	if w.BackupSets.ShelveFailed(w.clock) != nil || w.BackupSets.Current().GetId() != "set" {
		t.Fatalf("after an election the sets are %v", w.BackupSets.record)
	}

	w.goBack(w.catalog)
	w.wantWorkToHaveFailed() // before any node has been heard, and so before any work
	w.run(2 * silence)
	if _, err := w.Backups.Create(w.call(), "", "players", &wire.Backup{Id: "later"}); err != nil {
		t.Fatal(err)
	}
	w.commit()
	w.failOver()
	w.run(5 * time.Second)
	w.wantWork(map[string]bool{"single": true, "sealed": true, "deleted": false, "later": false})
}

func TestAFailedBackupHoldsNothingUp(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 1)
	failed, cut := w.cutOfNewBackup()
	w.goBack(w.catalog)
	w.run(2 * silence)
	if !w.releases(cut) {
		t.Error("its cut stays")
	}
	if cut, _, err := w.BackupCuts.Take(w.clock, failed); err == nil {
		t.Errorf("it gets the cut %v", cut)
	}
	call := w.call()
	if _, err := w.Backups.Create(call, "", "players", &wire.Backup{Id: "next"}); err != nil {
		t.Fatal(err)
	}
	if cut, ahead, err := w.BackupCuts.Take(w.clock, w.Backups.jobs[call]); cut == nil || w.Backups.jobs[failed.Id].Cut != nil {
		t.Errorf("the next backup waits for %v, or shares its cut: %v", ahead, err)
	}
	w.Backups.Finish(w.Backups.jobs[call])
	w.must(w.DeleteTable(w.clock, w.call(), "players"))
}

// D281 and D1240. The members of one that has failed may be those of the cluster from which this one was copied.
func TestDeletingASetDeletesItsMembersUnlessAnotherFoundingBeganIt(t *testing.T) {
	for _, founded := range []bool{false, true} {
		w := newWorld(t, 3)
		w.activeTable("players", 1)
		w.beginWork()
		set := w.BackupSets.Current()
		if founded {
			w.goBack(w.catalog)
			w.wantWorkToHaveFailed()
			set = w.BackupSets.Failed()[0]
		}
		wantCode(t, "deleting it", w.BackupSets.Delete(w.clock, set), codes.OK)
		got := w.BackupSets.Current()
		if (got == nil) != founded || got != nil && (got.Tables != 1 || got.Started != 0 || got.Problem != "") || len(w.BackupSets.Failed()) > 0 {
			t.Errorf("after a founding: %t: the sets are %v", founded, w.BackupSets.record)
		}
	}
}

// A fix will need the operator's word that this cluster is no copy, which this test must then give.
func TestAFailedSetsBackupsCanBeDeletedWithIt(t *testing.T) {
	if knownbug.Fails(t, "D281", `the set has gone, and its backups are left`) {
		return
	}
	w := newWorld(t, 3)
	w.activeTable("players", 1)
	w.beginWork()
	w.goBack(w.catalog)
	w.wantWorkToHaveFailed()
	wantCode(t, "deleting it", w.BackupSets.Delete(w.clock, w.BackupSets.Failed()[0]), codes.OK)
	if w.BackupSets.Current() == nil {
		t.Error("the set has gone, and its backups are left")
	}
}

func TestTheLatestFailedSetsAreRemembered(t *testing.T) {
	w := newWorld(t, 3)
	for i := range maxFailedSets + 1 {
		wantCode(t, "beginning a set", w.BackupSets.Begin(w.clock, &wire.BackupSet{Id: fmt.Sprint(i)}), codes.OK)
		w.BackupSets.failUnfinished()
		wantCode(t, "shelving it", w.BackupSets.ShelveFailed(w.clock), codes.OK)
	}
	if failed := w.BackupSets.Failed(); len(failed) != maxFailedSets || failed[0].Id != "1" {
		t.Errorf("they are %v", failed)
	}
}

func TestFailuresAndSchedulesRecordNothingThatRelease04CannotRead(t *testing.T) {
	w := newWorld(t, 3)
	w.holdLevel(level.FailedBackups - 1)
	w.activeTable("players", 1)
	w.beginWork()
	w.goBack(w.catalog)
	w.run(2 * silence)
	wantCode(t, "shelving the set", w.BackupSets.ShelveFailed(w.clock), codes.OK)
	w.wantWork(map[string]bool{"single": true, "sealed": true, "deleted": false})
	w.BackupSets.EnsureSchedule(w.clock, 1, 1)
	w.BackupSets.BeginScheduled(w.clock, &wire.BackupSet{Id: "next", KeepMs: 1})
	needed := level.Needed(w.BackupSets.record)
	for _, job := range w.Backups.Jobs() {
		needed = max(needed, level.Needed(job))
	}
	if status := w.Backups.FailedStatus(w.clock); needed >= level.FailedBackups || status != wire.Backup_DAMAGED || w.BackupSets.Current().GetId() != "next" {
		t.Errorf("it needs level %d, calls a failure %v, and has the sets %v", needed, status, w.BackupSets.record)
	}
}

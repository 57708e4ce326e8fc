package controller

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"heatsink/internal/rpc/wire"
)

func TestARestoredTableOpensOnlyOnceNoPartitionTakesLoads(t *testing.T) {
	w := newWorld(t, 3)
	backup := &wire.Backup{Id: "b", Table: spec("players", 1)}
	backup.Table.Seed, backup.Table.Bytes = []byte("the original's"), 1<<30
	w.must(w.RestoreTable(w.clock, w.call(), 0, &wire.RestoreRequest{Table: "copy"}, backup))
	shut := func() {
		t.Helper()
		w.run(5 * time.Second)
		w.failOver()
		w.run(5 * time.Second)
		if w.wantStatus("copy", wire.Table_CREATING); w.Routes("copy").Table != nil {
			t.Fatal("routers can find the table")
		}
	}
	if shut(); len(w.groups) != 3 || !w.groups[0].settings.Restoring {
		t.Fatalf("%d partitions for 1 GiB, with %v", len(w.groups), w.groups[0].settings)
	}
	wantCode(t, "deleting its backup", w.Backups.Delete(w.call(), "", backup), codes.FailedPrecondition)

	created := w.groups[2].created
	w.groups[2].created = nil // it has no leader
	w.Backups.Finish(w.Backups.Jobs()[0])
	shut()

	w.groups[2].created = created
	w.run(2 * time.Second)
	if w.wantStatus("copy", wire.Table_ACTIVE); w.groups[2].settings.Restoring || !bytes.Equal(w.Routes("copy").Table.GetSeed(), backup.Table.Seed) {
		t.Errorf("it opened as %v, with %v", w.Routes("copy").Table, w.groups[2].settings)
	}
}

func TestABackupThatIsGivenUpIsNeverPublished(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 1)
	call := w.call()
	for _, id := range []string{"first try", "second try"} {
		if backup, err := w.Backups.Create(call, "", "players", &wire.Backup{Id: id}); backup.GetId() != "first try" {
			t.Fatal(backup, err)
		}
	}
	w.commit()
	w.failOver()
	writing := w.Backups.Jobs()[0]
	wantCode(t, "giving it up", w.Backups.Delete(w.call(), "", writing.Backup), codes.OK)
	w.Backups.Seal(call, writing.Backup)
	w.Backups.Finish(writing)
	if jobs := w.Backups.Jobs(); len(jobs) != 1 || jobs[0].Stage != wire.BackupJob_DELETING {
		t.Errorf("the jobs are %v", jobs)
	}
	_, err := w.RestoreTable(w.clock, w.call(), 0, &wire.RestoreRequest{Table: "copy"}, writing.Backup)
	wantCode(t, "restoring it", err, codes.NotFound)
}

func TestNoAccessKeyTakesEveryPlaceForBackups(t *testing.T) {
	w := newWorld(t, 3)
	backup := &wire.Backup{Id: "kept", Table: w.activeTable("players", 1)}
	takeAll := func(key string) (taken int) {
		for ; ; taken++ {
			call := w.call()
			if _, err := w.Backups.Create(call, key, "players", &wire.Backup{Id: fmt.Sprint(call)}); err != nil {
				wantCode(t, "one too many", err, codes.ResourceExhausted)
				return taken
			}
		}
	}
	if taken := takeAll("greedy"); taken != leastBackupPlaces/2 {
		t.Errorf("a key took %d places", taken)
	}
	w.commit()
	w.failOver()
	wantCode(t, "its deletion", w.Backups.Delete(w.call(), "greedy", backup), codes.ResourceExhausted)
	_, err := w.RestoreTable(w.clock, w.call(), 0, &wire.RestoreRequest{Table: "copy", By: "greedy"}, backup)
	wantCode(t, "its restore", err, codes.ResourceExhausted)

	for i := range leastBackupPlaces {
		if takeAll(fmt.Sprint("tenant ", i)) == 0 {
			t.Fatalf("after %d greedy keys, the next can't back up", i+1)
		}
	}
	w.run(5 * time.Second)
	w.must(w.RestoreTable(w.clock, w.call(), 0, &wire.RestoreRequest{Table: "copy", By: "first"}, backup))
}

// The restore's job ends only when it next looks at its table.
func TestABackupCanBeDeletedAsSoonAsItsRestoreHasBeenGivenUp(t *testing.T) {
	w := newWorld(t, 3)
	backup := &wire.Backup{Id: "b", Table: spec("players", 1)}
	for _, name := range []string{"first", "second"} {
		w.must(w.RestoreTable(w.clock, w.call(), 0, &wire.RestoreRequest{Table: name}, backup))
	}
	w.must(w.DeleteTable(w.clock, w.call(), "first"))
	wantCode(t, "with one restore left", w.Backups.Delete(w.call(), "", backup), codes.FailedPrecondition)
	w.must(w.DeleteTable(w.clock, w.call(), "second"))
	wantCode(t, "with none", w.Backups.Delete(w.call(), "", backup), codes.OK)
}

// D1100.
func TestASetTakesNoTableThatHasReplacedAListedOne(t *testing.T) {
	w := newWorld(t, 3)
	w.activeTable("players", 1)
	member := w.BackupSets.Tables()[0]
	w.must(w.DeleteTable(w.clock, w.call(), "players"))
	w.run(2 * time.Second)
	if !w.BackupSets.Gone(member) {
		t.Error("a deleted table is still wanted")
	}
	w.activeTable("players", 1)
	wantCode(t, "starting its backup", w.BackupSets.Start(w.call(), new(wire.BackupSet), member), codes.OK)
	if jobs := w.Backups.Jobs(); len(jobs) != 0 || !w.BackupSets.Gone(member) {
		t.Errorf("the jobs are %v", jobs)
	}
}

func TestASetWantsATableThatOnlyTheNodesKnowOf(t *testing.T) {
	w := newWorld(t, 3)
	w.strays.byName["players"] = []*stray{{meta: spec("players", 1)}}
	if members := w.BackupSets.Tables(); len(members) != 1 || members[0].Table != "players" {
		t.Errorf("it lists %v", members)
	}
}

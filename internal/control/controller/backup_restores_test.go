package controller

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"heatsink/internal/rpc/latecopy"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// restoreBackup restores it as "players", and returns once that is open, after an election of control.
func (w *world) restoreBackup(backup *wire.Backup) (*wire.Table, *wire.BackupJob) {
	restored := w.must(w.RestoreTable(w.clock, w.call(), w.date(), &wire.RestoreRequest{Table: "players"}, backup))
	w.moveDate(time.Duration(w.date()-someDateMs)*time.Millisecond + barredDatesWait)
	w.failOver()
	w.run(5 * time.Second)
	job := w.Backups.jobs[restored.Id]
	w.Backups.Finish(job)
	w.run(time.Second)
	return w.wantStatus("players", wire.Table_ACTIVE), job
}

// wantReadOnly checks what a router makes of the writes to "players", which was created at someDateMs.
func (w *world) wantReadOnly(want bool) {
	w.t.Helper()
	routes := w.Routes("players")
	if routes.Table == nil {
		w.t.Fatalf("routers get %v", routes)
	}
	for signed, want := range map[time.Duration]bool{time.Minute: want, 25 * time.Minute: want, 25*time.Minute + time.Second: false} {
		for _, write := range []*wire.Request{writeAt("lower", signed), writeAt("any", signed)} { // a retry of the first table's write, and a new one
			if refused := latecopy.BarsCopy(routes.Earlier, write) || latecopy.WhyReadOnly(routes.Table, write.SignedMs) != ""; refused != want {
				w.t.Errorf("%s, signed after %v, is refused: %t", write.RequestId, signed, refused)
			}
		}
	}
}

// backupOfRestored returns a backup of a table that had been restored so long before someDateMs.
func backupOfRestored(name string, ago time.Duration, restore *wire.Restore) *wire.Backup {
	table := spec(name, 1)
	table.CreatedMs, table.Restore = someDateMs-ago.Milliseconds(), restore
	return &wire.Backup{Id: "b", CreatedMs: someDateMs, Table: table, HasRequestIds: true}
}

// K19, D280 and H87. Only the backup decides: not the name, the load on the first table, or what the catalog remembers.
func TestARestoredTableRefusesWritesOnlyIfItLacksRequestIDs(t *testing.T) {
	const day = 24 * time.Hour
	for name, c := range map[string]struct {
		backup      func(old *wire.Table) *wire.Backup
		readOnly    bool
		unknownUUID time.Duration // the date of the last, from someDateMs; zero if there is none
	}{
		"with IDs":          {func(old *wire.Table) *wire.Backup { return &wire.Backup{Table: old, HasRequestIds: true} }, false, 0},
		"another cluster's": {func(*wire.Table) *wire.Backup { return backupOfRestored("players", 0, nil) }, false, 0},
		"back to its first name": {func(*wire.Table) *wire.Backup {
			return backupOfRestored("second", time.Second, &wire.Restore{HasAllIds: true})
		}, false, 0},
		"of release 0.2": {func(old *wire.Table) *wire.Backup { return &wire.Backup{Table: old} }, true, 5 * time.Minute},
		"of release 0.2, old and under another name": {func(*wire.Table) *wire.Backup {
			return &wire.Backup{Table: spec("saves", 1), CreatedMs: someDateMs - day.Milliseconds()}
		}, true, 5 * time.Minute},
		"of a table that release 0.4 had restored lately": {func(*wire.Table) *wire.Backup {
			return backupOfRestored("third", latecopy.Life, &wire.Restore{Backup: &wire.BackupName{Table: "second"}, BarsSet: true})
		}, true, 5 * time.Minute},
		"of a table that it had restored long before": {func(*wire.Table) *wire.Backup {
			return backupOfRestored("second", day, &wire.Restore{Backup: &wire.BackupName{Table: "players"}, BarsSet: true})
		}, false, 5*time.Minute - day},
	} {
		for _, others := range []int{0, maxListedWrites} {
			for _, copied := range []string{"no loss", "never", "before the deletion", "after the deletion"} {
				t.Run(fmt.Sprintf("%s, %d writes, catalog copied %s", name, others, copied), func(t *testing.T) {
					w, copies := writtenWorld(t, others), map[string]map[string][]byte{"never": {}}
					copies["before the deletion"] = maps.Clone(w.catalog)
					old := w.deleted("players")
					copies["after the deletion"] = maps.Clone(w.catalog)
					_, job := w.restoreBackup(c.backup(old))
					if got := int64(job.ForgottenUuidMs); (got == 0) != (c.unknownUUID == 0) || got != 0 && got != someDateMs+c.unknownUUID.Milliseconds() {
						t.Errorf("its partitions reject UUIDv7s until %d ms", got-someDateMs)
					}
					if catalog := copies[copied]; catalog != nil {
						w.goBack(catalog)
						w.run(4 * silence)
					}
					w.wantReadOnly(c.readOnly)
					w.wantBarred(true, writeAt("lower", -time.Second))
					if notice := w.wantStatus("players", wire.Table_ACTIVE).Restore.Problem; strings.Contains(notice, "refuses every write") != c.readOnly {
						t.Errorf("the operator is told %q", notice)
					}
					w.moveDate(26 * time.Minute)
					if notice := w.wantStatus("players", wire.Table_ACTIVE).Restore.Problem; notice != "" {
						t.Errorf("in the end the operator is told %q", notice)
					}
				})
			}
		}
	}
}

// H184.
func TestATableServesWritesThoughTheCatalogWasLostBetweenItsRestores(t *testing.T) {
	w := writtenWorld(t, 0)
	w.deleted("players")
	w.goBack(map[string][]byte{})
	w.run(4 * silence)
	w.restoreBackup(backupOfRestored("second", time.Second, &wire.Restore{HasAllIds: true}))
	w.wantReadOnly(false)
}

func TestAnEmptyTableTakesWritesThoughItsNameWasJustRestoredWithoutIDs(t *testing.T) {
	for _, at := range []level.Level{level.RestoredIDs - 1, level.RestoredIDs} {
		w := writtenWorld(t, 0)
		w.holdLevel(at)
		w.restoreBackup(&wire.Backup{Table: w.deleted("players")})
		w.remake("players")
		w.wantReadOnly(false)
		if earlier := w.Routes("players").Earlier; earlier.GetCopiesUntilMs() != 0 {
			t.Errorf("at level %d, routers of release 0.4 get %v", at, earlier)
		}
	}
}

// Whatever its record says, since none of those releases knew all of its items' earlier names.
func TestATableThatAnEarlierReleaseRestoredRefusesWritesFor25Minutes(t *testing.T) {
	for _, restore := range []*wire.Restore{
		{Backup: &wire.BackupName{Table: "players"}}, {Backup: &wire.BackupName{Table: "saves"}},
		{Backup: &wire.BackupName{Table: "players"}, BarsSet: true}, {Backup: &wire.BackupName{Table: "third"}, BarsSet: true},
	} {
		w := writtenWorld(t, 0)
		w.deleted("players")
		meta := spec("players", 1)
		meta.Restore, restore.Stage = restore, wire.Restore_DONE
		w.must(w.CreateTable(w.clock, w.call(), someDateMs, meta))
		w.run(5 * time.Second)
		w.wantReadOnly(true)
		w.goBack(map[string][]byte{})
		w.run(4 * silence)
		w.wantReadOnly(true)
	}
}

func TestATableThatIsRestoredBesideRelease04IsReadOnlyThereToo(t *testing.T) {
	w := writtenWorld(t, 0)
	w.holdLevel(level.RestoredIDs - 1)
	table, job := w.restoreBackup(&wire.Backup{Table: w.deleted("players"), HasRequestIds: true})
	w.wantReadOnly(true)
	stored := new(wire.EarlierWrites)
	if err := stored.UnmarshalVT(w.catalog[earlierWritesPrefix+"players"]); err != nil {
		t.Fatal(err)
	}
	for to, writes := range map[string]*wire.EarlierWrites{"its routers": w.Routes("players").Earlier, "its control process": stored} {
		if until := int64(someDateMs + 25*60_000); writes.RetriesUntilMs != until || writes.CopiesUntilMs != until {
			t.Errorf("%s get %v", to, writes)
		}
	}
	if r := table.Restore; level.Needed(table) >= level.RestoredIDs || !r.BarsSet || r.UnrecordedMs != someDateMs || !job.KeepsName {
		t.Errorf("it finds the table %v, and the job %v", table, job)
	}
}

// The release that the cluster may go back to couldn't read the table's record, and the restore would never end.
func TestABackupOfALaterLevelIsRestoredOnlyOnceTheUpgradeIsFinished(t *testing.T) {
	w := writtenWorld(t, 0)
	w.holdLevel(level.RestoredIDs - 1)
	backup := backupOfRestored("second", 0, &wire.Restore{HasAllIds: true})
	_, err := w.RestoreTable(w.clock, w.call(), w.date(), &wire.RestoreRequest{Table: "copy"}, backup)
	if wantCode(t, "restoring it", err, codes.InvalidArgument); !strings.Contains(fmt.Sprint(err), "upgrade --finish") || len(w.Backups.Jobs()) > 0 {
		t.Errorf("it says %v, and has the jobs %v", err, w.Backups.Jobs())
	}
	w.holdLevel(level.RestoredIDs)
	w.must(w.RestoreTable(w.clock, w.call(), w.date(), &wire.RestoreRequest{Table: "copy"}, backup))
}

// holdLevel has a controller elected that knows of that level, and of none higher.
func (w *world) holdLevel(at level.Level) {
	w.cfg.Level = level.NewGate(at)
	w.failOver()
	w.run(5 * time.Second)
}

package controller

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/latecopy"
	"heatsink/internal/rpc/wire"
)

func writeAt(id string, signed time.Duration) *wire.Request {
	return &wire.Request{Key: []byte("key"), RequestId: []byte(id), SignedMs: someDateMs + signed.Milliseconds()}
}

// writtenWorld has a table whose two partitions remember a write each, "lower" and "upper", and so many others.
// Control has not heard of the split.
func writtenWorld(t *testing.T, others int) *world {
	w := newWorld(t, 3)
	w.cfg.Date = func() int64 { return someDateMs }
	w.failOver()
	w.run(5 * time.Second)
	lower := w.group(w.activeTable("players", 1).Id, 0)
	upper := w.split(lower)
	for id, g := range map[string]*group{"lower": lower, "upper": upper} {
		g.fingerprints, g.signedMs = []uint64{wire.Fingerprint(wire.WriteName([]byte("key"), []byte(id)))}, someDateMs-1000
	}
	for i := range uint64(others) {
		upper.fingerprints = append(upper.fingerprints, i)
	}
	return w
}

// remake deletes the table, and starts to create it again as soon as the name is free.
func (w *world) remake(name string) {
	old := w.must(w.DeleteTable(w.clock, w.call(), name))
	for began := w.clock; !w.Settled(old.Id); w.run(RetryEvery) {
		if w.clock > began+time.Minute {
			w.t.Fatal("the table is never deleted")
		}
	}
	w.must(w.CreateTable(w.clock, w.call(), 0, spec(name, 1)))
	w.run(time.Second)
}

// moveDate sets control's clock, which otherwise stands still, to so long after someDateMs.
func (w *world) moveDate(to time.Duration) {
	w.cfg.Date = func() int64 { return someDateMs + to.Milliseconds() }
	w.Controller.cfg.Date = w.cfg.Date
	w.run(time.Second)
}

func (w *world) wantBarred(want bool, writes ...*wire.Request) {
	w.t.Helper()
	for _, write := range writes {
		if barsRetry(w.Routes("players").Earlier, write) != want {
			w.t.Errorf("%s, signed at %d ms: want barred to be %v", write.RequestId, write.SignedMs-someDateMs, want)
		}
	}
}

func TestANameBarsTheWritesOfAllItsEarlierTables(t *testing.T) {
	w := writtenWorld(t, 0)
	for range 3 {
		w.remake("players")
		w.wantStatus("players", wire.Table_ACTIVE)
		w.failOver()
		w.run(5 * time.Second)
		w.wantBarred(true, writeAt("lower", -time.Second), writeAt("upper", -time.Minute), writeAt("upper", 0))
		w.wantBarred(false, writeAt("a slow client's", -time.Minute), writeAt("lower", time.Second))
	}
	w.pass(latecopy.Life + forgetNamesEvery)
	for key := range w.catalog {
		if strings.HasPrefix(key, earlierWritesPrefix) || w.earlier.listed != 0 {
			t.Errorf("%s is never forgotten", key)
		}
	}
}

func TestABusyTablesNameBarsDatesAndItsSuccessorWaitsThemOut(t *testing.T) {
	w := writtenWorld(t, maxListedWrites)
	w.remake("players")
	w.wantStatus("players", wire.Table_CREATING)
	w.moveDate(barredDatesWait - time.Millisecond)
	w.wantStatus("players", wire.Table_CREATING)
	w.moveDate(barredDatesWait)
	w.wantStatus("players", wire.Table_ACTIVE)
	w.wantBarred(true, writeAt("lower", -time.Second), writeAt("any", 0))
	w.wantBarred(false, writeAt("any", time.Second))
	if w.earlier.listed != 0 {
		t.Errorf("%d writes are listed", w.earlier.listed)
	}
}

// fastWorld has a busy table, to which a client has made the write "fast" with a clock that is a minute ahead.
func fastWorld(t *testing.T, listed bool) *world {
	w := writtenWorld(t, maxListedWrites)
	w.amendListing = func(writes *wire.RecentWrites) {
		writes.LatestOtherMs, writes.LatestSignedMs, writes.AheadMs = writes.LatestSignedMs, someDateMs+50_000, 60_000
		if writes.TooManyFast = !listed; listed {
			writes.Fast = []uint64{wire.Fingerprint(wire.WriteName([]byte("key"), []byte("fast")))}
		}
	}
	w.remake("players")
	w.wantBarred(true, writeAt("lower", -time.Second), writeAt("fast", 50*time.Second), writeAt("fast", time.Minute)) // the last is a retry
	return w
}

func TestAFastClockThatWroteToABusyTableShutsNobodyOutOfTheNext(t *testing.T) {
	w := fastWorld(t, true)
	w.moveDate(5 * time.Second)
	w.wantStatus("players", wire.Table_ACTIVE)
	w.wantBarred(false, writeAt("any", 3*time.Second))
}

func TestATableIsNotActiveWhileItBarsThePresentDate(t *testing.T) {
	w := fastWorld(t, false)
	w.moveDate(time.Minute)
	w.failOver()
	w.run(5 * time.Second)
	w.wantStatus("players", wire.Table_CREATING)
	w.moveDate(time.Minute + barredDatesWait)
	w.wantStatus("players", wire.Table_ACTIVE)
	w.wantBarred(false, writeAt("any", time.Minute+time.Second))
}

func TestADeletionWhileControlsClockIsFarAheadBarsOnlyTheDatesOfRetries(t *testing.T) {
	w := writtenWorld(t, maxListedWrites)
	w.moveDate(30 * 24 * time.Hour)
	w.remake("players")
	w.wantBarred(true, writeAt("lower", 10*time.Minute-time.Second))
	w.wantBarred(false, writeAt("any", 10*time.Minute))
}

func TestOnlyABusyTablesFirstSuccessorIsHeldBack(t *testing.T) {
	w := writtenWorld(t, maxListedWrites)
	w.remake("players")
	w.moveDate(time.Minute)
	w.group(w.wantStatus("players", wire.Table_ACTIVE).Id, 0).fingerprints = []uint64{1}
	w.remake("players")
	w.wantStatus("players", wire.Table_ACTIVE)
}

// Routers serve a table that is CREATING, wherever its partitions are at work.
func TestATableThatIsDeletedWhileCreatingPassesItsWritesOn(t *testing.T) {
	t.Run("held back", func(t *testing.T) {
		w := writtenWorld(t, maxListedWrites)
		w.remake("players")
		w.moveDate(2 * time.Second)
		g := w.group(w.wantStatus("players", wire.Table_CREATING).Id, 0)
		g.fingerprints, g.signedMs = []uint64{wire.Fingerprint(wire.WriteName([]byte("key"), []byte("early")))}, someDateMs+2000
		w.remake("players")
		w.wantBarred(true, writeAt("early", 2*time.Second))
		w.wantBarred(false, writeAt("any", 2*time.Second))
	})
	t.Run("short of a partition", func(t *testing.T) {
		w := newWorld(t, 3)
		w.moveDate(0)
		w.deliver = func(c Command) bool { return c.Op.Hash == 0 }
		w.must(w.CreateTable(w.clock, w.call(), 0, spec("players", 1, partitionsTag, "2")))
		w.run(time.Second)
		w.wantStatus("players", wire.Table_CREATING)
		w.must(w.DeleteTable(w.clock, w.call(), "players"))
		if !barsRetry(w.earlier.byName["players"], writeAt("early", 0)) {
			t.Error("a copy of a write to the partition that served would apply again")
		}
	})
}

// A call to a node has a time limit, and reading the records may take longer at every try.
func TestAListingThatAlwaysTakesTooLongDoesNotHangTheDeletion(t *testing.T) {
	w := writtenWorld(t, 0)
	w.deliver = func(c Command) bool { return c.Op.GetListWrites() == 0 }
	w.amendListing = func(writes *wire.RecentWrites) { writes.Fingerprints, writes.TooMany = nil, true }
	w.remake("players")
	w.wantBarred(true, writeAt("lower", -time.Second), writeAt("upper", -time.Second))
}

func TestABusyTablesSuccessorServesASlowClock(t *testing.T) {
	if knownbug.Fails(t, "D10", `from a clock that is .* slow.*barred to be false`) {
		return
	}
	w := writtenWorld(t, maxListedWrites)
	w.remake("players")
	w.moveDate(barredDatesWait)
	w.wantStatus("players", wire.Table_ACTIVE)
	w.wantBarred(false, writeAt("a new write, from a clock that is 10 s slow", barredDatesWait-10*time.Second))
}

// restore deletes the table, and puts it back from a backup that may hold the effects of its writes.
func (w *world) restore(name string) {
	old := w.must(w.DeleteTable(w.clock, w.call(), name))
	w.run(5 * time.Second)
	restored := w.must(w.RestoreTable(w.clock, w.call(), 0, &wire.RestoreRequest{Table: name}, &wire.Backup{Id: "b", Table: old}))
	w.moveDate(barredDatesWait)
	w.Backups.Finish(&wire.BackupJob{Id: restored.Id, Stage: wire.BackupJob_RESTORING})
	w.run(time.Second)
	w.wantStatus(name, wire.Table_ACTIVE)
}

func TestARetryThatIsSignedAfterARestoreDoesNotApplyAgain(t *testing.T) {
	w := writtenWorld(t, 0)
	w.restore("players")
	w.wantBarred(true, writeAt("lower", time.Minute), writeAt("upper", 10*time.Minute))
	w.wantBarred(false, writeAt("any", 0), writeAt("lower", 11*time.Minute))
	w.remake("players") // an empty table holds nobody's effects
	w.wantBarred(false, writeAt("lower", time.Minute))
}

// A retry keeps its ID, so a new write that passed for a listed one would be refused at every try, for ten minutes.
func TestARestoredTableTakesNoNewWriteForAListedOne(t *testing.T) {
	w := writtenWorld(t, 0)
	g := w.group(w.wantStatus("players", wire.Table_ACTIVE).Id, 0)
	for i := range maxListedWrites - 2 {
		g.fingerprints = append(g.fingerprints, wire.Fingerprint(wire.WriteName([]byte("key"), fmt.Append(nil, "old ", i))))
	}
	w.restore("players")
	w.wantBarred(true, writeAt("old 0", time.Minute))
	earlier := w.Routes("players").Earlier
	for i := range 1_000_000 {
		if write := writeAt(fmt.Sprint("new ", i), time.Minute); barsRetry(earlier, write) {
			t.Errorf("%q is refused", write.RequestId)
		}
	}
}

// A backup of release 0.2 has no records, so only the routers could tell the retry from a new write, or the table could wait.
func TestARetryAcrossTheRestoreOfABusyTablesOldBackupDoesNotApplyAgain(t *testing.T) {
	w := writtenWorld(t, maxListedWrites)
	old := w.must(w.DeleteTable(w.clock, w.call(), "players"))
	w.run(5 * time.Second)
	restored := w.must(w.RestoreTable(w.clock, w.call(), 0, &wire.RestoreRequest{Table: "players"}, &wire.Backup{Id: "b", Table: old}))
	w.moveDate(barredDatesWait)
	w.Backups.Finish(&wire.BackupJob{Id: restored.Id, Stage: wire.BackupJob_RESTORING})
	w.run(time.Second)
	if w.Routes("players").GetTable().GetStatus() == wire.Table_ACTIVE {
		w.wantBarred(true, writeAt("lower", time.Minute))
	}
}

// restoreBackup restores it as "players", and returns once that is open, after an election of control.
func (w *world) restoreBackup(backup *wire.Backup) *wire.Table {
	restored := w.must(w.RestoreTable(w.clock, w.call(), 0, &wire.RestoreRequest{Table: "players"}, backup))
	w.moveDate(time.Duration(w.date()-someDateMs)*time.Millisecond + barredDatesWait)
	w.failOver()
	w.run(5 * time.Second)
	w.Backups.Finish(&wire.BackupJob{Id: restored.Id, Stage: wire.BackupJob_RESTORING})
	w.run(time.Second)
	return w.wantStatus("players", wire.Table_ACTIVE)
}

func (w *world) deleted(name string) *wire.Table {
	old := w.must(w.DeleteTable(w.clock, w.call(), name))
	w.run(5 * time.Second)
	return old
}

// deletedBy02 leaves the catalog as release 0.2 would have: with a tombstone, and nothing about the table's writes.
func (w *world) deletedBy02(name string) *wire.Table {
	old := w.deleted(name)
	delete(w.catalog, earlierWritesPrefix+name)
	w.catalog[tombstonePrefix+keyspace.Format(old.Id)], _ = (&wire.TableTombstone{Id: old.Id, Name: name}).MarshalVT()
	w.failOver()
	w.run(5 * time.Second)
	return old
}

func TestARestoredTableRefusesRetriesOnlyWhileTheirIDsAreUnknown(t *testing.T) {
	const minuteAgo = someDateMs - 60_000
	elsewhere := func(w *world) *wire.Table {
		w.deleted("players")
		return spec("players", 1)
	}
	here := func(w *world) *wire.Table { return w.deleted("players") }
	for name, c := range map[string]struct {
		others  int
		table   func(*world) *wire.Table
		backup  *wire.Backup
		refuses bool
	}{
		"a busy table":             {maxListedWrites, here, &wire.Backup{EndedMs: minuteAgo}, true},
		"another cluster's table":  {0, elsewhere, &wire.Backup{EndedMs: minuteAgo}, true},
		"a table that 0.2 deleted": {0, func(w *world) *wire.Table { return w.deletedBy02("players") }, &wire.Backup{EndedMs: minuteAgo}, true},
		"a backup of a table that has just been restored without IDs": {0, func(w *world) *wire.Table {
			table := elsewhere(w)
			table.Restore = &wire.Restore{Stage: wire.Restore_DONE, UnrecordedMs: minuteAgo}
			return table
		}, &wire.Backup{HasRequestIds: true}, true},
		"a table that listed its writes": {0, here, &wire.Backup{EndedMs: minuteAgo}, false},
		"an older backup":                {0, elsewhere, &wire.Backup{EndedMs: someDateMs - 26*60_000}, false},
		"a backup with IDs":              {maxListedWrites, here, &wire.Backup{HasRequestIds: true}, false},
		"another name": {0, func(w *world) *wire.Table {
			w.deleted("players")
			return spec("saves", 1)
		}, &wire.Backup{EndedMs: minuteAgo}, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := writtenWorld(t, c.others)
			c.backup.Id, c.backup.Table = "b", c.table(w)
			notice := w.restoreBackup(c.backup).Restore.Problem
			w.wantBarred(c.refuses, writeAt("any", 5*time.Second), writeAt("any", 9*time.Minute))
			if (notice != "") != c.refuses {
				t.Errorf("the operator is told %q", notice)
			}
			w.moveDate(26 * time.Minute)
			w.wantBarred(false, writeAt("any", 26*time.Minute))
			if notice := w.wantStatus("players", wire.Table_ACTIVE).Restore.Problem; notice != "" {
				t.Errorf("in the end the operator is told %q", notice)
			}
		})
	}
}

func TestABusyTablesOldBackupCostsOnlyRetriesAndOnlyTenMinutes(t *testing.T) {
	w := writtenWorld(t, maxListedWrites)
	for _, g := range w.groups {
		g.signedMs = someDateMs - 60_000 // a write that is dated after the backup's end could be a fast clock's, and in the backup
	}
	w.restoreBackup(&wire.Backup{Id: "b", Table: w.deleted("players"), EndedMs: someDateMs - 60_000})
	if latecopy.BarsCopy(w.Routes("players").Earlier, writeAt("a first attempt", barredDatesWait)) {
		t.Error("a first attempt is refused")
	}
	w.wantBarred(false, writeAt("any", 9*time.Minute+3*time.Second))
	w.remake("players") // an empty table holds nobody's effects
	w.wantBarred(false, writeAt("any", time.Minute))
}

// The write took effect just before the backup ended. Its client's clock was 5 minutes fast, which no record here says.
func TestAFastClocksCopySparesAnOldBackupOfAnotherCluster(t *testing.T) {
	w := writtenWorld(t, 0)
	w.deleted("players")
	w.restoreBackup(&wire.Backup{Id: "b", Table: spec("players", 1), EndedMs: someDateMs})
	if !latecopy.BarsCopy(w.Routes("players").Earlier, writeAt("an SDK's first attempt", 5*time.Minute)) {
		t.Error("a copy of the write would apply again")
	}
	w.wantBarred(true, writeAt("its retry, 9 minutes later", 14*time.Minute))
}

// A router takes the copy's signature if its clock, and the cluster's time, have been set back to match.
func TestACopySparesTheNextTableHoweverLateItComes(t *testing.T) {
	w := writtenWorld(t, 0)
	w.remake("players")
	atRouter := w.Routes("players").Earlier
	w.pass(latecopy.Life + forgetNamesEvery)
	w.wantBarred(true, writeAt("lower", -time.Second))
	w.failOver()
	w.run(5 * time.Second)
	w.wantBarred(true, writeAt("lower", -time.Second))
	w.wantBarred(false, writeAt("a new write, from the slowest clock that a router accepts", latecopy.Life-15*time.Minute))
	if !barsRetry(latecopy.Aged(atRouter), writeAt("lower", -time.Second)) {
		t.Error("a router that has had the table all along lets the copy in")
	}
}

func TestTheNextTableBarsTheDatesThatTheOldOneHadForgotten(t *testing.T) {
	w := writtenWorld(t, 0)
	old := writeAt("old", -2*time.Hour)
	w.amendListing = func(writes *wire.RecentWrites) {
		writes.Fingerprints, writes.Forgotten = nil, latecopy.AddDates(nil, old.SignedMs, old.SignedMs)
	}
	w.remake("players")
	w.wantBarred(true, old)
	w.wantBarred(false, writeAt("a slow client's", -15*time.Minute))
}

func TestATableRestoredFromAnotherClusterBarsEarlierDates(t *testing.T) {
	w := newWorld(t, 3)
	w.cfg.Date = func() int64 { return someDateMs }
	w.failOver()
	w.run(5 * time.Second)
	w.must(w.RestoreTable(w.clock, w.call(), 0, &wire.RestoreRequest{Table: "players"}, &wire.Backup{Id: "b", Table: spec("players", 1), HasRequestIds: true}))
	if earlier := w.earlier.byName["players"]; !barsRetry(earlier, writeAt("any", -time.Minute)) || barsRetry(earlier, writeAt("any", time.Second)) {
		t.Errorf("it bars %v", earlier)
	}
}

// Release 0.2 marked no write as a fast clock's, so one that is dated after the backup's end may be in the backup.
func TestAFastClocksLateRetrySparesABusyTablesOldBackup(t *testing.T) {
	w := writtenWorld(t, maxListedWrites)
	w.groups[0].signedMs = someDateMs + 5*60_000
	old := w.deleted("players")
	w.moveDate(5 * time.Minute) // until then the table wouldn't open
	w.restoreBackup(&wire.Backup{Id: "b", Table: old, EndedMs: someDateMs})
	w.wantBarred(true, writeAt("any", 14*time.Minute))
	w.wantBarred(false, writeAt("any", 16*time.Minute))
}

// No write in a backup was signed over 15 minutes after its end, and none is retried over 10 minutes after that.
func TestWritesLongAfterAnOldBackupBarRetriesForOnly25MinutesFromItsEnd(t *testing.T) {
	w := writtenWorld(t, maxListedWrites)
	w.groups[0].signedMs = someDateMs + 20*60_000
	w.moveDate(20 * time.Minute)
	w.restoreBackup(&wire.Backup{Id: "b", Table: w.deleted("players"), EndedMs: someDateMs})
	w.wantBarred(true, writeAt("any", 25*time.Minute-time.Second))
	w.wantBarred(false, writeAt("any", 25*time.Minute+time.Second))
}

func TestAnOldBackupForgetsAUUIDv7ThatWasDatedAheadOfItsSignature(t *testing.T) {
	const ahead = someDateMs + 2*60_000
	w := writtenWorld(t, 0)
	w.amendListing = func(writes *wire.RecentWrites) { writes.NewestUuidMs = ahead }
	backup := &wire.Backup{Id: "b", Table: w.deleted("players"), EndedMs: someDateMs}
	w.must(w.RestoreTable(w.clock, w.call(), 0, &wire.RestoreRequest{Table: "players"}, backup))
	if got := w.Backups.Jobs(); len(got) != 1 || got[0].ForgottenUuidMs != ahead {
		t.Errorf("the jobs are %v", got)
	}
}

// begunBy02 leaves the catalog as release 0.2 would have, in the middle of a restore of "players" whose first hashes are loaded.
func begunBy02(t *testing.T, from string, loaded bool) (*world, *wire.BackupJob) {
	w := writtenWorld(t, 0)
	old := w.deletedBy02("players")
	old.Name = from
	backup := &wire.Backup{Id: "b", Table: old}
	meta := spec("players", 1)
	meta.Restore = &wire.Restore{Backup: backup.FullName()}
	job := &wire.BackupJob{Id: w.must(w.CreateTable(w.clock, w.call(), someDateMs, meta)).Id, Stage: wire.BackupJob_RESTORING, Backup: backup}
	w.Backups.save(job)
	w.run(time.Second)
	w.Backups.Advance(job, []*wire.BackupSegment{{Last: 1}})
	if loaded {
		w.Backups.Finish(job)
	}
	w.commit()
	w.failOver()
	return w, job
}

func TestARestoreThatRelease02BeganBarsCopiesAndRetries(t *testing.T) {
	for name, loaded := range map[string]bool{"loading": false, "opening": true} {
		t.Run(name, func(t *testing.T) {
			w, job := begunBy02(t, "players", loaded)
			if !loaded {
				if job = w.Backups.Jobs()[0]; job.ForgottenUuidMs < someDateMs || len(w.Backups.Progress(job)) != 0 {
					t.Errorf("some partition would take an old UUIDv7 for new: the job is %v, and has loaded %v", job, w.Backups.Progress(job))
				}
				w.Backups.Advance(job, []*wire.BackupSegment{{Last: 1}})
			}
			w.moveDate(time.Minute)
			w.failOver() // which must neither prolong the bar nor undo more work
			w.run(5 * time.Second)
			if !loaded && len(w.Backups.Progress(job)) != 1 {
				t.Error("the restore starts over at every election")
			}
			w.Backups.Finish(job)
			w.run(time.Second)
			w.wantStatus("players", wire.Table_ACTIVE)
			if !latecopy.BarsCopy(w.Routes("players").Earlier, writeAt("a fast clock's first attempt", 15*time.Minute)) {
				t.Error("a copy of a write that the backup holds would apply again")
			}
			w.wantBarred(true, writeAt("lower", -time.Second), writeAt("its retry", 25*time.Minute-time.Second))
			w.wantBarred(false, writeAt("any", 25*time.Minute+time.Second))
		})
	}
}

func TestARestoreThatRelease02FinishedBarsRetriesIfItIsRecent(t *testing.T) {
	for age, bars := range map[time.Duration]bool{time.Minute: true, time.Hour: false} {
		w := writtenWorld(t, 0)
		backup := &wire.Backup{Id: "b", Table: w.deletedBy02("players")}
		meta := spec("players", 1)
		meta.Restore = &wire.Restore{Backup: backup.FullName(), Stage: wire.Restore_DONE}
		w.must(w.CreateTable(w.clock, w.call(), someDateMs, meta))
		w.run(5 * time.Second)
		w.wantStatus("players", wire.Table_ACTIVE)
		w.moveDate(age)
		w.failOver()
		w.run(5 * time.Second)
		w.wantBarred(bars, writeAt("a retry", age+time.Minute))
		w.wantBarred(false, writeAt("any", max(age, 26*time.Minute)))
	}
}

func TestARestoreThatRelease02BeganUnderAnotherNameBarsNothing(t *testing.T) {
	w, job := begunBy02(t, "saves", false)
	w.run(5 * time.Second)
	if len(w.Backups.Progress(job)) != 1 {
		t.Error("it starts over")
	}
	w.Backups.Finish(job)
	w.run(time.Second)
	w.wantStatus("players", wire.Table_ACTIVE)
	w.wantBarred(false, writeAt("any", 0))
}

// barsRetry is a router's check of a write that may be a retry.
func barsRetry(earlier *wire.EarlierWrites, write *wire.Request) bool {
	return latecopy.BarsCopy(earlier, write) || latecopy.BarsRetriesAt(earlier, write.SignedMs)
}

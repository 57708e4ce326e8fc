package controller

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/latecopy"
	"heatsink/internal/rpc/wire"
)

func TestItemsRememberTheirFirstNameThroughAChainOfRestores(t *testing.T) {
	for _, written := range []bool{true, false} {
		w := newWorld(t, 3)
		w.cfg.Date = func() int64 { return 1e12 + w.clock.Milliseconds() }
		w.failOver()
		w.run(time.Second)
		first := &wire.FormerName{Name: "players", ForgottenUuidMs: 5}
		hops := 3
		if written {
			first.LastWriteMs, hops = w.date(), 2*oldNamesKept
		}
		table := spec("players", 1)
		move := func(name string, found ...*wire.FormerName) {
			table = w.must(w.RestoreTable(w.clock, w.call(), w.date(), &wire.RestoreRequest{Table: name}, &wire.Backup{Table: table, HasRequestIds: true}, found...)).CloneVT()
			table.Restore.Source = nil
		}
		move("second", first)
		for i := range hops {
			move(fmt.Sprint("hop", i))
		}
		move("players")
		if latecopy.BarsRetriesAt(w.earlier.barredIn(table), w.date()+60_000) != written {
			t.Errorf("it had been written: %t, and refuses retries: %t", written, !written)
		}
		if got := w.Backups.jobs[table.Id].ForgottenUuidMs; got < first.ForgottenUuidMs {
			t.Errorf("it counts UUIDs as forgotten only until %d", got)
		}
	}
}

func TestAnOldTablesBackupLeavesOutOnlyTheNameThatItCameFrom(t *testing.T) {
	for hops, want := range map[int]int{1: 0, 2: 2} {
		w := newWorld(t, 3)
		w.cfg.Date = func() int64 { return 1e12 }
		w.failOver()
		w.run(time.Second)
		w.must(w.CreateTable(w.clock, w.call(), 0, spec("last", 1)))
		w.run(time.Second)
		names := []*wire.FormerName{{Name: "second"}, {Name: "first"}}
		w.tables.byName["last"].Table.Restore = &wire.Restore{Stage: wire.Restore_DONE, Backup: &wire.BackupName{Table: "second"}, FormerNames: names[:hops]}
		backup, err := w.Backups.Create(w.call(), "", "last", new(wire.Backup))
		if err != nil || len(backup.Table.Restore.FormerNames) != want {
			t.Errorf("after %d restores: %v, %v", hops, backup, err)
		}
	}
}

// A catalog that lost the list of writes would refuse all others until that date.
func TestATableThatIsRestoredTwiceLeavesNoFutureDateWithTheNodes(t *testing.T) {
	w := writtenWorld(t, 0)
	source := w.deleted("players").CloneVT()
	source.Restore = &wire.Restore{Backup: &wire.BackupName{Table: "other"}, BarsSet: true, FormerNames: []*wire.FormerName{{Name: "other"}}}
	w.restoreBackup(&wire.Backup{Id: "b", Table: source, HasRequestIds: true})
	if ahead := w.earlier.until("players") - w.date(); ahead > 0 {
		t.Errorf("an emptied catalog would refuse every write for %d ms", ahead)
	}
}

// The twice-restored table holds no effect of a write to its name without that write's ID, so it has no retry to refuse.
func TestATableThatIsRestoredTwiceServesAfterItsCatalogIsLost(t *testing.T) {
	w := writtenWorld(t, 0)
	source := w.deleted("players").CloneVT()
	source.Restore = &wire.Restore{Backup: &wire.BackupName{Table: "other"}, BarsSet: true, FormerNames: []*wire.FormerName{{Name: "other"}}}
	w.restoreBackup(&wire.Backup{Id: "b", Table: source, HasRequestIds: true})
	w.wantBarred(true, writeAt("lower", 9*time.Minute))
	w.goBack(map[string][]byte{})
	w.run(3 * silence)
	w.wantBarred(true, writeAt("lower", -time.Second))
	w.wantBarred(false, writeAt("any", 5*time.Second))
}

// D280.
func TestATableThatLacksRequestIDsRefusesRetriesThoughTheCatalogIsLost(t *testing.T) {
	roundTrip := func(w *world, old *wire.Table) *wire.Backup {
		second := spec("second", 1)
		second.Restore = &wire.Restore{
			Backup: &wire.BackupName{Table: "players"}, BarsSet: true, FormerNames: []*wire.FormerName{{Name: "players", Table: old.Id, LastWriteMs: someDateMs}},
		}
		return &wire.Backup{Id: "b", Table: second, HasRequestIds: true}
	}
	for name, c := range map[string]struct {
		others     int
		backup     func(*world, *wire.Table) *wire.Backup
		fastCopies bool // nothing tells how far ahead its writes were dated
	}{
		"back to its first name":               {0, roundTrip, false},
		"a busy table, back to its first name": {maxListedWrites, roundTrip, false},
		"a backup without IDs": {0, func(_ *world, old *wire.Table) *wire.Backup {
			return &wire.Backup{Id: "b", Table: old, EndedMs: someDateMs}
		}, false},
		"another cluster's": {0, func(*world, *wire.Table) *wire.Backup {
			return &wire.Backup{Id: "b", Table: spec("players", 1), EndedMs: someDateMs}
		}, true},
	} {
		for _, copied := range []string{"never", "before the deletion", "after the deletion"} {
			t.Run(name+", copied "+copied, func(t *testing.T) {
				w, copies := writtenWorld(t, c.others), map[string]map[string][]byte{"never": {}}
				copies["before the deletion"] = maps.Clone(w.catalog)
				old := w.deleted("players")
				copies["after the deletion"] = maps.Clone(w.catalog)
				w.restoreBackup(c.backup(w, old))
				w.goBack(copies[copied])
				w.run(4 * silence)
				w.wantBarred(true, writeAt("lower", time.Minute), writeAt("upper", 9*time.Minute))
				earlier := w.Routes("players").Earlier
				if latecopy.BarsCopy(earlier, writeAt("a first attempt", time.Minute)) != c.fastCopies {
					t.Errorf("it refuses a first attempt: %t", !c.fastCopies)
				}
				w.wantBarred(false, writeAt("any", 26*time.Minute))
			})
		}
	}
}

// The items were in "players" before "second", but the restores that brought them to "third" recorded no names.
func TestATableWhoseFormerNamesAreUnknownRefusesRetriesThoughTheCatalogIsLost(t *testing.T) {
	if knownbug.Fails(t, "D280", "the retry would apply again") {
		return
	}
	w := writtenWorld(t, 0)
	w.deleted("players")
	third := spec("third", 1)
	third.Restore = &wire.Restore{Backup: &wire.BackupName{Table: "second"}, BarsSet: true}
	w.restoreBackup(&wire.Backup{Id: "b", Table: third, HasRequestIds: true})
	retry := writeAt("lower", time.Minute)
	w.wantBarred(true, retry)
	w.goBack(map[string][]byte{})
	if w.run(4 * silence); !barsRetry(w.Routes("players").Earlier, retry) {
		t.Error("the retry would apply again")
	}
}

func TestATableServesFirstAttemptsThoughTheCatalogWasLostBetweenItsRestores(t *testing.T) {
	if knownbug.Fails(t, "H184", "a first attempt is refused") {
		return
	}
	w := writtenWorld(t, 0)
	old := w.deleted("players")
	w.goBack(map[string][]byte{})
	w.run(4 * silence)
	second := spec("second", 1)
	second.Restore = &wire.Restore{
		Backup: &wire.BackupName{Table: "players"}, BarsSet: true, FormerNames: []*wire.FormerName{{Name: "players", Table: old.Id, LastWriteMs: someDateMs}},
	}
	w.restoreBackup(&wire.Backup{Id: "b", Table: second, HasRequestIds: true})
	w.wantBarred(true, writeAt("lower", time.Minute))
	if latecopy.BarsCopy(w.Routes("players").Earlier, writeAt("a first attempt", time.Minute)) {
		t.Errorf("a first attempt is refused, and the first table's tombstone is %v", w.tables.tombstones[old.Id])
	}
}

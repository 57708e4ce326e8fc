package controller

import (
	"fmt"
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
	if knownbug.Fails(t, "H166", "would refuse every write") {
		return
	}
	w := writtenWorld(t, 0)
	source := w.deleted("players").CloneVT()
	source.Restore = &wire.Restore{Backup: &wire.BackupName{Table: "other"}, BarsSet: true, FormerNames: []*wire.FormerName{{Name: "other"}}}
	w.restoreBackup(&wire.Backup{Id: "b", Table: source, HasRequestIds: true})
	if ahead := w.earlier.until("players") - w.date(); ahead > 0 {
		t.Errorf("an emptied catalog would refuse every write for %d ms", ahead)
	}
}

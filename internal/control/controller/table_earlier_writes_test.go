package controller

import (
	"strings"
	"testing"
	"time"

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
		if latecopy.BarsCopy(w.Routes("players").Earlier, write) != want {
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
		if !latecopy.BarsCopy(w.earlier.byName["players"], writeAt("early", 0)) {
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

func (w *world) deleted(name string) *wire.Table {
	old := w.must(w.DeleteTable(w.clock, w.call(), name))
	w.run(5 * time.Second)
	return old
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
	if !latecopy.BarsCopy(latecopy.Aged(atRouter), writeAt("lower", -time.Second)) {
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
	if earlier := w.earlier.byName["players"]; !latecopy.BarsCopy(earlier, writeAt("any", -time.Minute)) || latecopy.BarsCopy(earlier, writeAt("any", time.Second)) {
		t.Errorf("it bars %v", earlier)
	}
}

package controller

import (
	"strings"
	"testing"
	"time"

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
		g.fingerprints, g.signedMs = []uint32{wire.Fingerprint(wire.WriteName([]byte("key"), []byte(id)))}, someDateMs-1000
	}
	for i := range uint32(others) {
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

func (w *world) wantBarred(want bool, writes ...*wire.Request) {
	w.t.Helper()
	for _, write := range writes {
		if w.Routes("players").Earlier.Bars(write) != want {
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
	w.pass(wire.LateCopyLife + forgetNamesEvery)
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
	w.run(barredDatesWait)
	w.wantStatus("players", wire.Table_ACTIVE)
	w.wantBarred(true, writeAt("lower", -time.Second), writeAt("any", 0))
	w.wantBarred(false, writeAt("any", time.Second))
	if w.earlier.listed != 0 {
		t.Errorf("%d writes are listed", w.earlier.listed)
	}
}

func TestATableRestoredFromAnotherClusterBarsEarlierDates(t *testing.T) {
	w := newWorld(t, 3)
	w.cfg.Date = func() int64 { return someDateMs }
	w.failOver()
	w.run(5 * time.Second)
	w.must(w.RestoreTable(w.clock, w.call(), 0, &wire.RestoreRequest{Table: "players"}, &wire.Backup{Id: "b", Table: spec("players", 1)}))
	if earlier := w.earlier.byName["players"]; !earlier.Bars(writeAt("any", -time.Minute)) || earlier.Bars(writeAt("any", time.Second)) {
		t.Errorf("it bars %v", earlier)
	}
}

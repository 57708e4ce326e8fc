package controller

import (
	"fmt"
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/latecopy"
	"heatsink/internal/rpc/wire"
)

func (w *world) rejectWrite(table string, write *wire.Request) {
	NoteRejected(w.Controller, w.clock, table, latecopy.Rejection(write.RequestId, write.SignedMs))
}

func (w *world) wantRejection(table string, want bool, writes ...*wire.Request) {
	w.t.Helper()
	for _, write := range writes {
		if latecopy.BarsRejected(w.Routes(table).Earlier.GetRejected(), write) != want {
			w.t.Errorf("%s, signed at %d ms: want barred to be %v", write.RequestId, write.SignedMs-someDateMs, want)
		}
	}
}

func TestANewTableRefusesOnlyTheWritesThatWereRejectedForIt(t *testing.T) {
	w := writtenWorld(t, 0)
	w.rejectWrite("cups", writeAt("mine", 0))
	w.rejectWrite("players", writeAt("mine", 0))
	w.activeTable("cups", 1)
	w.wantRejection("cups", true, writeAt("mine", 0), writeAt("mine", -time.Minute))
	w.wantRejection("cups", false, writeAt("mine", time.Second), writeAt("a slow clock's", -time.Minute))
	w.wantRejection("players", false, writeAt("mine", 0))
}

func TestAFloodOfRejectedWritesIsBoundedAndBarsNoLaterDate(t *testing.T) {
	w := writtenWorld(t, 0)
	w.rejectWrite("cups", writeAt("fast", time.Minute))
	for i := range 3 * maxRejectedWrites {
		w.rejectWrite("cups", writeAt(fmt.Sprint(i), -time.Minute+time.Duration(i)*time.Millisecond))
		w.rejectWrite(fmt.Sprint("made-up", i), writeAt("mine", 0))
	}
	w.activeTable("cups", 1)
	w.wantRejection("cups", true, writeAt("0", -time.Minute), writeAt("fast", time.Minute))
	w.wantRejection("cups", false, writeAt("new", 0))
	if r := &w.earlier.rejected; len(r.byName) > maxRejectedNames || len(r.of("cups").UntilMs) > maxRejectedWrites {
		t.Errorf("%d names, one with %d writes", len(r.byName), len(r.of("cups").UntilMs))
	}
}

func TestARejectedWriteStaysBarredThoughControlChangesLeaders(t *testing.T) {
	if knownbug.Fails(t, "D96", "want barred to be true") {
		return
	}
	w := writtenWorld(t, 0)
	w.rejectWrite("cups", writeAt("mine", 0))
	w.failOver()
	w.run(5 * time.Second)
	w.activeTable("cups", 1)
	w.wantRejection("cups", true, writeAt("mine", 0))
}

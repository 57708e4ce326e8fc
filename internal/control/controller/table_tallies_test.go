package controller

import (
	"fmt"
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

// checkTallies compares each share and sum with one that is made afresh. Every commit of every test does so,
// which finds any change to a table that the tallies aren't told of.
func (w *world) checkTallies() {
	const mostTables = 100 // beyond which it would slow the tests
	if len(w.tables.byID) > mostTables {
		return
	}
	tallies := w.Limits.tallies
	tallies.update()
	for _, t := range w.tables.byID {
		if want := tallies.shareOf(t); t.tallied != want {
			w.t.Fatalf("%s is tallied as %v, and takes %v", t.Table.Name, t.tallied, want)
		}
	}
	for patterns, tally := range tallies.byPatterns {
		var want share
		for name, t := range w.tables.byName {
			if tally.key.Covers(name) {
				want.replace(share{}, t.tallied)
			}
		}
		if tally.sum != want {
			w.t.Fatalf("%s is tallied as %v, and has %v", patterns, tally.sum, want)
		}
	}
}

func TestATableThatSeveralPatternsMatchCountsOnce(t *testing.T) {
	w := newWorld(t, 3)
	for _, name := range []string{"a.1", "a.b.1", "a.b.2", "a.c.2", "b.1", "b.12", "c.1"} {
		w.activeTable(name, 1)
	}
	key := &wire.AccessKey{Id: "k", Tables: []string{"b.1", "a.b.*", "a.*.2", "a.b.1", "d*"}}
	if got := w.Limits.tallies.usage(key).Tables; got != 4 {
		t.Errorf("%d tables", got)
	}
}

// Summing a table allocated, so allocations stand for the time for which a call holds the controller, and need no clock.
func TestALimitedKeysCallCostsNoMoreForTheTablesThatItHas(t *testing.T) {
	const tables = 2000
	w := newTenant(t, &wire.Usage{Tables: tables})
	rejection := func() { w.refused(fmt.Sprint(tables, " tables"), w.createTable("t.one-more", 1)) }
	made := 0
	creation := func() {
		made++
		w.allowed(w.createTable(fmt.Sprint("t.", made), 1))
	}
	first := testing.AllocsPerRun(9, creation)
	for made < tables-10 {
		creation()
	}
	w.run(time.Second)
	last, rejected := testing.AllocsPerRun(9, creation), testing.AllocsPerRun(9, rejection)
	if last > 2*first || rejected > 2*first {
		t.Errorf("the first creations made %v allocations each, the last %v, and one past the limit %v", first, last, rejected)
	}
}

package controller

import (
	"fmt"
	"testing"
	"time"
)

// crowd asks for tables of 1,000 partitions, and doesn't wait for them.
func (w *world) crowd(tables int) {
	for i := range tables {
		w.must(w.CreateTable(w.clock, w.call(), 0, spec(fmt.Sprint("table", i), 1000, "heatsink:partitions", "1000")))
		w.Flush(w.clock)
	}
}

func TestACensusIsTakenInPartsAndLeavesOutTablesThatGoMeanwhile(t *testing.T) {
	w := newWorld(t, 6)
	w.crowd(5)
	census := NewCensus(w.Controller)
	if !census.Count(w.clock) {
		t.Fatal("it counted 5,000 partitions at once")
	}
	delete(w.tables.byID, census.left[0].Table.Id)
	if status := census.Status(w.clock); status.Tables != 4 || status.Partitions != 4000 {
		t.Errorf("it counted %d tables and %d partitions", status.Tables, status.Partitions)
	}
}

func BenchmarkCensus(b *testing.B) {
	w := newWorld(b, 600)
	w.crowd(100)
	var longest time.Duration
	for b.Loop() {
		for census, more := NewCensus(w.Controller), true; more; {
			began := time.Now()
			more = census.Count(w.clock)
			longest = max(longest, time.Since(began))
		}
	}
	b.ReportMetric(longest.Seconds()*1000, "longest-part-ms")
}

// checkHealth compares the counts that are kept with new ones. Every test calls it, at each flush.
func (w *world) checkHealth() {
	const mostTables, mostPartitions = 100, 100 // beyond which it would slow the tests
	if len(w.tables.byID) > mostTables {
		return
	}
	healthOf := w.health.at(w.clock)
	for _, t := range w.tables.byID {
		if t.partitions.Len() > mostPartitions {
			continue
		}
		if healthOf(t); t.counted.health != w.health.count(w.clock, t) {
			w.t.Fatalf("the health of %s is kept as %+v, and is %+v", t.Table.Name, t.counted.health, w.health.count(w.clock, t))
		}
	}
}

func TestACensusLooksAgainOnlyAtWhatHasChanged(t *testing.T) {
	w := newWorld(t, 6)
	w.must(w.CreateTable(w.clock, w.call(), 0, spec("large", 1000, "heatsink:partitions", "200")))
	w.run(time.Second)
	large := w.tables.byName["large"]
	look := func(when string, wantLooked uint32, wantUnhealthy bool) {
		t.Helper()
		if h, looked := w.health.at(w.clock)(large); looked != wantLooked || h.unhealthy > 0 != wantUnhealthy {
			t.Errorf("%s it looked at %d partitions, and found %+v", when, looked, h)
		}
	}
	look("at first", 200, false)
	for _, g := range w.groups {
		g.load = 1
	}
	w.run(time.Second)
	look("after new figures", 0, false)
	w.hosts[0].down = true
	w.clock += silence
	look("with nodes silent", 200, true)
}

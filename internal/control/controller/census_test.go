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

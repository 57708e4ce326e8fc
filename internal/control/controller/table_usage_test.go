package controller

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

func TestTheLedgerIsToldNoSizeUntilEveryPartitionHasReported(t *testing.T) {
	w := newWorld(t, 3)
	table := w.indexedTable("team", "red")
	w.Usage.Save(&wire.UsageIndex{BeganMs: 7})
	w.run(time.Second)
	want := func(measured bool) {
		t.Helper()
		tables := w.Usage.Named(table.Name)
		for _, d := range tables {
			if d.Bytes >= 0 != measured || !maps.Equal(d.Tags, map[string]string{"team": "red"}) || len(tables) != 2 {
				t.Errorf("among %d, one is %v", len(tables), d)
			}
		}
	}
	want(true)
	w.failOver()
	want(false)
	w.run(5 * time.Second)
	if want(true); w.Usage.Index().GetBeganMs() != 7 {
		t.Errorf("the successor's index is %v", w.Usage.Index())
	}
}

func TestATeamsHistoryHasOnlyItsTables(t *testing.T) {
	w, date := datedWorld(t, 3)
	w.ReportMember(w.clock, storm("r", "red.a", "red.b/index/x", "blue.a"))
	for range minuteEvents + 1 {
		w.history.note(wire.Event_MEMBER, "", "a node is back")
	}
	w.history.note(wire.Event_SPLIT, "red.a", "split")
	w.history.note(wire.Event_SPLIT, "blue.a", "split")
	h := w.DescribeHistory(&wire.HistoryRequest{From: *date, Until: *date + 1, Patterns: []string{"red.*"}})
	if sum := h.Sum; sum.Traffic.Outcomes[wire.Refusal_HOT_KEY] != 200 || len(sum.Traffic.Tables) != 2 || len(sum.Traffic.Keys) != 2 ||
		len(sum.Events) != 1 || sum.EventsOmitted != 0 || h.Minutes[len(h.Minutes)-1].Outcomes[wire.Refusal_HOT_KEY] != 200 {
		t.Errorf("it sees %v", h)
	}
}

func BenchmarkDescribingTablesForTheLedger(b *testing.B) {
	w := newWorld(b, 3)
	model := w.tables.byID[w.activeTable("model", 350).Id]
	for id := range uint64(30_000) { // creating them would take minutes
		t := &table{TableRecord: model.CloneVT(), partitions: model.partitions}
		t.Table.Id, t.Table.Name = id, fmt.Sprint("table", id)
		w.tables.byID[id], w.tables.byName[t.Table.Name] = t, t
	}
	var longest time.Duration
	for b.Loop() {
		began := time.Now()
		for ids := w.Usage.IDs(); len(ids) > 0; began = time.Now() {
			_, ids = w.Usage.Describe(ids, false)
			longest = max(longest, time.Since(began))
		}
	}
	b.ReportMetric(longest.Seconds()*1000, "longest-part-ms")
}

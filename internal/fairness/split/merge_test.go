package split

import (
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// However a table is split, and in whatever order its pieces cool, it ends as it began.
func TestATableMergesBackToItsFirstBoundaries(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := &wire.Settings{Ceiling: 500, ReadBudget: rapid.Uint64Range(1, 3000).Draw(t, "budget"), SplitBytes: 1000}
		tag := rapid.IntRange(0, 12).Draw(t, "tag")
		began := keyspace.All.Divide(max(tag, InitialPartitions(s, 1)))
		var table []Neighbour
		for _, r := range began {
			for _, piece := range r.Divide(rapid.IntRange(1, 6).Draw(t, "pieces")) {
				table = append(table, Neighbour{Range: piece, Peak: 500})
			}
		}
		for surplus := true; surplus; {
			table[rapid.IntRange(0, len(table)-1).Draw(t, "cools")].Peak = 0
			if hot := slices.IndexFunc(table, func(p Neighbour) bool { return p.Peak > 0 }); hot >= 0 {
				table[hot].Peak = 0
			}
			var runs []Run
			runs, surplus = Cooled(table, tag, s)
			for _, run := range slices.Backward(runs) {
				if run.Peak > 0 {
					t.Fatalf("a hot partition is in %v", run)
				}
				table[run.From].Last = table[run.To-1].Last
				table = slices.Delete(table, run.From+1, run.To)
			}
		}
		if !slices.EqualFunc(table, began, func(p Neighbour, r keyspace.Range) bool { return p.Range == r }) {
			t.Fatalf("it began as %v, and ended as %v", began, table)
		}
	})
}

func TestAMergeStopsShortOfWhatWouldSplitAgain(t *testing.T) {
	for name, each := range map[string]Neighbour{"load": {Peak: 150}, "size": {Bytes: 300}} {
		var table []Neighbour
		for _, each.Range = range keyspace.All.Divide(5) {
			table = append(table, each)
		}
		if runs, _ := Cooled(table, 0, settings); len(runs) != 2 || runs[0].To != 2 || runs[1].To != 4 {
			t.Errorf("five partitions with three tenths of the limit on %s each: %v", name, runs)
		}
	}
}

func TestAHistoryNeverUnderstatesAPeak(t *testing.T) {
	const window = 10 * time.Second
	rapid.Check(t, func(t *rapid.T) {
		var h History
		loads := rapid.SliceOfN(rapid.Float64Range(0, 500), 1, 60).Draw(t, "a load for each second")
		for second, load := range loads {
			now := time.Duration(second) * time.Second
			h.Note(now, window, load)
			if peak := h.Peak(now, window); peak < slices.Max(loads[max(0, second-10):second+1]) || math.IsInf(peak, 1) != (now < window) {
				t.Fatalf("the peak at %v is %v", now, peak)
			}
		}
		end := time.Duration(len(loads)) * time.Second
		if h.Note(end, window, 1); h.Peak(end+window, window) != 1 {
			t.Fatalf("a window later it still remembers %v", h.Peak(end+window, window))
		}
	})
}

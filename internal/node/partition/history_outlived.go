package partition

import (
	"cmp"
	"slices"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// A split leaves rows where they were filed, so an item's earlier rows can be in one partition and its later ones in another.
// Each trims by its own clock, and the later rows may go first. A reader must then be given none of the earlier ones.
//
// Timestamps alone can't tell which those are, since a neighbour's clock may have been far ahead. But all that the holders of
// one hash file is in order. So a partition remembers the ranges that it and its ancestors have held, and until when. Once it
// trims a row, all earlier rows of those holdings are outlived, wherever they lie. See journal/bugs/d1010-an-old-record-without-its-successor.md.

// maxHoldings keeps the state small.
const maxHoldings = 12

// holdings returns the present one last. It accepts a partition without a history.
func holdings(st *wire.PartitionState) []*wire.Holding {
	h := st.History
	return append(slices.Clip(h.GetFormer()), &wire.Holding{First: st.Desc.First, Last: st.Desc.Last, UntilUs: h.GetLatestUs(), OutlivedUs: h.GetOutlivedUs()})
}

func keepsHoldings(st *wire.PartitionState) bool {
	return st.History != nil && level.Level(st.Level) >= level.Holdings
}

// outlive follows a trim of a row with this timestamp.
func outlive(st *wire.PartitionState, us uint64) {
	if !keepsHoldings(st) {
		return
	}
	h := st.History
	h.OutlivedUs = max(h.OutlivedUs, us)
	for _, former := range h.Former {
		former.OutlivedUs = max(former.OutlivedUs, min(us, former.UntilUs))
	}
	inheritHoldings(st, h.Former)
}

// inheritHoldings gives a partition those of its parent, or of a merge's two sides, but for any that another implies.
func inheritHoldings(st *wire.PartitionState, all []*wire.Holding) {
	if !keepsHoldings(st) {
		return
	}
	st.History.Former = nil
	kept := holdings(st)
	present := kept[0]
	for _, next := range all {
		if next.UntilUs != 0 && !slices.ContainsFunc(kept, func(other *wire.Holding) bool { return implies(other, next) }) {
			kept = slices.DeleteFunc(kept, func(other *wire.Holding) bool { return other != present && implies(next, other) })
			kept = append(kept, next.CloneVT())
		}
	}
	st.History.Former = kept[1:]
	slices.SortStableFunc(st.History.Former, func(a, b *wire.Holding) int { return cmp.Compare(a.UntilUs, b.UntilUs) })
	boundHoldings(st)
}

func implies(a, b *wire.Holding) bool {
	return a.First <= b.First && b.Last <= a.Last && a.UntilUs >= b.UntilUs && a.OutlivedUs >= b.OutlivedUs
}

// boundHoldings joins those that ended closest together. That can only outlive more rows, and only ones that are dated between the two.
func boundHoldings(st *wire.PartitionState) {
	for h := st.History; len(h.Former) > maxHoldings; {
		at := closest(len(h.Former), func(i int) uint64 { return h.Former[i].UntilUs })
		older, newer := h.Former[at], h.Former[at+1]
		newer.First, newer.Last, newer.OutlivedUs = min(older.First, newer.First), max(older.Last, newer.Last), max(older.OutlivedUs, newer.OutlivedUs)
		if h.Former = slices.Delete(h.Former, at, at+1); newer.OutlivedUs != 0 { // a reader that is under way must not begin to pass over more
			stampTrim(st)
		}
	}
}

// outlivedAfter returns the holdings that outlive any rows after a timestamp.
func outlivedAfter(st *wire.PartitionState, us uint64) (outlived []*wire.Holding) {
	if h := st.History; h.GetLastTrimUs() > us {
		outlived = slices.DeleteFunc(slices.Clone(holdings(st)), func(held *wire.Holding) bool { return held.OutlivedUs <= us })
	}
	return outlived
}

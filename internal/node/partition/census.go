package partition

import (
	"bytes"
	"math/big"
	"slices"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

// Each write keeps the counts of items and bytes exact, but a split reads nothing
// and can only guess. A census then walks the items, a step for each sweep, while
// writes go on: those behind it correct its totals, and it will meet the others.
// It also files the expiry entries of items that are older than their table's time to live.

// censusDelayMs keeps the census of a split's pieces out of the surge that caused it.
// Each waits between one and two times this, so that they don't all start together.
const censusDelayMs = 5000

// startCensus begins again from the first item, unless it is known that there are none.
func startCensus(st *wire.PartitionState, delayMs uint64) {
	if st.Items != 0 || st.Census != nil {
		st.Census = &wire.Census{NotBeforeMs: st.ClockMs + delayMs}
	}
}

// estimateCounts turns the counts that a piece inherited into its share of them.
func estimateCounts(piece *wire.PartitionState, parent keyspace.Range) {
	unfinished := piece.Census
	startCensus(piece, censusDelayMs+piece.Desc.Id%censusDelayMs)
	if unfinished != nil && piece.Expiry != nil { // items may be waiting for it to expire, so split after split must not put it off
		piece.Census.NotBeforeMs = unfinished.NotBeforeMs
	}
	// Whole numbers, because floating point may round differently on another replica's processor.
	piece.Items = portion(piece.Items, piece.Desc.Range(), parent)
	piece.Bytes = portion(piece.Bytes, piece.Desc.Range(), parent)
	for _, c := range piece.Indexes {
		c.Items, c.Bytes = portion(c.Items, piece.Desc.Range(), parent), portion(c.Bytes, piece.Desc.Range(), parent)
	}
}

// portion scales n by the part's share of the whole.
func portion(n int64, part, whole keyspace.Range) int64 {
	width := func(r keyspace.Range) *big.Int {
		w := new(big.Int).SetUint64(r.Last - r.First)
		return w.Add(w, big.NewInt(1))
	}
	scaled := big.NewInt(n)
	return scaled.Div(scaled.Mul(scaled, width(part)), width(whole)).Int64()
}

func adjustCounts(st *wire.PartitionState, at place, change *wire.Change) {
	items, size := added(change.OldSize > 0, len(change.Row) > 0), int64(growth(change))
	st.Items, st.Bytes = max(0, st.Items+items), max(0, st.Bytes+size) // an estimate may have been too low
	st.Indexes = countEntries(st.Indexes, change)
	if c := st.Census; c != nil && bytes.Compare(at, c.Next) < 0 {
		c.Items, c.Bytes, c.Indexes = c.Items+items, c.Bytes+size, countEntries(c.Indexes, change)
	}
}

func countEntries(counts []*wire.IndexCount, change *wire.Change) []*wire.IndexCount {
	for _, e := range change.Entries {
		size := decodeRow(entryRow(change, e)).size
		counts = wire.AddCount(counts, int(e.Index), added(e.OldSize > 0, size > 0), int64(size)-int64(e.OldSize))
	}
	return counts
}

// added returns the change in a count, given whether something was there and whether it is now.
func added(was, is bool) int64 {
	switch {
	case was == is:
		return 0
	case is:
		return 1
	}
	return -1
}

// A censusStep is a stretch of items being counted.
type censusStep struct {
	stretch
	found []*wire.SweptItem
}

func (c *censusStep) read(disk store.Reader, st *wire.PartitionState, derived layout) {
	c.stretch = walk(disk, familySpan(store.Items, st.Desc), st.Census.Next, func(key, value []byte) int {
		r := decodeRow(value)
		found := derived.swept(bytes.Clone(key), r, expiryOf(derived.ttlAttribute, r.item))
		if c.found = append(c.found, found); found.Expiry != never {
			return writeWork + len(value)
		}
		return len(value)
	})
}

// command counts the items that have been written meanwhile as their writes leave them.
func (c *censusStep) command(written writtenItems) *wire.CensusStep {
	step := &wire.CensusStep{Next: c.next}
	items := slices.DeleteFunc(c.found, written.has)
	for _, it := range append(items, written.within(c.stretch, store.Items)...) {
		if it.Size > 0 {
			step.Items, step.Bytes = step.Items+1, step.Bytes+int64(it.Size)
		}
		for _, e := range it.Entries {
			step.Bytes, step.Indexes = step.Bytes+int64(e.OldSize), wire.AddCount(step.Indexes, int(e.Index), 1, int64(e.OldSize))
		}
		if it.Expiry != never {
			step.Expiring = append(step.Expiring, &wire.SweptItem{Place: it.Place, Expiry: it.Expiry})
		}
	}
	return step
}

func applyCensus(w store.Writer, st *wire.PartitionState, step *wire.CensusStep) {
	census := st.Census
	census.Next, census.Items, census.Bytes = step.Next, census.Items+step.Items, census.Bytes+step.Bytes
	census.Indexes = wire.AddCounts(census.Indexes, step.Indexes)
	for _, it := range step.Expiring {
		fileExpiry(w, st.Expiry, it.Place, it.Expiry)
	}
	if len(census.Next) == 0 {
		st.Items, st.Bytes, st.Indexes, st.Census = census.Items, census.Bytes, census.Indexes, nil
	}
}

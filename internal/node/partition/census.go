package partition

import (
	"bytes"
	"math/big"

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
	startCensus(piece, censusDelayMs+piece.Desc.Id%censusDelayMs)
	// Whole numbers, because floating point may round differently on another replica's processor.
	piece.Items = portion(piece.Items, piece.Desc.Range(), parent)
	piece.Bytes = portion(piece.Bytes, piece.Desc.Range(), parent)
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

func adjustCounts(st *wire.PartitionState, at place, old, next row) {
	var items int64
	if next.exists() {
		items++
	}
	if old.exists() {
		items--
	}
	size := int64(next.size - old.size)
	st.Items, st.Bytes = max(0, st.Items+items), max(0, st.Bytes+size) // an estimate may have been too low
	if c := st.Census; c != nil && bytes.Compare(at, c.Next) < 0 {
		c.Items, c.Bytes = c.Items+items, c.Bytes+size
	}
}

func stepCensus(rw store.ReadWriter, st *wire.PartitionState) {
	census := st.Census
	var found []expiryEntry
	census.Next = walk(rw, familySpan(store.Items, st.Desc), census.Next, func(key, value []byte) int {
		r := decodeRow(value)
		census.Items, census.Bytes = census.Items+1, census.Bytes+int64(r.size)
		if date := expiryOf(st, r.item); date != never {
			found = append(found, expiryEntry{refiled(key, store.Expiries), date})
			return writeWork + len(value)
		}
		return len(value)
	})
	for _, entry := range found {
		entry.file(rw, st.Expiry)
	}
	if census.Next == nil {
		st.Items, st.Bytes, st.Census = census.Items, census.Bytes, nil
	}
}

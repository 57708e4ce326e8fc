package partition

import (
	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

// A Snapshot is a frozen copy of some of a table's items, for another goroutine to read.
type Snapshot struct {
	view   store.View
	hashes keyspace.Range
}

// TakeSnapshot freezes what has been committed to the engine.
func TakeSnapshot(engine store.Engine, table uint64, hashes keyspace.Range) *Snapshot {
	return &Snapshot{engine.View([]store.Span{store.Hashes(store.Items.Key(table), hashes)}), hashes}
}

// Hashes returns those whose items it holds.
func (s *Snapshot) Hashes() keyspace.Range { return s.hashes }

// Each visits the items in order, with their sizes, until visit returns false.
func (s *Snapshot) Each(visit func(e item.Entry, size int) bool) {
	s.view.Each(func(key, value []byte) bool {
		at, r := place(key), decodeRow(value)
		return visit(item.Entry{Hash: at.hash(), Key: at.key(), Item: r.item}, r.size)
	})
}

// Close lets the engine forget it.
func (s *Snapshot) Close() { s.view.Close() }

// applyLoad puts restored items into the partition. The table opens to clients
// only once every partition has logged that it is no longer restoring, so a load that is late undoes no write.
func applyLoad(w store.Writer, st *wire.PartitionState, cmd *wire.LoadCommand) bool {
	if hashes := st.Desc.Range(); !st.Settings.Restoring || !hashes.Contains(cmd.First) || !hashes.Contains(cmd.Last) {
		return false
	}
	for e, rest, ok := item.Packed(cmd.Items).Cut(); ok; e, rest, ok = rest.Cut() {
		replace(w, st, placeOf(st.Desc.Table, e.Hash, e.Key), &wire.Change{Row: rowOf(e.Item).encode()})
	}
	// An earlier try may have brought the same items, and applying reads nothing. So the counts are
	// estimates until a census, which must start after the last load and take no step from before it.
	st.Fence++
	startCensus(st, censusDelayMs)
	return true
}

package partition

import (
	"encoding/binary"
	"slices"

	"heatsink/internal/data/index"
	"heatsink/internal/data/item"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

// A local index has its table's partition key, so its entries are filed under their items' hashes and
// go wherever those go. Each index has a span of its own, so that a Scan of one steps over no other's entries.

func indexPrefix(table uint64, index uint32) []byte {
	return append(store.Indexes.Key(table), byte(index))
}

func entryPlace(table uint64, index uint32, hash uint64, key []byte) []byte {
	return append(binary.BigEndian.AppendUint64(indexPrefix(table, index), hash), key...)
}

func indexSpan(desc *wire.Descriptor, index uint32) store.Span {
	return store.Hashes(indexPrefix(desc.Table, index), desc.Range())
}

// A source is what a Query or a Scan steps through: a table's items, or an index's entries. After its prefix, either is filed by hash and key.
type source struct {
	store.Reader
	table  uint64
	prefix []byte
	frozen store.View // if items are fetched. They must be of the same moment as their entries, or they would come out of order
}

// sourceOf returns one that can only make keys.
func sourceOf(table uint64, through *wire.IndexRead) source {
	if through == nil {
		return source{prefix: store.Items.Key(table)}
	}
	return source{table: table, prefix: indexPrefix(table, through.Index)}
}

func openSource(engine store.Engine, table uint64, through *wire.IndexRead) source {
	s := sourceOf(table, through)
	if s.Reader = engine; through.GetFetch() {
		s.frozen = engine.View(nil)
		s.Reader = s.frozen
	}
	return s
}

func (s source) close() {
	if s.frozen != nil {
		s.frozen.Close()
	}
}

func (s source) key(hash uint64, key []byte) []byte {
	return slices.Concat(s.prefix, binary.BigEndian.AppendUint64(make([]byte, 0, 8), hash), key)
}

func (s source) queried(hash uint64, read *wire.RangeRead) store.Span {
	return store.Span{Start: s.key(hash, read.Start), End: s.key(hash, read.End)}
}

// split is the inverse of key.
func (s source) split(stored []byte) (hash uint64, key item.Key) {
	stored = stored[len(s.prefix):]
	return binary.BigEndian.Uint64(stored), stored[8:]
}

// row returns what a read gives for a stored pair, with the size that it is charged for, and the effort that it took.
func (s source) row(stored, value []byte) (r row, effort int) {
	if r, effort = decodeRow(value), visitEffort; s.frozen != nil {
		hash, key := s.split(stored)
		fetched := load(s, placeOf(s.table, hash, index.ItemKey(key)))
		r, effort = row{fetched.item, index.FetchedSize(r.size, fetched.size)}, lookupEffort
	}
	return r, effort + len(r.item)/bytesPerEffort
}

// A collection is the items under one partition key, with their entries. Its size is known only from its partition's,
// since a count of its own would make the writes to its items wait for each other. That is enough: a collection
// that outgrows the size at which partitions split is soon alone in one.
type collection struct {
	leastGB, mostGB uint32 // rounded down
}

func collectionIn(st *wire.PartitionState) (c collection) {
	if c.mostGB = uint32(st.Bytes >> 30); st.Desc.First == st.Desc.Last {
		c.leastGB = c.mostGB
	}
	return c
}

// admits reports whether a change leaves the collection within DynamoDB's limit, or at least no larger.
func (c collection) admits(change *wire.Change) bool {
	return c.leastGB < index.MaxCollectionGB || growth(change) <= 0
}

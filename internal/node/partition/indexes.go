package partition

import (
	"encoding/binary"

	"heatsink/internal/data/index"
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

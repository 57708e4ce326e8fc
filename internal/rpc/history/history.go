// Package history is what nodes and routers share of a partition's history of changes: its shards, and the records that its rows hold.
//
// Each write that changes an item is a record, and has a timestamp from its partition's hybrid logical clock. A row holds one log
// entry's records of one item, as the item that they left and a patch back from each. Rows are filed by era and by home, which is the
// first hash that the partition and the item's shard shared at the time. The rows of one home and era are a run. So a split or a
// merge moves none, and whoever asks for all of a shard's hashes meets each of its runs once.
package history

import (
	"errors"
	"math/bits"

	"heatsink/internal/data/item"
	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

// Shard returns the hashes of the shard with an index, out of so many. Doubling their number gives each two children.
func Shard(index, shards int) keyspace.Range {
	r := keyspace.Range{First: keyspace.All.Start(index, shards), Last: keyspace.All.Last}
	if index+1 < shards {
		r.Last = keyspace.All.Start(index+1, shards) - 1
	}
	return r
}

// ShardOf returns the index of the shard that has a hash.
func ShardOf(hash uint64, shards int) int {
	index, _ := bits.Mul64(hash, uint64(shards))
	if Shard(int(index), shards).Last < hash { // boundaries are rounded down
		index++
	}
	return int(index)
}

// A Position is a record's place among those of its shard and era.
type Position struct{ TimestampUs, Home uint64 }

// After reports whether p is later than o.
func (p Position) After(o Position) bool {
	return p.TimestampUs > o.TimestampUs || p.TimestampUs == o.TimestampUs && p.Home > o.Home
}

// A Record is one write that changed an item.
type Record struct {
	Position
	CommitUs uint64 // the same for all the records of a transaction, in any table
	Hash     uint64
	Key      item.Key
	Old, New item.Item // empty for no item
	Expired  bool
}

// Omitted stands for an item that no reader of the era is shown (wire.Images). It says only that there was one, and has no attributes.
var Omitted = item.Item{0}

// ErrDamaged means that a row's patches don't fit its item.
var ErrDamaged = errors.New("a row of the table's history is damaged")

// Records expands a row, oldest first. They share memory with it, and with each other.
func Records(row *wire.HistoryRow) ([]Record, error) {
	patches, ok := split(row.Patches)
	if !ok || len(patches) != int(row.Records) {
		return nil, ErrDamaged
	}
	first := row.TimestampUs + 1 - uint64(len(patches))
	commit := row.CommitUs
	if commit == 0 {
		commit = first
	}
	records, image := make([]Record, len(patches)), row.Item
	for i := len(patches) - 1; i >= 0; i-- {
		old, ok := patches[i].apply(image)
		if !ok {
			return nil, ErrDamaged
		}
		records[i] = Record{Position{first + uint64(i), row.Home}, commit, row.Hash, row.Key, old, image, row.Expired}
		image = old
	}
	return records, nil
}

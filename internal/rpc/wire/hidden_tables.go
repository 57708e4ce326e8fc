package wire

import (
	"strings"

	"heatsink/internal/data/keyspace"
)

// indexInName is as in an index's ARN. No name that a client may give has a slash.
const indexInName = "/index/"

// HiddenName returns the name of the hidden table that holds a global index.
func HiddenName(table, index string) string { return table + indexInName + index }

// SplitName is the inverse of HiddenName. The index is empty for an ordinary table.
func SplitName(name string) (table, index string) {
	table, index, _ = strings.Cut(name, indexInName)
	return table, index
}

// OwnerOf returns the name by which clients know a table, hidden or not.
func OwnerOf(name string) string {
	table, _ := SplitName(name)
	return table
}

// Hidden reports whether the table holds another's global index.
func (t *Table) Hidden() bool { return t.GetIndexOf() != nil }

// GlobalIndex returns the table's global index of this name, or nil.
func (t *Table) GlobalIndex(name string) *GlobalIndex {
	for _, g := range t.GetGlobalIndexes() {
		if g.Definition.Name == name {
			return g
		}
	}
	return nil
}

// Fed reports whether its table's partitions are to send it their changes.
func (g *GlobalIndex) Fed() bool {
	return g.GetStage() == GlobalIndex_BACKFILLING || g.GetStage() == GlobalIndex_READY
}

// IndexesDigest changes whenever a table's global indexes come, go or become ready. It is zero for none.
func IndexesDigest(indexes []*GlobalIndex) (digest uint64) {
	for _, g := range indexes {
		digest += g.Table * uint64(2*g.Stage+1) // IDs are random
	}
	return digest
}

// Add takes what the leader of one of the table's partitions has said of its feeds. One that has said nothing may have backfilled nothing.
func (lag *IndexLag) Add(g *GlobalIndex, hashes keyspace.Range, feeds []*FeedStatus) {
	var feed *FeedStatus
	for _, f := range feeds {
		if f.Index == g.Table {
			feed = f
		}
	}
	lag.BehindMs, lag.WaitingBytes = max(lag.BehindMs, int64(feed.GetLagMs())), lag.WaitingBytes+feed.GetWaitingBytes()
	if g.Stage < GlobalIndex_READY && !feed.GetFilled() {
		lag.Unfilled += float32(hashes.Share()) * max(1-feed.GetProgress(), 0.001) // never zero, which is what makes an index ready
	}
}

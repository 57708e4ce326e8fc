package partition

import (
	"bytes"

	"heatsink/internal/data/index"
	"heatsink/internal/data/item"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

// A layout is what a table derives from each of its items. It is all that a change depends on, besides the item before and after.
type layout struct {
	ttlAttribute string
	indexes      []index.Index
}

func layoutOf(st *wire.PartitionState) layout {
	return layout{st.Expiry.GetAttribute(), wire.IndexesOf(st.Settings.GetIndexed())}
}

// change returns what turns one state of an item into another, or nil if there is no item in either. Every Change is made here.
func (l layout) change(key item.Key, old, next row) *wire.Change {
	if !old.exists() && !next.exists() {
		return nil
	}
	return &wire.Change{
		Row: next.encode(), OldSize: uint32(old.size),
		OldExpiry: expiryOf(l.ttlAttribute, old.item), Expiry: expiryOf(l.ttlAttribute, next.item),
		Entries: l.entryChanges(key, old, next),
	}
}

// entryChanges leaves out the indexes whose entry stays as it is.
func (l layout) entryChanges(key item.Key, old, next row) (changes []*wire.EntryChange) {
	for i, x := range l.indexes {
		oldKey, oldEntry := entryOf(x, key, old)
		newKey, newEntry := entryOf(x, key, next)
		if bytes.Equal(oldEntry.item, newEntry.item) { // an entry holds the attributes of its key
			continue
		}
		c := &wire.EntryChange{Index: uint32(i), OldSize: uint32(oldEntry.size), Key: newKey}
		if !bytes.Equal(oldKey, newKey) {
			c.OldKey = oldKey
		}
		if len(newEntry.item) != len(next.item) {
			c.Row = newEntry.encode()
		}
		changes = append(changes, c)
	}
	return changes
}

// entryOf returns an item's entry in an index, or nothing.
func entryOf(x index.Index, key item.Key, r row) (item.Key, row) {
	switch key = x.EntryKey(key, r.item); {
	case key == nil:
		return nil, row{}
	case x.IsWhole():
		return key, r
	}
	return key, rowOf(x.Project(r.item))
}

// entryRow returns what one of a change's entries stores, or nil if it is deleted.
func entryRow(c *wire.Change, e *wire.EntryChange) []byte {
	if len(e.Key) == 0 || len(e.Row) > 0 {
		return e.Row
	}
	return c.Row
}

// indexUnits returns what a change costs for each index up to the last that it touches, and their sum.
// As in DynamoDB, an entry that moves is a delete and a put.
func indexUnits(c *wire.Change) (each []uint32, sum uint32) {
	for _, e := range c.GetEntries() {
		oldSize, size := int(e.OldSize), decodeRow(entryRow(c, e)).size
		units := item.WriteUnits(max(oldSize, size))
		if len(e.OldKey) > 0 && len(e.Key) > 0 {
			units = item.WriteUnits(oldSize) + item.WriteUnits(size)
		}
		each = append(each, make([]uint32, int(e.Index)-len(each))...)
		each, sum = append(each, units), sum+units
	}
	return each, sum
}

// growth returns how many bytes a change adds to an item and its entries.
func growth(c *wire.Change) int {
	bytes := decodeRow(c.GetRow()).size - int(c.GetOldSize())
	for _, e := range c.GetEntries() {
		bytes += decodeRow(entryRow(c, e)).size - int(e.OldSize)
	}
	return bytes
}

// replace is the only way in which an item changes. It keeps the counts, the expiry entries and the indexes true.
func replace(w store.Writer, st *wire.PartitionState, at place, c *wire.Change) {
	if len(c.Row) > 0 {
		w.Set(at, c.Row)
	} else {
		w.Delete(at)
	}
	for _, e := range c.Entries {
		if len(e.OldKey) > 0 {
			w.Delete(entryPlace(st.Desc.Table, e.Index, at.hash(), e.OldKey))
		}
		if len(e.Key) > 0 {
			w.Set(entryPlace(st.Desc.Table, e.Index, at.hash(), e.Key), entryRow(c, e))
		}
	}
	adjustCounts(st, at, c)
	refileExpiry(w, st, at, c.OldExpiry, c.Expiry)
}

package partition

import (
	"bytes"

	"heatsink/internal/data/index"
	"heatsink/internal/data/item"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/history"
	"heatsink/internal/rpc/wire"
)

// A layout is what a table derives from each of its items. It is all that a change depends on, besides the item before and after.
type layout struct {
	ttlAttribute string
	indexes      []index.Index // the local ones
	globals      []index.Index
	globalIDs    []uint64
	history      bool        // its writes are filed
	images       wire.Images // with these
	patched      bool        // and with patches, which only a stream reads
}

func layoutOf(st *wire.PartitionState) layout {
	indexed := st.Settings.GetIndexed()
	l := layout{ttlAttribute: st.Expiry.GetAttribute(), indexes: wire.IndexesOf(indexed), history: Files(st), images: imagesOf(st.History), patched: st.History.GetShards() > 0}
	for _, f := range indexed.GetFeeds() {
		l.addGlobal(indexed, f)
	}
	return l
}

func (l *layout) addGlobal(table *wire.IndexedTable, f *wire.Feed) {
	l.globals, l.globalIDs = append(l.globals, f.Index.On(wire.SchemaOf(table))), append(l.globalIDs, f.Table)
}

// change returns what turns one state of an item into another, or nil if there is no item in either. Every Change is made here.
func (l layout) change(key item.Key, old, next row) *wire.Change {
	if !old.exists() && !next.exists() {
		return nil
	}
	return &wire.Change{
		Row: next.encode(), OldSize: uint32(old.size),
		OldExpiry: expiryOf(l.ttlAttribute, old.item), Expiry: expiryOf(l.ttlAttribute, next.item),
		Entries: entryChanges(l.indexes, key, old, next), GlobalEntries: l.globalChanges(key, old, next),
	}
}

// written is change for a client's write, which the history records unless it leaves the item as it was.
func (l layout) written(key item.Key, old, next row) *wire.Change {
	c := l.change(key, old, next)
	if l.history && !bytes.Equal(old.item, next.item) {
		c.Records, c.Patches = 1, l.patch(old.item, next.item)
	}
	return c
}

// patch leads from what a row keeps of a write's new item to what it keeps of the old.
func (l layout) patch(old, next item.Item) []byte {
	if !l.patched {
		return nil
	}
	return history.AppendPatch(nil, imageOf(old, l.images == wire.Images_BOTH_IMAGES), imageOf(next, l.images != wire.Images_NO_IMAGES))
}

func imageOf(it item.Item, wanted bool) item.Item {
	if wanted || len(it) == 0 {
		return it
	}
	return history.Omitted
}

// copies returns about how many times a change goes over its item.
func (l layout) copies() int {
	n := 1 + len(l.indexes) + len(l.globals)
	if l.history {
		n++
	}
	return n
}

func (l layout) globalChanges(key item.Key, old, next row) []*wire.EntryChange {
	changes := entryChanges(l.globals, key, old, next)
	for _, c := range changes {
		c.Index, c.GlobalIndex = 0, l.globalIDs[c.Index]
	}
	return changes
}

// entryChanges leaves out the indexes whose entry stays as it is.
func entryChanges(indexes []index.Index, key item.Key, old, next row) (changes []*wire.EntryChange) {
	for i, x := range indexes {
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

// entryUnits returns the price of one of a change's entries. As in DynamoDB, an entry that moves is a delete and a put.
func entryUnits(c *wire.Change, e *wire.EntryChange) uint32 {
	oldSize, size := int(e.OldSize), decodeRow(entryRow(c, e)).size
	if len(e.OldKey) > 0 && len(e.Key) > 0 {
		return item.WriteUnits(oldSize) + item.WriteUnits(size)
	}
	return item.WriteUnits(max(oldSize, size))
}

// feedUnits returns what a change costs each global index that it touches.
func feedUnits(c *wire.Change) (each []*wire.FeedUnits) {
	for _, e := range c.GetGlobalEntries() {
		each = append(each, &wire.FeedUnits{Index: e.GlobalIndex, Units: entryUnits(c, e)})
	}
	return each
}

// indexUnits returns what a change costs for each local index up to the last that it touches, and their sum.
// Entries that it removes are free if the sum would pass the limit: an item gains them one by one, and must be able to lose them all at once.
func indexUnits(c *wire.Change, limit uint32) (each []uint32, sum uint32) {
	for _, e := range c.GetEntries() {
		units := entryUnits(c, e)
		each = append(each, make([]uint32, int(e.Index)-len(each))...)
		each, sum = append(each, units), sum+units
	}
	tooDear := sum > limit
	for _, e := range c.GetEntries() {
		if tooDear && len(e.Key) == 0 {
			each[e.Index], sum = 0, sum-each[e.Index]
		}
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

// replace is the only way in which an item changes. It keeps the counts, the expiry entries, the local indexes and the log of changes true.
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
	fileRecords(w, st, at.hash(), recordsOwed(st, c))
	adjustCounts(st, at, c)
	refileExpiry(w, st, at, c.OldExpiry, c.Expiry)
}

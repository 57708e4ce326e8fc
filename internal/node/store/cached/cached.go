// Package cached is one shard's way to the disk: the batch that it is filling, and the
// items that it has read or written most lately.
//
// The engine has a cache of its own, but of blocks. Finding an item there, or among the
// versions of a hot key in the memtable, takes microseconds, and every write reads its
// item on all three replicas. A table's keys have one owner, so a copy here needs no lock
// and can't go stale.
package cached

import (
	"bytes"

	"heatsink/internal/node/store"
)

const (
	// entryOverhead is about what an entry takes besides its key and value.
	entryOverhead = 96
	// One item may take this part of a generation, so that a few large ones can't empty it.
	largestShare = 16
)

// A Disk is a store.ReadWriter that reads its own writes. What Get returns must not be changed.
// Its owner must be the only writer of the items that it reads.
type Disk struct {
	engine store.Engine
	batch  store.Batch // nil until something is written

	// Two generations stand in for a list by recency: when young is full it becomes old,
	// and what is used again meanwhile moves back. An absent item has a nil value.
	young, old map[string][]byte
	used, room int // bytes, of young
}

// New returns a Disk that keeps up to this many bytes of items.
func New(engine store.Engine, size int) *Disk { return &Disk{engine: engine, room: size / 2} }

func isItem(key []byte) bool { return store.Family(key[0]) == store.Items }

func (d *Disk) reader() store.Reader {
	if d.batch != nil {
		return d.batch
	}
	return d.engine
}

func (d *Disk) writer() store.Writer {
	if d.batch == nil {
		d.batch = d.engine.NewBatch()
	}
	return d.batch
}

// Get implements store.Reader.
func (d *Disk) Get(key []byte) ([]byte, bool) {
	if !isItem(key) {
		return d.reader().Get(key)
	}
	value, kept := d.young[string(key)]
	if !kept {
		if value, kept = d.old[string(key)]; !kept {
			value, _ = d.reader().Get(key) // no item is stored as nothing
		}
		d.keep(key, value)
	}
	return value, value != nil
}

// Scan implements store.Reader.
func (d *Disk) Scan(span store.Span, reverse bool, visit func(key, value []byte) bool) {
	d.reader().Scan(span, reverse, visit)
}

// Set implements store.Writer.
func (d *Disk) Set(key, value []byte) {
	if d.writer().Set(key, value); isItem(key) {
		d.keep(key, bytes.Clone(value))
	}
}

// Delete implements store.Writer.
func (d *Disk) Delete(key []byte) {
	if d.writer().Delete(key); isItem(key) {
		d.keep(key, nil)
	}
}

// DeleteSpan implements store.Writer. The span must lie within one family.
func (d *Disk) DeleteSpan(span store.Span) {
	if d.writer().DeleteSpan(span); isItem(span.Start) {
		d.Forget()
	}
}

// Commit makes the writes so far visible to others. It doesn't wait for the disk.
func (d *Disk) Commit() {
	if d.batch != nil {
		d.batch.Commit()
		d.batch = nil
	}
}

// Forget drops every copy. Call it when items reach the engine by another way.
func (d *Disk) Forget() { d.young, d.old, d.used = nil, nil, 0 }

func (d *Disk) keep(key, value []byte) {
	size := entryOverhead + len(key) + len(value)
	if size > d.room/largestShare {
		delete(d.young, string(key))
		delete(d.old, string(key))
		return
	}
	if replaced, ok := d.young[string(key)]; ok {
		d.used -= size - len(value) + len(replaced)
	}
	if d.young == nil || d.used+size > d.room {
		d.young, d.old, d.used = make(map[string][]byte, len(d.young)), d.young, 0
	}
	d.young[string(key)] = value
	d.used += size
}

package disk

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"heatsink/internal/node/store"
)

// A reader reads the store as it is now, or as it was when a snapshot was taken.
type reader struct {
	engine   *Engine
	snapshot *pebble.Snapshot // nil for now
	layers   []layer          // over the snapshot, or a batch's over all else. The newest is first
	entries  []byte           // a batch's writes to Raft's logs
}

func (r reader) tree() pebble.Reader {
	if r.snapshot != nil {
		return r.snapshot
	}
	return r.engine.db
}

func (r reader) Get(key []byte) (value []byte, ok bool) {
	if isEntry(key) {
		r.Scan(spanOfEntry(key).bytes(), false, func(_, found []byte) bool {
			value, ok = bytes.Clone(found), true
			return false
		})
		return value, ok
	}
	for _, l := range r.layers {
		if value, ok, known := l.get(key); known {
			return value, ok
		}
	}
	if r.snapshot == nil {
		if r.engine.IDs.Lacks(key) {
			return nil, false
		}
		if value, ok, known := r.engine.gathered.get(key); known {
			return value, ok
		}
	}
	if isRequest(key) {
		return r.getUnlikely(key)
	}
	value, closer, err := r.tree().Get(key)
	if err == pebble.ErrNotFound {
		return nil, false
	}
	r.engine.check(err)
	value = bytes.Clone(value)
	r.engine.check(closer.Close()) // if a separated value can't be fetched, Get returns nil, and only Close says why
	return value, true
}

// getUnlikely is for keys that are nearly always absent. Pebble's Get ignores the filters of the
// lowest level, where most data is, so it would read a block from the disk for every new request ID.
func (r reader) getUnlikely(key []byte) (value []byte, ok bool) {
	it, err := r.tree().NewIter(&pebble.IterOptions{UseL6Filters: true})
	r.engine.check(err)
	if ok = it.SeekPrefixGE(key); ok {
		value = bytes.Clone(r.value(it))
	}
	r.engine.check(it.Close())
	return value, ok
}

func (r reader) Scan(span store.Span, reverse bool, visit func(key, value []byte) bool) {
	if !isEntry(span.Start) {
		r.walk(span, reverse, func(c *cursor) bool { return visit(c.key, c.value()) })
		return
	}
	if r.snapshot != nil {
		panic("a view has no entries")
	}
	r.engine.history.scanEntries(entrySpanOf(span), r.entries, reverse, visit)
}

// walk reads no value that visit doesn't ask for.
func (r reader) walk(span store.Span, reverse bool, visit func(*cursor) bool) {
	if span.End != nil && bytes.Compare(span.Start, span.End) >= 0 {
		return
	}
	c := r.open(span, reverse)
	for c.next() && visit(c) {
	}
	c.close()
}

// open returns a cursor, which must be closed.
func (r reader) open(span store.Span, reverse bool) *cursor {
	c := &cursor{engine: r.engine, span: span, reverse: reverse, layers: slices.Clip(r.layers)}
	openTree := func() {
		var err error
		c.tree, err = r.tree().NewIter(&pebble.IterOptions{LowerBound: span.Start, UpperBound: span.End})
		r.engine.check(err)
	}
	if r.snapshot != nil {
		openTree()
	} else {
		c.layers = r.engine.gathered.over(c.layers, span, openTree)
	}
	return c
}

func (r reader) value(it *pebble.Iterator) []byte {
	value, err := it.ValueAndErr()
	r.engine.check(err)
	return value
}

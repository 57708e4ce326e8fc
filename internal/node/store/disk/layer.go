package disk

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/google/btree"

	"heatsink/internal/node/store"
)

// A layer is some writes, in the order of their keys, that hide what lies under them: older layers, and at last the tree.
// It points into the batches that it is given, so those must not change.
type layer struct {
	rows    *btree.BTreeG[row]
	cleared []store.Span // before any of the rows was written
}

// A row is the last write of one key. Most comparisons need only the start of the key, which is why that is kept here.
type row struct {
	first, second uint64
	*change
}

type change struct {
	key, value []byte
	deleted    bool
}

func rowOf(c *change) row {
	var start [16]byte
	copy(start[:], c.key)
	return row{be.Uint64(start[:]), be.Uint64(start[8:]), c}
}

func rowAt(key []byte) row { return rowOf(&change{key: key}) }

func (r row) less(o row) bool {
	switch {
	case r.first != o.first:
		return r.first < o.first
	case r.second != o.second:
		return r.second < o.second
	}
	return bytes.Compare(r.key, o.key) < 0
}

func newLayer() layer { return layer{rows: btree.NewG(16, row.less)} }

// add makes a batch's writes, of which it expects so many.
func (l *layer) add(batch []byte, expected uint32) {
	changes := make([]change, 0, expected)
	for w := range writesOf(batch) {
		if w.kind == pebble.InternalKeyKindRangeDelete {
			l.clear(store.Span{Start: w.key, End: w.value})
			continue
		}
		changes = append(changes, change{w.key, w.value, w.kind != pebble.InternalKeyKindSet})
		l.rows.ReplaceOrInsert(rowOf(&changes[len(changes)-1]))
	}
}

func (l *layer) clear(span store.Span) {
	for c := l.next(span, false, nil); c != nil; c = l.next(span, false, nil) {
		l.rows.Delete(rowOf(c))
	}
	l.cleared = append(l.cleared, span)
}

// get returns a copy of the key's value, if the layer knows whether it has one.
func (l layer) get(key []byte) (value []byte, present, known bool) {
	if l.rows == nil {
		return nil, false, false
	}
	if r, found := l.rows.Get(rowAt(key)); found && !r.deleted {
		return bytes.Clone(r.value), true, true
	} else if found {
		return nil, false, true
	}
	_, known = l.clearedAround(key)
	return nil, false, known
}

func (l layer) clearedAround(key []byte) (store.Span, bool) {
	for _, span := range l.cleared {
		if span.Contains(key) {
			return span, true
		}
	}
	return store.Span{}, false
}

// next returns the span's row that follows one in that direction, or its first if that is nil. A span with no end has every later key.
func (l layer) next(span store.Span, reverse bool, after *change) (found *change) {
	var bound []byte // the search begins there, and leaves it out
	if after != nil {
		bound = after.key
	} else if reverse {
		bound = span.End
	}
	take := func(r row) (more bool) {
		if more = bound != nil && bytes.Equal(r.key, bound); !more {
			found = r.change
		}
		return more
	}
	switch {
	case !reverse && after == nil:
		l.rows.AscendGreaterOrEqual(rowAt(span.Start), take)
	case !reverse:
		l.rows.AscendGreaterOrEqual(rowOf(after), take)
	case bound == nil:
		l.rows.Descend(take)
	default:
		l.rows.DescendLessOrEqual(rowAt(bound), take)
	}
	if found == nil || bytes.Compare(found.key, span.Start) < 0 || span.End != nil && bytes.Compare(found.key, span.End) >= 0 {
		return nil
	}
	return found
}

// touches reports whether the layer may hide anything in the span.
func (l layer) touches(span store.Span) bool {
	return l.rows != nil && (len(l.cleared) > 0 || l.next(span, false, nil) != nil)
}

// frozen returns a copy that later writes don't change. It costs little, but counts as a write.
func (l layer) frozen() layer { return layer{l.rows.Clone(), slices.Clip(l.cleared)} }

// writeTo adds the layer's writes to a batch.
func (l layer) writeTo(b *pebble.Batch) (err error) {
	for _, span := range l.cleared {
		err = errors.Join(err, b.DeleteRange(span.Start, span.End, nil))
	}
	l.rows.Ascend(func(r row) bool {
		if r.deleted {
			err = errors.Join(err, b.Delete(r.key, nil))
		} else {
			err = errors.Join(err, b.Set(r.key, r.value, nil))
		}
		return true
	})
	return err
}

// Package memory is a store.Engine for tests and simulations. It is deterministic,
// it can be copied in constant time, and a crash loses exactly what the caller chooses.
package memory

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/google/btree"

	"heatsink/internal/node/store"
)

// An Engine is a disk in memory.
type Engine struct {
	mu       sync.Mutex
	live     tree      // what readers see
	durable  tree      // what the first synced batches left
	synced   int       // how many batches are durable
	unsynced [][]write // the batches since, oldest first
}

// New returns an empty disk.
func New() *Engine { return &Engine{live: newTree(), durable: newTree()} }

// Committed returns how many batches have been committed, for SyncTo.
func (e *Engine) Committed() int {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.synced + len(e.unsynced)
}

// Unsynced returns how many batches a crash could lose.
func (e *Engine) Unsynced() int {
	e.mu.Lock()
	defer e.mu.Unlock()
	return len(e.unsynced)
}

// Sync implements store.Engine.
func (e *Engine) Sync() { e.SyncTo(e.Committed()) }

// SyncTo ends a sync that began when Committed returned n.
func (e *Engine) SyncTo(n int) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for ; e.synced < n; e.synced++ {
		e.durable.apply(e.unsynced[0]...)
		e.unsynced = e.unsynced[1:]
	}
}

// Crash returns the disk as a power cut would leave it now, if the first keep of the
// unsynced batches happened to survive. The receiver is not changed.
func (e *Engine) Crash(keep int) *Engine {
	e.mu.Lock()
	defer e.mu.Unlock()
	left := e.durable.clone()
	for _, writes := range e.unsynced[:min(keep, len(e.unsynced))] {
		left.apply(writes...)
	}
	return &Engine{live: left, durable: left.clone()}
}

// Clone returns a copy of all that has been committed: a backup, later to be an old disk.
func (e *Engine) Clone() *Engine {
	now := e.frozen()
	return &Engine{live: now, durable: now.clone()}
}

func (e *Engine) frozen() tree {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.live.clone()
}

// Get implements store.Reader.
func (e *Engine) Get(key []byte) ([]byte, bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	p, ok := e.live.Get(pair{key: key})
	return bytes.Clone(p.value), ok
}

// Scan implements store.Reader.
func (e *Engine) Scan(span store.Span, reverse bool, visit func(key, value []byte) bool) {
	e.frozen().scan(span, reverse, visit)
}

// NewBatch implements store.Engine.
func (e *Engine) NewBatch() store.Batch { return &batch{engine: e} }

// View implements store.Engine.
func (e *Engine) View(spans []store.Span) store.View { return view{e.frozen(), spans} }

// Stage implements store.Engine.
func (e *Engine) Stage(spans []store.Span) store.Staged {
	s := &staged{batch: batch{engine: e}, spans: spans}
	for _, span := range spans {
		s.batch.DeleteSpan(span)
	}
	return s
}

// Reclaim implements store.Engine. What is deleted takes no room here.
func (e *Engine) Reclaim([]store.Span) {}

// A write sets key, or deletes it, or deletes all from key up to end.
type write struct {
	pair
	delete bool
	end    []byte
}

// A batch reads through its writes to the engine as it is at that moment, as Pebble's does.
type batch struct {
	engine *Engine // nil once committed
	writes []write
}

func (b *batch) Set(key, value []byte) {
	b.writes = append(b.writes, write{pair: pair{bytes.Clone(key), append([]byte{}, value...)}})
}

func (b *batch) Delete(key []byte) {
	b.writes = append(b.writes, write{pair: pair{key: bytes.Clone(key)}, delete: true})
}

func (b *batch) DeleteSpan(span store.Span) {
	b.writes = append(b.writes, write{pair: pair{key: bytes.Clone(span.Start)}, delete: true, end: bytes.Clone(span.End)})
}

func (b *batch) DeleteLongSpan(span store.Span) { b.DeleteSpan(span) }

func (b *batch) Get(key []byte) ([]byte, bool) {
	for _, w := range slices.Backward(b.writes) {
		if w.end == nil && bytes.Equal(w.key, key) || (store.Span{Start: w.key, End: w.end}).Contains(key) {
			return bytes.Clone(w.value), !w.delete
		}
	}
	return b.engine.Get(key)
}

func (b *batch) Scan(span store.Span, reverse bool, visit func(key, value []byte) bool) {
	t := b.engine.frozen()
	t.apply(b.writes...)
	t.scan(span, reverse, visit)
}

func (b *batch) Commit() {
	e := b.engine
	b.engine = nil
	e.mu.Lock()
	defer e.mu.Unlock()
	if len(b.writes) > 0 {
		e.live.apply(b.writes...)
		e.unsynced = append(e.unsynced, b.writes)
	}
}

type view struct {
	tree  tree
	spans []store.Span
}

func (v view) Get(key []byte) ([]byte, bool) {
	p, ok := v.tree.Get(pair{key: key})
	return bytes.Clone(p.value), ok
}

func (v view) Scan(span store.Span, reverse bool, visit func(key, value []byte) bool) {
	v.tree.scan(span, reverse, visit)
}

func (v view) Each(visit func(key, value []byte) bool) {
	more := true
	for i := 0; more && i < len(v.spans); i++ {
		v.tree.scan(v.spans[i], false, func(key, value []byte) bool {
			more = visit(key, value)
			return more
		})
	}
}

func (view) Close() {}

type staged struct {
	batch batch
	spans []store.Span
	last  []byte
}

func (s *staged) Add(key, value []byte) error {
	if bytes.Compare(key, s.last) <= 0 || !slices.ContainsFunc(s.spans, func(s store.Span) bool { return s.Contains(key) }) {
		return fmt.Errorf("key %x is out of order or outside the staged spans", key)
	}
	s.last = bytes.Clone(key)
	s.batch.Set(key, value)
	return nil
}

func (s *staged) Finish() error { return nil }

func (s *staged) Install(also func(store.Writer)) {
	also(&s.batch)
	s.batch.Commit()
}

func (s *staged) Discard() {}

type pair struct{ key, value []byte }

// A tree is copied on write, so a clone costs nothing until one side changes.
type tree struct{ *btree.BTreeG[pair] }

func newTree() tree {
	const degree = 6 // small nodes, since every clone makes the next write copy a path of them
	return tree{btree.NewG(degree, func(a, b pair) bool { return bytes.Compare(a.key, b.key) < 0 })}
}

func (t tree) clone() tree { return tree{t.Clone()} }

func (t tree) apply(writes ...write) {
	for _, w := range writes {
		switch {
		case !w.delete:
			t.ReplaceOrInsert(w.pair)
		case w.end == nil:
			t.Delete(w.pair)
		default:
			t.clone().AscendRange(w.pair, pair{key: w.end}, func(p pair) bool {
				t.Delete(p)
				return true
			})
		}
	}
}

// scan spoils the slices after each visit, so that a caller who keeps one fails here and not only on Pebble.
func (t tree) scan(span store.Span, reverse bool, visit func(key, value []byte) bool) {
	var lent []byte
	each := func(p pair) bool {
		if !span.Contains(p.key) {
			return reverse && bytes.Equal(p.key, span.End)
		}
		lent = append(append(lent[:0], p.key...), p.value...)
		defer clear(lent)
		return visit(lent[:len(p.key):len(p.key)], slices.Clip(lent[len(p.key):]))
	}
	if reverse {
		t.DescendLessOrEqual(pair{key: span.End}, each)
	} else {
		t.AscendGreaterOrEqual(pair{key: span.Start}, each)
	}
}

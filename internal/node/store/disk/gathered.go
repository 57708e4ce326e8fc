package disk

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"heatsink/internal/node/store"
	"heatsink/internal/sys/wait"
)

// Gathered writes go to the tree once they have waited so long, or take so many bytes. At production's rates a drain takes about a millisecond, and at the peak ten.
// The longer they gather, the fewer versions of a busy item are inserted, flushed and compacted.
const (
	gatherFor   = 250 * time.Millisecond
	gatherBytes = 4 << 20
)

// gathered holds the writes that the ring has, and that the tree has yet to be given.
//
// Much of what a node writes is written again at once: the replicas' records, the stamp, the links and the busy items. And a memtable takes a
// thousand sorted keys far faster than a few scattered ones at a time. So writes gather in a [layer], which another goroutine drains into the
// tree as one batch, with the link of its last record. The tree is still a prefix of the ring, so recovery needn't know.
//
// Readers look through the layers, and never wait for a drain. See journal/gathered-writes.md.
type gathered struct {
	engine *Engine
	wake   chan struct{}

	// The locks come in this order, after the history's.
	draining sync.Mutex   // for commits to the tree
	handover sync.RWMutex // shared by a reader from when it takes the tree's state until it has the layers, so that nothing passes between
	mu       sync.Mutex

	young, old gathering // the old one is being drained
}

// A gathering is the writes of some consecutive records.
type gathering struct {
	layer
	bytes      int // of their batches
	link       uint64
	checkpoint checkpoint
}

// limit is lower for a small memtable. Pebble would flush that at once if a batch took half of it.
func (g *gathered) limit() int {
	const inMemTable = 8
	return min(gatherBytes, int(g.engine.room.memTable/inMemTable))
}

// add takes the writes of the record that has just been appended. The history must be locked.
func (g *gathered) add(b *pebble.Batch, link uint64, at checkpoint) {
	if b.Len() > g.limit()/4 { // it would gain nothing for being copied
		g.bypass(func() { g.link(b, link, at) })
		return
	}
	writes := bytes.Clone(b.Repr())
	g.mu.Lock()
	y := &g.young
	before := y.bytes
	if y.rows == nil {
		y.layer = newLayer()
	}
	y.add(writes, b.Count())
	y.bytes, y.link, y.checkpoint = before+len(writes), link, at
	g.mu.Unlock()
	switch after := before + len(writes); {
	case after > 2*g.limit(): // the tree is behind, so writers must wait for it
		g.drain()
	case before == 0, before <= g.limit() && after > g.limit():
		wait.Wake(g.wake)
	}
}

func (g *gathered) link(b *pebble.Batch, link uint64, at checkpoint) {
	value := at.encode()
	g.engine.check(g.engine.history.chain.commit(b, link, value[:]))
}

// bypass makes a commit straight to the tree, after all that has been gathered. The history must be locked.
func (g *gathered) bypass(commit func()) {
	g.draining.Lock()
	defer g.draining.Unlock()
	g.drainLocked()
	commit()
	g.retire()
}

// drain gives the tree every batch that was committed before the call. Later ones don't wait for it.
func (g *gathered) drain() {
	g.draining.Lock()
	defer g.draining.Unlock()
	g.drainLocked()
}

func (g *gathered) drainLocked() {
	g.mu.Lock()
	old := g.young
	g.young, g.old = gathering{}, old
	if old.rows != nil {
		old.layer = old.frozen() // readers clone the other meanwhile
	}
	g.mu.Unlock()
	if old.rows == nil {
		return
	}
	e := g.engine
	b := e.db.NewBatchWithSize(old.bytes + linkBytes)
	e.check(old.writeTo(b))
	e.room.flushed(uint64(max(0, old.bytes-b.Len()))) // what was overwritten will take no room
	g.link(b, old.link, old.checkpoint)
	e.check(b.Close())
	g.retire()
}

// retire follows each commit to the tree. A reader that has the tree from before it must get the layers from before it too.
func (g *gathered) retire() {
	g.handover.Lock()
	defer g.handover.Unlock()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.old = gathering{}
}

func (g *gathered) forget() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.young = gathering{}
}

// run drains until ctx ends. What is left then is replayed at the next start.
func (g *gathered) run(ctx context.Context) {
	var due <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-g.wake:
			if !g.isFull() {
				due = time.After(gatherFor)
				continue
			}
		case <-due:
		}
		due = nil
		g.drain()
	}
}

func (g *gathered) isFull() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.young.bytes > g.limit()
}

// get is a layer's. If the key isn't known, the tree has its latest value.
func (g *gathered) get(key []byte) (value []byte, present, known bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if value, present, known = g.young.get(key); known {
		return value, present, true
	}
	return g.old.get(key)
}

// over calls freezeTree, and appends the layers that then lie over a span of the tree.
func (g *gathered) over(layers []layer, span store.Span, freezeTree func()) []layer {
	g.handover.RLock()
	defer g.handover.RUnlock()
	freezeTree()
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, l := range [...]layer{g.young.layer, g.old.layer} {
		if l.touches(span) {
			layers = append(layers, l.frozen())
		}
	}
	return layers
}

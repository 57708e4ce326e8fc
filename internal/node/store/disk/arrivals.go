package disk

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"heatsink/internal/node/store"
)

var errGaveWay = errors.New("the disk's room is needed for a snapshot that began earlier")

// Arrivals are the stagings that are still being written, oldest first.
//
// Snapshots share one pace. If they didn't fit together, all would be partly written when the disk filled, and all would
// begin again. So one begins only if it fits beside the rest. Sizes are estimates, so the rest also give way to the oldest.
type Arrivals struct {
	engine *Engine

	mu   sync.Mutex
	list []*staged
}

// Stage is the engine's for about so many bytes, unless they wouldn't fit beside those that others await.
// One that is alone always may begin, since its items may compress.
func (a *Arrivals) Stage(spans []store.Span, bytes int64) (_ store.Staged, fits bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	e := a.engine
	room := e.Free() - e.room.reserve
	for _, other := range a.list {
		room -= max(0, other.awaited.Load())
	}
	if len(a.list) > 0 && bytes > max(room, maxStagedBatch) {
		return nil, false
	}
	id := fmt.Sprintf("%016x", rand.Uint64())
	s := &staged{engine: e, id: id, spans: spans, unfiled: slices.Clone(spans), tables: stagedTables{engine: e, id: id}}
	s.awaited.Store(bytes)
	a.list = append(a.list, s)
	return s, true
}

// leave may be called again.
func (a *Arrivals) leave(s *staged) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.list = slices.DeleteFunc(a.list, func(other *staged) bool { return other == s })
}

// mustGiveWay is true a little before the disk is full, since a full disk stops the oldest too.
func (a *Arrivals) mustGiveWay(s *staged) bool {
	if r := a.engine.room; s.inReserve || !s.tables.open() || r.free.Load() >= r.reserve+r.reserve/4 {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.Index(a.list, s) > 0
}

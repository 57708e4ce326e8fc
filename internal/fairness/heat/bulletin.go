package heat

import (
	"sync"
	"sync/atomic"
	"time"

	"heatsink/internal/rpc/wire"
)

// bulletinSize bounds the hints kept. A router that falls further behind misses
// some, and has them a second later, when they are repeated.
const bulletinSize = 4096

// A Bulletin holds the hints that a node has lately issued. Each is written once,
// however many routers there are; each router's stream keeps its own place.
// It is safe for concurrent use, and the zero Bulletin is empty.
type Bulletin struct {
	Bans BanBoard

	count atomic.Uint64 // hints ever posted

	mu   sync.Mutex
	ring []posted
}

type posted struct {
	at   time.Duration
	hint *wire.HeatHint
}

// Post adds a hint.
func (b *Bulletin) Post(now time.Duration, hint *wire.HeatHint) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.ring) < bulletinSize {
		b.ring = append(b.ring, posted{now, hint})
	} else {
		b.ring[b.count.Load()%bulletinSize] = posted{now, hint}
	}
	b.count.Add(1)
}

// Since returns the fresh hints after the cursor, which starts at zero, and advances it.
// With none, it costs one atomic load.
func (b *Bulletin) Since(now time.Duration, cursor *uint64) []*wire.HeatHint {
	if *cursor == b.count.Load() {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	count := b.count.Load()
	var hints []*wire.HeatHint
	for i := max(*cursor, count-uint64(len(b.ring))); i < count; i++ {
		if p := b.ring[i%bulletinSize]; now-p.at <= hintRepeat {
			hints = append(hints, p.hint)
		}
	}
	*cursor = count
	return hints
}

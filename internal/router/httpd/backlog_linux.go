package httpd

import (
	"math/bits"
	"sync"
	"sync/atomic"

	"heatsink/internal/fairness/queue"
)

// Work is counted in bytes of a request's body.
const (
	// smallWork takes about as long as writing a response. A request of up to this size is handled as it is read.
	smallWork = 2 << 10
	// workPerRound, under 100 µs, is how long a loop works on the backlog before it looks for new requests.
	workPerRound = 4 * smallWork
)

// A backlog is what the loops do with the time that small, ordinary requests leave: write refusals, and
// handle larger requests, each size in a flow of its own. It holds a connection at most once.
//
// Reading is quicker than either, so in a flood it is here that the flooding connections
// wait, and not in the kernel's list, where the first to come would be served first.
type backlog struct {
	mu      sync.Mutex
	waiting queue.Queue[*conn]
	len     atomic.Int32
}

// trade adds connections, and returns in their place a round's work.
func (b *backlog) trade(conns []*conn) []*conn {
	if len(conns) == 0 && b.len.Load() == 0 {
		return conns
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, c := range conns {
		r := queue.Request{Cost: smallWork}
		if size := len(c.x.Body); !c.answered() {
			r = queue.Request{Flow: queue.Flow{ID: uint64(bits.Len(uint(size)))}, Cost: int64(size)}
		}
		b.waiting.Push(r, c)
	}
	conns = conns[:0]
	for enough := max(0, b.waiting.Cost()-workPerRound); b.waiting.Cost() > enough; {
		c, _ := b.waiting.Pop()
		conns = append(conns, c)
	}
	b.len.Store(int32(b.waiting.Len()))
	return conns
}

// answered reports whether a connection in the backlog has only its response to be written.
func (c *conn) answered() bool { return c.phase.Load() == serving }

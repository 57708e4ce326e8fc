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

// add is for a loop.
func (b *backlog) add(c *conn) {
	r := queue.Request{Cost: smallWork}
	if size := len(c.x.Body); !c.answered() {
		r = queue.Request{Flow: queue.Flow{ID: uint64(bits.Len(uint(size)))}, Cost: int64(size)}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.waiting.Push(r, c)
	b.len.Add(1)
}

// take appends a round's work.
func (b *backlog) take(conns []*conn) []*conn {
	b.mu.Lock()
	defer b.mu.Unlock()
	for enough := max(0, b.waiting.Cost()-workPerRound); b.waiting.Cost() > enough; {
		c, _ := b.waiting.Pop()
		conns = append(conns, c)
	}
	b.len.Store(int32(b.waiting.Len()))
	return conns
}

// Len implements evloop.Backlog.
func (b *backlog) Len() int { return int(b.len.Load()) }

// Work implements evloop.Backlog.
func (b *backlog) Work() {
	var room [workPerRound / smallWork]*conn
	for _, c := range b.take(room[:0]) {
		if c.answered() || c.handle() {
			c.reply()
		}
	}
}

// answered reports whether a connection in the backlog has only its response to be written.
func (c *conn) answered() bool { return c.phase.Load() == serving }

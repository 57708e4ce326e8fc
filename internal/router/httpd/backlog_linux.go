package httpd

import (
	"math/bits"

	"heatsink/internal/fairness/queue"
)

// Work is counted in bytes of a request's body.
const (
	// smallWork takes about as long as reading a socket and writing to it.
	smallWork = 2 << 10
	// workPerRound, about 100 µs, is how long a loop works on its backlog before it looks for new requests.
	workPerRound = 8 * smallWork
)

// A backlog is what a loop does with the time that small, ordinary requests leave: write refusals, and
// handle larger requests, each size in a flow of its own. It holds a connection at most once.
//
// Reading is quicker than either, so in a flood it is here that the flooding connections
// wait, and not in the kernel's list, where the first to come would be served first.
type backlog struct{ queue.Queue[*conn] }

var refusals = queue.Request{Cost: smallWork}

// arrive takes a connection whose request has just been read, and reports whether that has been sent on.
func (b *backlog) arrive(c *conn) (sent bool) {
	size := len(c.x.Body)
	if size <= smallWork {
		return b.handle(c)
	}
	b.Push(queue.Request{Flow: queue.Flow{ID: uint64(bits.Len(uint(size)))}, Cost: int64(size)}, c)
	return false
}

func (b *backlog) handle(c *conn) (sent bool) {
	if !c.handle() {
		return true
	}
	b.Push(refusals, c)
	return false
}

// work does a round's worth, and reports whether any request was sent on.
func (b *backlog) work() (sent bool) {
	for enough := max(0, b.Cost()-workPerRound); b.Cost() > enough; {
		if c, _ := b.Pop(); c.phase.Load() == serving {
			c.reply()
		} else {
			sent = b.handle(c) || sent
		}
	}
	return sent
}

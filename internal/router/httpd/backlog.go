package httpd

import (
	"math/bits"
	"sync"
	"sync/atomic"

	"heatsink/internal/fairness/queue"
	"heatsink/internal/sys/evloop"
)

// Work is counted in bytes of a request's body.
const (
	// smallWork takes about as long as writing a response. A request of up to this size is handled as it is read.
	smallWork = 2 << 10
	// workPerRound, under 100 µs, is how long a loop works on the backlog before it looks for new requests.
	workPerRound = 4 * smallWork
)

// A backlog is what the loops do with the time that small, ordinary requests leave. It holds a connection at most once.
//
// To put a connection here takes next to no time, so in a flood it is here that the flooding connections
// wait, and not in the kernel's list, where other clients and the nodes' replies would wait behind them.
type backlog struct {
	mu      sync.Mutex
	waiting queue.Queue[evloop.Stage]
	len     atomic.Int32
}

// Each size of larger request has a flow too. A refusal's client loses least by waiting, and an unread request may yet be a bystander's.
var unread, refusals = queue.Flow{}, queue.Flow{Hot: true}

func (b *backlog) readLater(c *conn) { b.add(unread, smallWork, toRead{c}) }

func (b *backlog) replyLater(c *conn) { b.add(refusals, smallWork, toReply{c}) }

func (b *backlog) handleLater(c *conn) {
	size := len(c.x.Body)
	b.add(queue.Flow{ID: uint64(bits.Len(uint(size)))}, size, toHandleLarge{c})
}

// add is for a loop.
func (b *backlog) add(flow queue.Flow, work int, chore evloop.Stage) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.waiting.Push(queue.Request{Flow: flow, Cost: int64(work)}, chore)
	b.count()
}

// take appends a round's work.
func (b *backlog) take(chores []evloop.Stage) []evloop.Stage {
	b.mu.Lock()
	defer b.mu.Unlock()
	for enough := max(0, b.waiting.Cost()-workPerRound); b.waiting.Cost() > enough; {
		c, _ := b.waiting.Pop()
		chores = append(chores, c)
	}
	b.count()
	return chores
}

func (b *backlog) count() {
	patient := b.waiting.Queued(refusals)
	b.len.Store(int32(b.waiting.Len() - patient + evloop.Patient(patient)))
}

// Len implements evloop.Backlog.
func (b *backlog) Len() int { return int(b.len.Load()) }

// Work implements evloop.Backlog.
func (b *backlog) Work() {
	var room [workPerRound / smallWork]evloop.Stage
	evloop.Finish(b.take(room[:0]))
}

// Package outbox decides what goes into a stream's next batch. Package link gives it a lock, goroutines and a socket.
package outbox

import (
	"slices"

	"heatsink/internal/fairness/queue"
)

const (
	// LargeBytes is the size above which an item is set aside, to be sent in pieces.
	LargeBytes = 32<<10 - 4
	// FullBatch is so many items that the cost of their packet no longer counts.
	FullBatch = 64
)

// Limits bound a Queue. A single item may pass either limit on bytes.
type Limits struct {
	Count      int
	Bytes      int
	BatchBytes int // of one Take; this is the most that an item of another flow waits behind
	// Ordered keeps a flow's small items from passing its large ones.
	Ordered bool
}

// The limits of each kind of stream. A batch is small so that a cold item never waits long behind hot ones.
var (
	// Requests allow for a node that stalls until it is suspected, at full speed.
	Requests = Limits{Count: 16 << 10, Bytes: 64 << 20, BatchBytes: 256 << 10}
	// Replies can be reached only by a router that has stopped reading, and it loses its stream.
	Replies = Limits{Count: 1 << 16, Bytes: 128 << 20, BatchBytes: 256 << 10}
	// Messages are those between nodes. Raft bounds what each group has in flight, but not the sum.
	// Past these limits messages are dropped and the groups repair themselves.
	Messages = Limits{Count: 1 << 16, Bytes: 64 << 20, BatchBytes: 256 << 10, Ordered: true}
	// Pings need little room, since only the newest is ever sent.
	Pings = Limits{Count: 16, Bytes: 16, BatchBytes: 16}
)

// A Queue holds what waits for one stream. Flows take turns by bytes, and order is kept only within a flow.
//
// A large item would hold up all that came after it. So Take sets it aside for a second sender,
// whose pieces go out between the batches of the first.
//
// Every item comes out exactly once: from Take or TakeLarge, after which it may have been sent,
// or from Put or Drain, in which case it certainly was not.
type Queue[T any] struct {
	limits  Limits
	items   queue.Queue[entry[T]]
	large   queue.Queue[entry[T]] // and, if order is kept, whatever follows them in their flows
	sending []entry[T]            // taken from large
}

type entry[T any] struct {
	queue.Request
	item T
}

func appendItems[T any](items []T, entries []entry[T]) []T {
	for _, e := range entries {
		items = append(items, e.item)
	}
	return items
}

// New returns an empty queue. Its memory grows only with use.
func New[T any](limits Limits) *Queue[T] {
	q := &Queue[T]{limits: limits}
	q.items.MaxLen, q.items.MaxCost = limits.Count, int64(limits.Bytes)
	return q
}

// Put queues an item of about size bytes. It returns what has had to give way if the queue is full, which may be the item itself.
func (q *Queue[T]) Put(flow queue.Flow, item T, size int) (dropped []T) {
	e := entry[T]{queue.Request{Flow: flow, Cost: int64(size)}, item}
	if (q.large.Len() >= q.limits.Count || q.large.Cost() >= int64(q.limits.Bytes)) && q.goesAside(e) {
		return []T{item}
	}
	return appendItems(nil, q.items.Push(e.Request, e))
}

// Take appends one batch to batch. That may be empty, even if there were items: they were set aside.
func (q *Queue[T]) Take(batch []T) []T {
	for room := int64(q.limits.BatchBytes); room > 0 && q.items.Len() > 0; {
		if e, _ := q.items.Pop(); q.goesAside(e) {
			q.large.Push(e.Request, e)
		} else {
			batch = append(batch, e.item)
			room -= max(e.Cost, 1)
		}
	}
	return batch
}

func (q *Queue[T]) goesAside(e entry[T]) bool {
	return e.Cost > LargeBytes || q.limits.Ordered &&
		(q.large.Queued(e.Flow) > 0 || slices.ContainsFunc(q.sending, func(s entry[T]) bool { return s.Flow == e.Flow }))
}

// Len counts the items that Take has yet to see.
func (q *Queue[T]) Len() int { return q.items.Len() }

// Bytes returns the size of the items that have yet to be taken, large or not.
func (q *Queue[T]) Bytes() int64 { return q.items.Cost() + q.large.Cost() }

// Full reports whether there is a whole batch, so that nothing is gained by waiting for more.
func (q *Queue[T]) Full() bool {
	return q.items.Len() >= FullBatch || q.items.Cost() >= int64(q.limits.BatchBytes)
}

// HasLarge reports whether TakeLarge would return anything.
func (q *Queue[T]) HasLarge() bool { return q.large.Len() > 0 }

// TakeLarge returns a batch of what has been set aside. Call SentLarge once it has been sent.
func (q *Queue[T]) TakeLarge() []T {
	for queued := q.large.Cost(); q.large.Len() > 0 && queued-q.large.Cost() < LargeBytes; {
		e, _ := q.large.Pop()
		q.sending = append(q.sending, e)
	}
	return appendItems(nil, q.sending)
}

// SentLarge lets the flows of the last TakeLarge go on.
func (q *Queue[T]) SentLarge() { q.sending = nil }

// Drain removes and returns the items that were never taken.
func (q *Queue[T]) Drain() []T { return appendItems(nil, append(q.large.Drain(), q.items.Drain()...)) }

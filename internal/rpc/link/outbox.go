package link

import (
	"sync"
	"time"

	"heatsink/internal/fairness/queue"
)

const (
	// MaxGap is the longest that a sender lingers, whatever it is asked.
	MaxGap = 8 * time.Millisecond
	// fullBatch is so many items that the cost of their packet no longer counts.
	fullBatch = 64
)

// Limits bound an outbox. A single item may pass either limit on bytes.
type Limits struct {
	Count      int
	Bytes      int
	BatchBytes int // of one Take; this is the most that an item of another flow waits behind
}

// An Outbox gathers items from many goroutines for one sender. A batch is whatever was
// queued while the last was being sent, so batches grow with load and cost nothing in calm.
// That isn't enough where the load is spread over many streams: see [Outbox.Linger].
//
// Flows take turns by bytes, and order is kept only within a flow. Every item comes out exactly once: from
// Take, after which it may have been sent, or from Put or Close, in which case it certainly was not.
type Outbox[T any] struct {
	batchBytes int64

	mu        sync.Mutex
	ready     sync.Cond
	items     queue.Queue[T]
	woken     bool
	closed    bool
	lingering bool
}

// NewOutbox returns an empty outbox. Its memory grows only with use.
func NewOutbox[T any](limits Limits) *Outbox[T] {
	o := &Outbox[T]{batchBytes: int64(limits.BatchBytes)}
	o.items.MaxLen, o.items.MaxCost = limits.Count, int64(limits.Bytes)
	o.ready.L = &o.mu
	return o
}

// Put queues an item of about size bytes, and never blocks. It returns what has had to give
// way if the outbox is full, which may be the item itself, as it is if the outbox is closed.
func (o *Outbox[T]) Put(flow queue.Flow, item T, size int) (dropped []T) {
	o.mu.Lock()
	if o.closed {
		o.mu.Unlock()
		return []T{item}
	}
	dropped = o.items.Push(queue.Request{Flow: flow, Cost: int64(size)}, item)
	awaited := !o.lingering || o.full()
	o.mu.Unlock()
	if awaited {
		o.ready.Signal()
	}
	return dropped
}

// Wake makes the current or next Take return even with nothing queued,
// for a sender that has something else to say, such as a ping.
func (o *Outbox[T]) Wake() {
	o.mu.Lock()
	o.woken = true
	o.mu.Unlock()
	o.ready.Signal()
}

// Take waits for items or a Wake, and appends one batch to batch.
// It reports false once the outbox is closed.
func (o *Outbox[T]) Take(batch []T) ([]T, bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for !o.closed && !o.woken && o.items.Len() == 0 {
		o.ready.Wait()
	}
	o.woken = false
	for queued := o.items.Cost(); queued-o.items.Cost() < o.batchBytes; {
		item, ok := o.items.Pop()
		if !ok {
			break
		}
		batch = append(batch, item)
	}
	return batch, !o.closed
}

// Linger lets the next batch gather, for a sender that has just sent one to or from a congested
// node. It returns after the gap, or sooner if there is a full batch or a Wake.
func (o *Outbox[T]) Linger(gap time.Duration) {
	if gap <= 0 {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.lingering = true
	alarm := time.AfterFunc(min(gap, MaxGap), func() {
		o.mu.Lock()
		o.lingering = false
		o.mu.Unlock()
		o.ready.Signal()
	})
	for o.lingering && !o.closed && !o.woken && !o.full() {
		o.ready.Wait()
	}
	alarm.Stop()
	o.lingering = false
}

// Close ends the outbox and returns the items that were never taken.
func (o *Outbox[T]) Close() (unsent []T) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.closed = true
	o.ready.Broadcast()
	return o.items.Drain()
}

func (o *Outbox[T]) full() bool { return o.items.Len() >= fullBatch || o.items.Cost() >= o.batchBytes }

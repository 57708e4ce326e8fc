package link

import (
	"sync"
	"time"
)

const (
	// MaxGap is the longest that a sender lingers, whatever it is asked.
	MaxGap = 8 * time.Millisecond
	// fullBatch is so many items that the cost of their packet no longer counts.
	fullBatch = 64
)

// A Lane is one of an outbox's two queues. Order is kept only within a lane.
type Lane uint8

const (
	Cold Lane = iota // always sent first
	Hot
)

// Limits bound an outbox. Each lane has Count and Bytes to itself, so that a flood in
// one never fills the other. A single item may pass either limit on bytes.
type Limits struct {
	Count      int
	Bytes      int
	BatchBytes int // of one Take; this is the most that a cold item waits behind
}

// An Outbox gathers items from many goroutines for one sender. A batch is whatever was
// queued while the last was being sent, so batches grow with load and cost nothing in calm.
// That isn't enough where the load is spread over many streams: see [Outbox.Linger].
//
// Every item that Put accepts comes out exactly once: from Take, after which it may
// have been sent, or from Close, in which case it certainly was not.
type Outbox[T any] struct {
	limits Limits

	mu        sync.Mutex
	ready     sync.Cond
	lanes     [2]lane[T]
	woken     bool
	closed    bool
	lingering bool
}

// NewOutbox returns an empty outbox. Its memory grows only with use.
func NewOutbox[T any](limits Limits) *Outbox[T] {
	o := &Outbox[T]{limits: limits}
	o.ready.L = &o.mu
	return o
}

// Put queues an item of about size bytes. It never blocks, and reports false if
// the lane is full or the outbox closed.
func (o *Outbox[T]) Put(in Lane, item T, size int) bool {
	o.mu.Lock()
	l := &o.lanes[in]
	ok := !o.closed && (l.len() == 0 || l.len() < o.limits.Count && l.bytes+size <= o.limits.Bytes)
	if ok {
		l.push(item, size)
	}
	awaited := ok && (!o.lingering || o.full())
	o.mu.Unlock()
	if awaited {
		o.ready.Signal()
	}
	return ok
}

// Wake makes the current or next Take return even with nothing queued,
// for a sender that has something else to say, such as a ping.
func (o *Outbox[T]) Wake() {
	o.mu.Lock()
	o.woken = true
	o.mu.Unlock()
	o.ready.Signal()
}

// Take waits for items or a Wake, and appends one batch to batch, cold items first.
// It reports false once the outbox is closed.
func (o *Outbox[T]) Take(batch []T) ([]T, bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for !o.closed && !o.woken && o.len() == 0 {
		o.ready.Wait()
	}
	o.woken = false
	room := o.limits.BatchBytes
	for i := range o.lanes {
		for l := &o.lanes[i]; l.len() > 0 && room > 0; {
			item, size := l.pop()
			batch, room = append(batch, item), room-size
		}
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
	for i := range o.lanes {
		for l := &o.lanes[i]; l.len() > 0; {
			item, _ := l.pop()
			unsent = append(unsent, item)
		}
	}
	o.ready.Broadcast()
	return unsent
}

func (o *Outbox[T]) len() int { return o.lanes[Cold].len() + o.lanes[Hot].len() }

func (o *Outbox[T]) full() bool {
	return o.len() >= fullBatch || o.lanes[Cold].bytes+o.lanes[Hot].bytes >= o.limits.BatchBytes
}

// A lane is a queue that reuses its slice: queued[head:] is what waits.
type lane[T any] struct {
	queued []sized[T]
	head   int
	bytes  int
}

type sized[T any] struct {
	item T
	size int
}

func (l *lane[T]) len() int { return len(l.queued) - l.head }

func (l *lane[T]) push(item T, size int) {
	if l.head > l.len() {
		n := copy(l.queued, l.queued[l.head:])
		clear(l.queued[l.head:])
		l.queued, l.head = l.queued[:n], 0
	}
	l.queued = append(l.queued, sized[T]{item, size})
	l.bytes += size
}

func (l *lane[T]) pop() (item T, size int) {
	first := l.queued[l.head]
	l.queued[l.head] = sized[T]{}
	l.head++
	l.bytes -= first.size
	return first.item, first.size
}

package node

import (
	"context"
	"sync"
	"time"

	"heatsink/internal/fairness/queue"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

const (
	// The inbox holds about a tenth of a second of a shard's work. A longer
	// queue would only turn a refusal into a timeout.
	maxQueued     = 8192
	maxQueuedCost = 64 * time.Millisecond
	// A request is expected to take requestCost, and a nanosecond for each byte.
	requestCost = 2 * time.Microsecond

	// A turn ends with a flush, so this bounds how long a request that has been taken waits behind others.
	turnTime = time.Millisecond

	// turnPeerBytes of messages are written at once, so that a disk that they fill is noticed before the rest are taken.
	turnPeerBytes = 2 * mib

	// maxPeerBytes bounds the messages from other nodes. Beyond it their streams wait.
	maxPeerBytes = 64 * mib
)

// An inbox is all that waits for one worker. Events go first and keep their order.
// Requests follow, and each table gets an equal share of the worker's time.
type inbox struct {
	wake chan struct{}

	mu        sync.Mutex
	events    []event
	peerBytes int
	drained   chan struct{} // if not nil, closed when events are next taken
	requests  queue.Queue[queued]
	swept     time.Duration
}

func newInbox() *inbox {
	return &inbox{wake: make(chan struct{}, 1), requests: queue.Queue[queued]{MaxLen: maxQueued, MaxCost: int64(maxQueuedCost)}}
}

// An event is a message from a peer, or else a function to call. Functions aren't counted:
// whoever posts one waits for it, or has only so many to post, such as one for each sync.
type event struct {
	from    *wire.Identity
	message *wire.PeerMessage
	size    int
	call    func(now time.Duration)
}

type queued struct {
	from    *routerStream
	request *wire.Request
	arrived time.Duration
}

func (q queued) flow() queue.Flow { return queue.Flow{ID: q.request.Table, Hot: q.request.Heat > 0} }

func (q queued) cost() time.Duration { return requestCost + time.Duration(len(q.request.Body)) }

// stale reports whether the request has waited too long: for a hot key, or for its router to be there for the answer.
func (q queued) stale(now time.Duration) bool {
	return q.flow().Hot && now-q.arrived > queue.HotPatience || now-q.arrived > time.Duration(q.request.TimeoutMs)*time.Millisecond/2
}

func (in *inbox) post(call func(now time.Duration)) {
	in.mu.Lock()
	in.events = append(in.events, event{call: call})
	in.mu.Unlock()
	wait.Wake(in.wake)
}

// deliver queues a peer's message, waiting for room if need be. The caller signals wake.
func (in *inbox) deliver(ctx context.Context, from *wire.Identity, m *wire.PeerMessage) error {
	size := m.SizeVT()
	in.mu.Lock()
	for in.peerBytes >= maxPeerBytes {
		if in.drained == nil {
			in.drained = make(chan struct{})
		}
		drained := in.drained
		in.mu.Unlock()
		wait.Wake(in.wake)
		select {
		case <-drained:
		case <-ctx.Done():
			return ctx.Err()
		}
		in.mu.Lock()
	}
	in.events = append(in.events, event{from: from, message: m, size: size})
	in.peerBytes += size
	in.mu.Unlock()
	return nil
}

// offer queues a request, and returns those for which there is then no room. The caller signals wake.
func (in *inbox) offer(q queued) (evicted []queued) {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.requests.Push(queue.Request{Flow: q.flow(), Cost: int64(q.cost())}, q)
}

// takeEvents returns the events that wait. It reuses those that it last returned.
func (in *inbox) takeEvents(last []event) (events []event) {
	clear(last)
	in.mu.Lock()
	defer in.mu.Unlock()
	events, in.events, in.peerBytes = in.events, last[:0], 0
	if in.drained != nil {
		close(in.drained)
		in.drained = nil
	}
	return events
}

// turn serves requests for up to turnTime, charges each table for what it really took, and reports whether any are left.
// Only then are the stale ones refused, so a node that was merely held up refuses nothing that it can serve at once.
func (in *inbox) turn(clock func() time.Duration, serve func(q queued, now time.Duration), refuse func(queued)) (behind bool) {
	// The time is read afresh for each: after a pause, an old reading would spend expired tokens.
	began := clock()
	now := began
	in.mu.Lock()
	for now-began < turnTime {
		q, ok := in.requests.Pop()
		if !ok {
			break
		}
		in.mu.Unlock()
		taken := now
		serve(q, taken)
		in.mu.Lock()
		now = clock()
		in.requests.Charge(q.flow(), int64(now-taken-q.cost()))
	}
	behind = in.requests.Len() > 0
	var stale []queued
	if behind && now-in.swept > queue.HotPatience/3 {
		in.swept, stale = now, in.requests.Sweep(func(q queued) bool { return q.stale(now) })
	}
	in.mu.Unlock()
	for _, q := range stale {
		refuse(q)
	}
	return behind
}

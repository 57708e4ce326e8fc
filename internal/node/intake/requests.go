// Package intake decides in which order a node takes up its work, and what it tells routers of its pace.
// It has no goroutines, sockets or clock, so that the simulation can run it too. Package node has those.
package intake

import (
	"sync"
	"time"

	"heatsink/internal/fairness/queue"
	"heatsink/internal/node/shard"
	"heatsink/internal/rpc/wire"
)

const (
	// MaxQueued requests are about a tenth of a second of a shard's work. A longer
	// queue would only turn a refusal into a timeout.
	MaxQueued     = 8192
	maxQueuedCost = 64 * time.Millisecond
	// A request is expected to take requestCost, and a nanosecond for each byte.
	requestCost = 2 * time.Microsecond

	// A turn ends with a flush, so this bounds how long a request that has been taken waits behind others.
	turnTime = time.Millisecond
)

// A Request is one that no shard has seen yet.
type Request struct {
	*wire.Request
	From    shard.Client
	Arrived time.Duration
}

// Flow takes the router's word for whether the key is hot.
func (q Request) Flow() queue.Flow { return queue.Flow{ID: q.Table, Hot: q.PaysFirst()} }

// Refuse answers that the node is busy.
func (q Request) Refuse() {
	q.From.Reply(&wire.Reply{Id: q.Id, Status: wire.Reply_REFUSED, Refusal: wire.Refusal_BUSY}, q.Flow())
}

func (q Request) cost() time.Duration { return requestCost + time.Duration(len(q.Body)) }

// stale reports whether the request has waited too long: for a hot key, or for its router to be there for the answer.
func (q Request) stale(now time.Duration) bool {
	return q.Flow().Hot && now-q.Arrived > queue.HotPatience || now-q.Arrived > time.Duration(q.TimeoutMs)*time.Millisecond/2
}

// Requests are those that wait for one shard. Each table gets an equal share of its time.
// Offer may be called from any goroutine.
type Requests struct {
	mu    sync.Mutex
	queue queue.Queue[Request]
	swept time.Duration
}

// NewRequests returns an empty queue.
func NewRequests() *Requests {
	return &Requests{queue: queue.Queue[Request]{MaxLen: MaxQueued, MaxCost: int64(maxQueuedCost)}}
}

// Offer queues a request, and returns those for which there is then no room.
func (in *Requests) Offer(q Request) (evicted []Request) {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.queue.Push(queue.Request{Flow: q.Flow(), Cost: int64(q.cost())}, q)
}

// Turn serves requests for up to turnTime, charges each table for what it really took, and reports whether any are left.
// Only then are the stale ones refused, so a node that was merely held up refuses nothing that it can serve at once.
//
// If the turn's events took longer, requests get as long as those did. A turn takes all its events, so on a node that
// is short of CPU they would otherwise grow until its followers' work had crowded out its leaders', which nobody else can do.
func (in *Requests) Turn(clock func() time.Duration, eventsTook time.Duration, serve func(q Request, now time.Duration), refuse func(Request)) (behind bool) {
	// The time is read afresh for each: after a pause, an old reading would spend expired tokens.
	began := clock()
	now := began
	in.mu.Lock()
	for now-began < max(turnTime, eventsTook) {
		q, ok := in.queue.Pop()
		if !ok {
			break
		}
		in.mu.Unlock()
		taken := now
		if q.Kind == wire.Request_WRITE && now-q.Arrived >= time.Duration(q.TimeoutMs)*time.Millisecond { // the shard counts from when it is served
			q.TimeoutMs = min(q.TimeoutMs, wire.TimedOut)
		}
		q.QueuedMs += uint32(max(now-q.Arrived, 0).Milliseconds())
		serve(q, taken)
		in.mu.Lock()
		now = clock()
		in.queue.Charge(q.Flow(), int64(now-taken-q.cost()))
	}
	behind = in.queue.Len() > 0
	var stale []Request
	if behind && now-in.swept > queue.HotPatience/3 {
		in.swept, stale = now, in.queue.Sweep(func(q Request) bool { return q.stale(now) })
	}
	in.mu.Unlock()
	for _, q := range stale {
		refuse(q)
	}
	return behind
}

package dynamo

import (
	"math/bits"
	"sync"
	"time"

	"heatsink/internal/fairness/queue"
	"heatsink/internal/router/httpd"
	"heatsink/internal/rpc/wire"
)

// Work is counted in bytes of JSON, each of which takes from 1 to 10 ns.
const (
	// quickBytes is the most work that is done at once, wherever the call happens to be.
	quickBytes = httpd.BufferBytes
	// hugeBytes is more than nearly any request for one item.
	hugeBytes = 1 << 20
	// laneBacklog is what may wait for a lane. Its bodies can't be evicted, so that of both lanes is half of limits.Bodies.
	laneBacklog = 128 << 20
	// laneWait is how long a request waits for a lane before it is refused. It may
	// wait twice, and must still have time to be served.
	laneWait = time.Second
)

// lanes keep costly requests from taking every core. Hashing and decoding 16 MiB takes
// tens of milliseconds, and Go's scheduler would make each small request wait its turn
// behind all of those. So costly work is done on at most half the cores, and huge work on one.
//
// A call holds a lane only while it computes, never while it waits for its client or the cluster.
type lanes struct{ large, huge lane }

func newLanes(cores int) *lanes {
	l := &lanes{large: lane{free: max(1, cores/2)}, huge: lane{free: 1}}
	l.large.waiting.MaxCost, l.huge.waiting.MaxCost = laneBacklog, laneBacklog
	return l
}

// A lane is a semaphore that serves its waiters fairly.
type lane struct {
	mu      sync.Mutex
	free    int
	waiting queue.Queue[chan bool] // each is told once whether it got in
}

func (l *lane) enter(r queue.Request, giveUp time.Time) bool {
	l.mu.Lock()
	if l.free > 0 {
		l.free--
		l.mu.Unlock()
		return true
	}
	admitted := make(chan bool, 1)
	for _, evicted := range l.waiting.Push(r, admitted) {
		evicted <- false
	}
	l.mu.Unlock()
	defer time.AfterFunc(time.Until(giveUp), func() { l.withdraw(admitted) }).Stop()
	return <-admitted
}

func (l *lane) withdraw(admitted chan bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.waiting.Sweep(func(waiter chan bool) bool {
		if waiter == admitted {
			waiter <- false
		}
		return waiter == admitted
	})
}

func (l *lane) leave() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if next, ok := l.waiting.Pop(); ok {
		next <- true
	} else {
		l.free++
	}
}

// bySize is the flow of work whose table isn't known yet, nor even its caller.
func bySize(bytes int) queue.Flow { return queue.Flow{ID: uint64(bits.Len(uint(bytes)))} }

func (t *table) flow() queue.Flow { return queue.Flow{ID: t.id} }

// enterLane waits until the call may do so much work.
func (c *call) enterLane(flow queue.Flow, bytes int) error {
	return c.enterLaneWithin(laneWait, flow, bytes)
}

func (c *call) enterLaneWithin(wait time.Duration, flow queue.Flow, bytes int) error {
	needed := []*lane{&c.server.lanes.huge, &c.server.lanes.large}
	if bytes <= hugeBytes {
		needed = needed[1:]
	}
	switch {
	case bytes <= quickBytes || len(c.lanes) >= len(needed):
		return nil
	case !c.mayWait:
		return errMustWait
	}
	c.leaveLane()
	giveUp := time.Now().Add(min(wait, time.Until(c.deadline())))
	for _, l := range needed {
		if !l.enter(queue.Request{Flow: flow, Cost: int64(bytes)}, giveUp) {
			c.leaveLane()
			return &refusal{reason: wire.Refusal_BUSY}
		}
		c.lanes = append(c.lanes, l)
	}
	return nil
}

func (c *call) leaveLane() {
	for _, l := range c.lanes {
		l.leave()
	}
	c.lanes = nil
}

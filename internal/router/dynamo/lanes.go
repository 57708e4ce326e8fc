package dynamo

import (
	"time"

	"heatsink/internal/rpc/wire"
)

const (
	// hugeBody is more than nearly any request for one item.
	hugeBody = 1 << 20
	// laneWait is how long a request waits for a lane before it is refused. It may
	// wait twice, and must still have time to be served.
	laneWait = time.Second
)

// lanes keep large requests from taking every core. Hashing and decoding 16 MiB takes
// tens of milliseconds, and Go's scheduler would make each small request wait its turn
// behind all of those. So small bodies are worked on at once, larger ones on at most
// half the cores, and huge ones one at a time.
//
// A call holds a lane only while it computes, never while it waits for its client or the cluster.
type lanes struct{ large, huge lane }

// A lane is a semaphore that serves its waiters in order. Their number is bounded by largeBodyBudget.
type lane chan struct{}

func newLanes(cores int) lanes { return lanes{make(lane, max(1, cores/2)), make(lane, 1)} }

// enterLane waits until the call may work on its body.
func (c *call) enterLane() error {
	if len(c.body) <= smallBody || len(c.lanes) > 0 {
		return nil
	}
	needed := []lane{c.server.lanes.large}
	if len(c.body) > hugeBody {
		needed = []lane{c.server.lanes.huge, c.server.lanes.large}
	}
	timeout := time.After(laneWait)
	for _, l := range needed {
		select {
		case l <- struct{}{}:
			c.lanes = append(c.lanes, l)
		case <-timeout:
			c.leaveLane()
			return refusal{reason: wire.Refusal_BUSY}
		}
	}
	return nil
}

func (c *call) leaveLane() {
	for _, l := range c.lanes {
		<-l
	}
	c.lanes = nil
}

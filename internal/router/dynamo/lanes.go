package dynamo

import (
	"math/bits"
	"time"

	"heatsink/internal/fairness/queue"
	"heatsink/internal/router/httpd"
	"heatsink/internal/router/lane"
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
type lanes struct{ large, huge *lane.Lane }

func newLanes(cores int) *lanes {
	return &lanes{large: lane.New(max(1, cores/2), laneBacklog), huge: lane.New(1, laneBacklog)}
}

// unverifiedFlow is that of a body whose signature has yet to be checked. Anybody can name any key, so it is
// charged to the last one that signed a request on its connection. Strangers share one flow for each key that they name and each size,
// which is never that of the key's trusted connections.
func unverifiedFlow(x *httpd.Exchange) queue.Flow {
	sender, trusted := x.Sender()
	if trusted {
		return queue.Flow{ID: sender}
	}
	return queue.Flow{ID: sender + uint64(bits.Len(uint(len(x.Body))))}
}

func (t *table) flow() queue.Flow { return queue.Flow{ID: t.id} }

// writtenFlow is that of the responses to a table's writes. A read that gets no turn
// is only refused, but a write is left unknown, so they mustn't wait behind its reads.
func (t *table) writtenFlow() queue.Flow { return queue.Flow{ID: ^t.id} }

// enterLane waits until the call may do so much work.
func (c *call) enterLane(flow queue.Flow, bytes int) error {
	return c.enterLaneWithin(laneWait, flow, bytes)
}

func (c *call) enterLaneWithin(wait time.Duration, flow queue.Flow, bytes int) error {
	needed := []*lane.Lane{c.server.lanes.huge, c.server.lanes.large}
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
		if !l.Enter(queue.Request{Flow: flow, Cost: int64(bytes)}, giveUp) {
			c.leaveLane()
			return &refusal{reason: wire.Refusal_BUSY}
		}
		c.lanes = append(c.lanes, l)
	}
	return nil
}

func (c *call) leaveLane() {
	for _, l := range c.lanes {
		l.Leave()
	}
	c.lanes = nil
}

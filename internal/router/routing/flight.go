package routing

import (
	"time"

	"heatsink/internal/fairness/queue"
	"heatsink/internal/rpc/wire"
)

// maxStalled is how many of a hot key's writes a router leaves with a leader that has stopped finishing them.
const maxStalled = 16

// flights bound the connections that each of a table's hot keys can hold.
//
// A write that has been sent is waited for, since giving it up would leave it unknown. So the bound is applied before sending.
// It holds only while the key's writes are stalled: as long as they finish, their number follows from the limits that admit them.
type flights map[uint64]*flight

// A flight is the writes of one hot key that have been sent and not yet answered.
type flight struct {
	writes   int
	locked   bool          // they wait for a transaction. Their leader hasn't stalled, and admits no more than it would have served
	progress time.Duration // when the first was sent, or the latest answered. If they are combined, when the next entry is due
}

// full reports whether the call is a hot key's write that must not be sent.
func (f flights) full(now time.Duration, c *call) bool {
	if !c.hot() || !c.outcome.write || c.flight != nil || len(c.req.Step.GetLocked()) > 0 { // a transaction is asked about before it takes locks
		return false
	}
	key := f[c.req.Hash]
	return key != nil && (!key.locked || c.step) && key.writes >= maxStalled && now-key.progress > queue.HotPatience
}

// enter takes a call that is being sent.
func (f flights) enter(now time.Duration, c *call) {
	if !c.hot() || !c.outcome.write || c.flight != nil {
		return
	}
	if c.flight = f[c.req.Hash]; c.flight == nil {
		c.flight = &flight{progress: now}
		f[c.req.Hash] = c.flight
	}
	c.flight.writes++
}

// leave takes a call that is being answered.
func (f flights) leave(now time.Duration, c *call, reply *wire.Reply) {
	if c.flight == nil {
		return
	}
	if reply.Status == wire.Reply_DONE {
		c.flight.progress, c.flight.locked = now+time.Duration(reply.GatherNs), false
	}
	if c.flight.writes--; c.flight.writes == 0 {
		delete(f, c.req.Hash)
	}
}

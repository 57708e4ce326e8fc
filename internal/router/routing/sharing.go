package routing

import (
	"sync/atomic"
	"time"

	"heatsink/internal/fairness/share"
	"heatsink/internal/rpc/wire"
)

// A group's read must end by its earliest member's deadline. So a read with less
// than leastToShare left goes by itself, and doesn't cut short the others' wait for a leader.
const leastToShare = 2 * time.Second

// Answers of over staggerBytes are given out over so many of the router's gaps, which is a little less than one of the leader's.
// All at once they would take every core for milliseconds, and other keys' requests would wait.
const staggerBytes, staggerGaps = 4 << 10, 3

// A group is the calls that one read will answer. Each holds its part of the router's capacity until then.
type group = share.Group[*call]

// gather takes a call if it is a read whose leader has asked for that, and reports whether it did.
func (r *Router) gather(c *call) bool {
	if c.table.sharing.Empty() || !share.Sharable(c.req) || c.deadline-r.now < leastToShare {
		return false
	}
	g, first, at := c.table.sharing.Join(r.now, c.req, c)
	switch {
	case g == nil:
		return false
	case r.now >= at: // a timer can be a millisecond late, so whoever comes first after the time sets off
		r.readFor(c.table, g)
	case first:
		r.at(at, func() { r.readFor(c.table, g) })
	}
	return true
}

// readFor starts a group's read. However often that is tried, it is for those who had joined before the first try.
func (r *Router) readFor(t *Table, g *group) {
	req := t.sharing.Begin(r.now, g)
	if req == nil {
		return
	}
	r.stats.Shared += uint64(req.Readers - 1)
	read := &call{table: t, req: req, began: r.now, group: g}
	for c := range g.Members() {
		if read.deadline == 0 || c.deadline < read.deadline {
			read.deadline = c.deadline
		}
	}
	r.route(read)
}

// spread gives a group's members the reply to its read.
func (r *Router) spread(g *group, reply *wire.Reply) {
	for c, granted := range g.Grants(reply) {
		switch {
		case granted > 0 && len(reply.Body) > staggerBytes && reply.GatherNs > 0:
			r.at(min(r.now+time.Duration(r.random.Int64N(staggerGaps*reply.GatherNs)), c.deadline), func() { r.answer(c, reply) })
		case granted > 0 || reply.Status != wire.Reply_DONE:
			r.answer(c, reply)
		case reply.GatherNs != 0:
			r.answer(c, hotKey)
		default: // the leader no longer shares
			c.began = r.now
			r.route(c)
		}
	}
}

// adviceLife outlasts the gaps between the refusals that one router gets from a leader while it sheds for it.
const adviceLife = 3 * time.Second

// advice remembers until when a table's shed reads, and its shed writes, are to be told what its leaders tell those that they refuse: that a tag would help.
type advice struct{ reads, writes atomic.Int64 }

var hotKeyWithAdvice = &wire.Reply{Status: hotKey.Status, Refusal: hotKey.Refusal, RetryAfterMs: hotKey.RetryAfterMs, TagWouldHelp: true}

func (a *advice) until(write bool) *atomic.Int64 {
	if write {
		return &a.writes
	}
	return &a.reads
}

func (a *advice) hear(now time.Duration, write bool, reply *wire.Reply) {
	if reply.TagWouldHelp {
		a.until(write).Store(int64(now + adviceLife))
	}
}

// ShedReply is the refusal of a request that its key's leader would refuse anyway.
func (t *Table) ShedReply(now time.Duration, write bool) *wire.Reply {
	if int64(now) < t.advice.until(write).Load() {
		return hotKeyWithAdvice
	}
	return hotKey
}

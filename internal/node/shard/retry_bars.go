package shard

import (
	"bytes"
	"time"

	"heatsink/internal/rpc/wire"
)

// No budget pays for a bar. One that is refused makes its batch unknown, so their rate is limited only where they
// would use up the disks' reserves, or where their call has paid for no item at all.
const (
	maxBars         = 2048 // under way at one leader
	maxRationedBars = 256  // in a second
)

// bars counts a leader's probes that ask for a bar.
type bars struct {
	underWay int
	rationed ration
	spare    ration // see wire.Request.IsSpareRecord
}

// A ration counts what has been asked for since the start of its second.
type ration struct {
	asked int
	since time.Duration
}

// bar queues a probe among its item's writes. It may use the disks' reserves, so that a batch of deletes gets its answer.
func (l *leadership) bar(c *call) {
	c.leaveBars() // it may have been routed anew
	r, b := l.g.replica.AsLeader(), &l.bars
	if c.req.IsSpareRecord() {
		ceiling := int(l.g.replica.State().Settings.Ceiling)
		if !r.HasRoom(wire.Fullness_FULL) || b.underWay >= maxBars/2 || !l.writes.awaitsRecord(c) && !b.spare.take(l.s.now, ceiling) { // a twin logs nothing as a rule
			l.s.reply(c, &wire.Reply{Status: wire.Reply_REFUSED, Refusal: wire.Refusal_BUSY, RetryAfterMs: uint32(busyRetry.Milliseconds())}, 0) // uncounted, since a claim's transaction goes on
			return
		}
	}
	fits := r.HasRoom(wire.Fullness_FULL) && !c.req.BarUnpaid || r.HasRoom(wire.Fullness_SPENT) && b.rationed.take(l.s.now, maxRationedBars)
	if b.underWay == maxBars || !fits {
		l.s.refuse(c, wire.Refusal_BUSY, busyRetry)
		return
	}
	b.underWay++
	c.among = b
	l.writes.add(c)
}

// twinIsNext reports whether a claim that has been proposed may be answered now (routing/token.go). If its entry is voided, the twin takes its place.
func (q *itemQueue) twinIsNext(claim *wire.Request) bool {
	if !claim.HasTwin || !claim.IsSpareRecord() || len(q.waiting) == 0 {
		return false
	}
	next := q.waiting[0].req
	return next.IsSpareRecord() && !next.HasTwin && next.Digest == claim.Digest && bytes.Equal(next.RequestId, claim.RequestId)
}

func (r *ration) take(now time.Duration, perSecond int) bool {
	if now >= r.since+time.Second {
		*r = ration{since: now}
	}
	r.asked++
	return r.asked <= perSecond
}

func (c *call) leaveBars() {
	if c.among != nil {
		c.among.underWay--
		c.among = nil
	}
}

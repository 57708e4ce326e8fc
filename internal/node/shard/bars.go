package shard

import (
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
	rationed int // taken since then
	since    time.Duration
}

// bar queues a probe among its item's writes. It may use the disks' reserves, so that a batch of deletes gets its answer.
func (l *leadership) bar(c *call) {
	c.leaveBars() // it may have been routed anew
	r, b := l.g.replica.AsLeader(), &l.bars
	fits := r.HasRoom(wire.Fullness_FULL) && !c.req.BarUnpaid || r.HasRoom(wire.Fullness_SPENT) && b.takeRation(l.s.now)
	if b.underWay == maxBars || !fits {
		l.s.refuse(c, wire.Refusal_BUSY, busyRetry)
		return
	}
	b.underWay++
	c.among = b
	l.writes.add(c)
}

func (b *bars) takeRation(now time.Duration) bool {
	if now >= b.since+time.Second {
		b.rationed, b.since = 0, now
	}
	b.rationed++
	return b.rationed <= maxRationedBars
}

func (c *call) leaveBars() {
	if c.among != nil {
		c.among.underWay--
		c.among = nil
	}
}

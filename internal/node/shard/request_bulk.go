package shard

import (
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/fairness/queue"
	"heatsink/internal/rpc/wire"
)

const (
	// A write is bulky from this many units. Smaller ones cost about the same, so the bounds on their number do.
	bulkyUnits = 16
	// maxBulk is a few tens of milliseconds of applying.
	maxBulk = 8 << 10
	// bulkPatience leaves a write that has waited time enough to be answered.
	bulkPatience = time.Second
)

// bulk bounds the large writes that a shard has in its logs. What is logged must be applied by every replica, however long
// ago its client gave up, and an entry of a hundred bytes can rewrite an item of 400 KB. Budgets don't bound that work,
// since together they may be many times what the node can do. So the rest waits here, where it can still be refused.
// Admission bounds how many do.
type bulk struct {
	units, limit uint32
	waiting      queue.Queue[bulkWaiter]
}

type bulkWaiter struct {
	call  *call
	units uint32
	since time.Duration
}

// LimitWriting lowers the bound to so many bytes, and counts smaller writes as bulky in proportion.
// What is logged can't be called back, so it must also fit on the disks.
func (s *Shard) LimitWriting(bytes int64) {
	s.server.bulk.limit = uint32(min(max(bytes/item.WriteUnitBytes, 1), maxBulk))
}

// admitBulk reports whether the write may be proposed. If not, it is kept for releaseBulk, or has been refused: a hot
// key's large writes share the node's disk with its background work, and like that they give way to ordinary requests.
func (s *server) admitBulk(c *call, st *wire.PartitionState) bool {
	// An update may have paid for one unit, and read a large item only to find that it owes more.
	// That guess may make it wait, but not get it refused: a hot key's ticket has the price of its own items.
	units := max(c.ticket.Units, item.WriteUnits(int(st.Bytes/max(st.Items, 1))))
	switch b := &s.bulk; {
	case units < bulkyUnits*b.limit/maxBulk:
	case c.bulk == 0 && c.ticket.Hot && c.ticket.Units >= bulkyUnits && !s.host.cfg.Background.AdmitWrite(s.now, int(c.ticket.Units)*item.WriteUnitBytes):
		s.refuse(c, wire.Refusal_HOT_KEY, busyRetry)
		return false
	case c.bulk > 0 || b.units < b.limit && b.waiting.Len() == 0:
		b.count(c, units)
	default:
		b.waiting.Push(c.wait(s.now, units), bulkWaiter{c, units, s.now})
		return false
	}
	return true
}

func (b *bulk) count(c *call, units uint32) { b.units, c.bulk = b.units-c.bulk+units, units }

// releaseBulk refuses the writes that have waited too long, and sends on those for which there is room.
func (s *server) releaseBulk() {
	b := &s.bulk
	for _, w := range b.waiting.Sweep(func(w bulkWaiter) bool { return w.call.expired(s.now) || s.now-w.since > bulkPatience }) {
		s.turnAway(w.call)
	}
	for b.units < b.limit && b.waiting.Len() > 0 {
		w, _ := b.waiting.Pop()
		b.count(w.call, w.units)
		s.route(w.call)
	}
}

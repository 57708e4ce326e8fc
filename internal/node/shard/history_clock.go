package shard

import (
	"slices"
	"time"

	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/wire"
)

const (
	// A timestamp must fit the 16 digits of a sequence number, and have room to count on.
	latestDateUs, latestTimestampUs = 9e15, 9.9e15
	// tickGap bounds what readers can make a partition log. A record that waits for a tick must still be read within a tenth of a second.
	tickGap = 25 * time.Millisecond
	// maxAwaitingTick bounds the reads that wait for one.
	maxAwaitingTick = 256
)

// stepTimestamp returns what a step's router is to pass on to the next.
func stepTimestamp(s *server, req *wire.Request, o partition.Outcome) uint64 {
	if g := s.tables.holder(req.Table, req.Hash); g != nil && req.Step.Is(wire.Step_PREPARE) {
		return g.replica.State().TimestampUs
	}
	return o.CommitUs
}

// A ticker raises a leader's clock for the readers of a shard, whose other partitions have later records.
type ticker struct {
	l       *leadership
	waiting []*call
	toUs    uint64 // the most that they ask for
	logged  bool   // a tick has yet to apply
	next    time.Duration
}

func (t *ticker) await(c *call, toUs uint64) {
	if len(t.waiting) >= maxAwaitingTick {
		t.l.s.turnAway(c)
		return
	}
	t.waiting, t.toUs = append(t.waiting, c), max(t.toUs, toUs)
	t.l.s.runQueue.add(t.l.g)
}

// review logs a tick if one is wanted and due. It returns when it must be called again, or zero.
func (t *ticker) review() time.Duration {
	l := t.l
	switch {
	case len(t.waiting) == 0:
		return 0
	case t.toUs <= l.g.replica.State().TimestampUs: // as a rule a tick has done that, but writes do too
		l.reroute(t.take())
		return 0
	case l.s.now < t.next:
		return t.next
	}
	t.next = l.s.now + tickGap
	t.waiting = slices.DeleteFunc(t.waiting, func(c *call) bool {
		if c.expired(l.s.now) {
			l.s.turnAway(c)
		}
		return c.told
	})
	switch {
	case t.logged:
	case !l.open():
		l.reroute(t.take())
	case l.g.replica.AsLeader().HasRoom(wire.Fullness_EXHAUSTED):
		t.logged = l.command(&wire.Command{Kind: &wire.Command_Tick{Tick: t.toUs}}, t.ticked)
	default:
		l.s.turnAway(t.take()...)
	}
	return t.next
}

func (t *ticker) ticked(took bool) {
	if t.logged = false; took {
		t.l.reroute(t.take())
	}
}

func (t *ticker) take() []*call {
	calls := t.waiting
	t.waiting, t.toUs = nil, 0
	return calls
}

package shard

import (
	"slices"
	"time"

	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

const (
	// The date that has surely passed stands still while every machine is off. Clocks that are further ahead of it than this are taken for wild,
	// and a date then leads it by only so much.
	longestOutage, wildLead = 180 * 24 * time.Hour, 24 * time.Hour
	// The other members' clocks seem slow by however long their reports took. So a leader's own counts if it is at most this far ahead of
	// the group's. Otherwise a restore could hold a write that was sent after its second, though every clock is right.
	lateReport = 2 * time.Second
	// A timestamp must fit the 16 digits of a sequence number, and have room to count on.
	latestDateUs, latestTimestampUs = 9e15, 9.9e15
	// tickGap bounds what readers can make a partition log. A record that waits for a tick must still be read within a tenth of a second.
	tickGap = 25 * time.Millisecond
	// maxAwaitingTick bounds the reads that wait for one.
	maxAwaitingTick = 256
)

// date gives a date to those of a leader's commands that need one (partition.NeedsDate).
func date(g *group, commands ...*wire.Command) {
	var dateUs uint64
	for _, cmd := range commands {
		if partition.NeedsDate(g.replica.State(), cmd) && g.s.host.Level().Allows(level.History) {
			if dateUs == 0 {
				dateUs = g.misdatings.leap.hold(g, dateOf(g.s.host, g.applied()))
			}
			cmd.LeastUs = dateUs
		}
	}
}

// dateOf returns the group's best guess, in microseconds. Timestamps never fall, so a wild one would stay.
// One is therefore held near a date that has surely passed, if that is known.
func dateOf(h *host, desc *wire.Descriptor) uint64 {
	ms, passed := h.wallClock(desc), h.passedDate(desc)
	if own := h.cfg.Env.WallClock(h.cfg.Self.Address); ms < own && own <= ms+lateReport.Milliseconds() {
		ms = own
	}
	if passed != 0 && ms > passed+longestOutage.Milliseconds() {
		ms = passed + wildLead.Milliseconds()
	}
	return uint64(max(1, min(max(ms, passed), latestDateUs/1000)*1000))
}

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

package shard

import (
	"time"

	"heatsink/internal/fairness/heat"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/invariant"
)

func (s *server) answer(c *call, r result) {
	used := r.outcome.Units
	if r.outcome.Replayed {
		used = 0
	}
	if c.req.Step.Is(wire.Step_PREPARE) {
		notePayer(s, c, used)
	}
	s.stats.Served++
	reply := &wire.Reply{Status: wire.Reply_DONE, Body: r.outcome.Body, Partition: r.partition, Units: r.outcome.Units, GatherNs: int64(c.crowdGap), Stamp: c.stamp, ShortOfTokens: c.shortOfTokens}
	if c.req.Step != nil {
		reply.TimestampUs = stepTimestamp(s, c.req, r.outcome)
	}
	if c.req.Readers > 1 {
		reply.Readers = c.ticket.Readers
	}
	s.reply(c, reply, used)
}

// turnAway refuses calls that have waited too long, or have no room to wait.
func (s *server) turnAway(calls ...*call) {
	for _, c := range calls {
		if c.patience != 0 {
			s.refuse(c, wire.Refusal_HOT_KEY, heat.RetryAfter)
		} else {
			s.refuse(c, wire.Refusal_BUSY, busyRetry)
		}
	}
}

func (s *server) refuse(c *call, cause wire.Refusal, retryAfter time.Duration) {
	if c.told {
		s.release(c, 0)
	} else {
		s.reply(c, s.stats.refusal(cause, retryAfter), 0)
	}
}

// refusal counts one, and returns its reply.
func (s *RequestStats) refusal(cause wire.Refusal, retryAfter time.Duration) *wire.Reply {
	s.Refused[cause]++
	return &wire.Reply{Status: wire.Reply_REFUSED, Refusal: cause, RetryAfterMs: uint32(retryAfter.Milliseconds())}
}

// leaveInDoubt ends a write that is in the log, and may yet apply.
func (s *server) leaveInDoubt(c *call) {
	s.stats.Unknown++
	s.reply(c, &wire.Reply{Status: wire.Reply_UNKNOWN}, c.ticket.Units)
}

// reply ends a call, which has cost the budget this many units.
func (s *server) reply(c *call, r *wire.Reply, used uint32) {
	s.release(c, used)
	s.tell(c, r, used)
}

// release gives back all that a call holds.
func (s *server) release(c *call, used uint32) {
	if c.stage == logged {
		c.moveTo(inDoubt)
	} else {
		c.moveTo(ended)
	}
	if c.admitter != nil {
		c.admitter.Finish(s.now, &c.ticket, used)
	}
	s.bulk.count(c, 0)
	c.leaveBars()
	s.stats.InFlight--
}

// tell sends a call's one reply, unless it has had that.
func (s *server) tell(c *call, r *wire.Reply, used uint32) {
	if c.told {
		return
	}
	invariant.Hold(!c.inLog() || r.Status == wire.Reply_UNKNOWN, "a write whose entry may yet apply is neither done nor refused")
	c.told = true
	misaddressed := r.Status == wire.Reply_MISADDRESSED && !r.SendAgain
	lost := misaddressed || r.Status == wire.Reply_UNKNOWN
	if misaddressed {
		s.stats.Misaddressed++
	}
	g := s.tables.holder(c.req.Table, c.req.Hash)
	if g != nil && (lost || g.replica.State().Desc.Generation != c.req.Generation) {
		r.Routes = append(r.Routes, g.route())
	}
	if g != nil && g.table.recorder != nil {
		g.record(c, r, used)
	}
	r.Id, r.Timing, r.OwnNs = c.req.Id, c.watch.stop(s.now), int64(s.ownUntil(c)-c.arrived)
	s.unanswered.remove(c)
	c.client.Reply(r, c.flow())
}

// ownUntil returns until when a call that ends now has waited only for reasons of its own, by which routers don't judge the node.
//
// On a late network, a wait for followers shows that the node has too much to do. On one that is no later than usual it shows
// only that this partition's followers are slow or missing, and routers would make the node's other partitions pay for it.
func (s *server) ownUntil(c *call) time.Duration {
	if c.replicating == 0 || s.host.cfg.Env.ExcessLateness() == 0 {
		return s.now
	}
	return c.replicating
}

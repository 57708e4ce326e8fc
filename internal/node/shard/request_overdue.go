package shard

import (
	"time"

	"heatsink/internal/rpc/wire"
)

// A router that hears nothing of a write by its deadline must call it unknown. Queues and jobs drop what has expired only
// when they come to it, which on a slow disk can be seconds later. So the shard itself refuses, in time, every write that
// has yet to reach the log, wherever it waits. See journal/bugs/writes-unknown-on-a-slow-disk.md.
const (
	// answerTime is the least that is left for the log and the reply, unless the write came with little more. Admission's patience ends no later.
	answerTime = 200 * time.Millisecond
	// overdueGap is the least time between two searches, each of which goes through all of the shard's writes.
	overdueGap = 10 * time.Millisecond
)

// logBy is when a write is refused if it isn't in the log, or zero for never.
// A job that has begun by evaluateBy gets half of the time that is left, and the log the other half.
func (c *call) logBy() time.Duration {
	if c.req.TimeoutMs == 0 {
		return 0
	}
	by := c.deadline - min((c.deadline-c.arrived)/4, answerTime)
	if c.evaluateBy != 0 {
		by = min(by, (c.evaluateBy+c.deadline)/2)
	}
	return by
}

// overdue is the timer for those refusals.
type overdue struct {
	due time.Duration // zero for never
}

// watch takes a write whenever its logBy has been set.
func (o *overdue) watch(c *call) { o.due = earliest(o.due, c.logBy()) }

// refuse answers the writes whose time has come. Each stays where it is, with its ticket, until its queue or job gives it up. So admission still bounds those.
func (o *overdue) refuse(s *server) {
	if len(s.unanswered) == 0 {
		o.due = 0
	}
	if o.due == 0 || s.now < o.due {
		return
	}
	o.due = 0
	late := s.unanswered.pick(func(c *call) bool {
		by := c.logBy()
		if by > s.now {
			o.due = earliest(o.due, max(by, s.now+overdueGap))
		}
		return by != 0 && by <= s.now && !c.inLog()
	})
	for _, c := range late {
		s.tell(c, s.stats.refusal(wire.Refusal_BUSY, busyRetry), 0)
	}
}

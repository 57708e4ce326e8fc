package routing

import (
	"cmp"
	"time"

	"heatsink/internal/fairness/heat"
	"heatsink/internal/fairness/queue"
	"heatsink/internal/fairness/share"
	"heatsink/internal/rpc/wire"
)

// lastTry is the least time that a try is begun with. With less, a write that
// could still be refused would most likely end as unknown.
const lastTry = 100 * time.Millisecond

// lastCongestedTry is the same for a write on a congested link. It outlasts three losses of a packet in a row.
const lastCongestedTry = 1500 * time.Millisecond

// A call is one request on its way, or one that the router makes: a probe, a shared read or an inquiry.
type call struct {
	table     *Table
	req       *wire.Request
	arrived   time.Duration // when the client's request did
	began     time.Duration
	deadline  time.Duration
	weight    int64             // of the router's capacity
	answer    func(*wire.Reply) // nil if the router has made it
	gone      func() bool       // see Router.Send
	step      bool              // it is a transaction's, and its answer is the Coordinator's
	group     *group            // the readers of a shared read
	inquirers []*call           // whose IDs an inquiry asks about
	among     *inquiries        // that count an inquiry as owed
	flight    *flight           // that counts it, if any
	asker     *hold             // of a probe, if any
	outcome   outcome
	queued    queue.Request // its latest place in a window's line
	rank      heat.Rank     // which line that is, and how it ranks there
	asksBy    time.Duration // until when its client has paid for its question to wait; see pools
	inTurn    bool          // see window.grantTurn
	held      time.Duration // how long it had been looking for its leader when it last found one
	unread    time.Duration // how long it may have waited for its router to wake
	sentOn    time.Duration // when a node first answered that it doesn't lead, or zero. See giveUp

	turnedAway Cause // if it is answered as busy

	// Of the latest try:
	to      target
	at      time.Duration // when it joined the stream
	behind  int           // how many other tries were under way as its batch left
	parked  bool          // see Stream.park
	overdue bool          // likewise
	sent    bool          // the bytes may have left
}

func (c *call) hot() bool { return c.req.Heat > 0 }

// impatient reports whether the call is to be refused sooner than wait. A write that may be in a log can't be.
func (c *call) impatient() bool { return c.hot() && !c.outcome.inDoubt() }

// yields reports whether the call gets only what others leave of a window.
func (c *call) yields() bool { return c.rank.Line != wire.Line_ORDINARY }

// waited is for how long faults have held the call up. A wait for the window alone is none of that: its node is told as it begins.
func (c *call) waited() time.Duration {
	if c.held == 0 {
		return c.unread
	}
	return c.unread + c.at - c.began
}

// queuedFor is the rest of a client's request's age. Without it, one burst that a paced link carries in two batches would look like two visits.
func (c *call) queuedFor(now time.Duration) time.Duration {
	if c.answer == nil {
		return 0
	}
	return max(now-c.arrived-c.waited(), 0)
}

func (c *call) probe() bool { return c.answer == nil && c.req.Kind == wire.Request_PROBE }

func (c *call) flow() queue.Flow { return queue.Flow{ID: c.req.Table, Hot: c.req.PaysFirst()} }

// giveUp is when the call stops looking for a leader. A try that has found one may go on until the deadline.
//
// A hot key's call that is sent on by a leader which has handed over starts looking only then, since its wait at that leader was no search.
// That wait counts for no more than its patience, or it could wait for a slow disk twice.
func (c *call) giveUp() time.Duration {
	if c.impatient() {
		return min(max(c.began, c.sentOn)+queue.HotPatience, c.deadline-lastTry)
	}
	return c.deadline - lastTry
}

// lastMoment is when its node is to drop the call. For a write that is a little before it can be called unknown, to allow for the clocks' rates.
func (c *call) lastMoment() time.Duration {
	if c.outcome.write {
		return c.deadline - lastTry/2
	}
	return c.deadline
}

// Send takes a request. Env.Answer follows once, by the deadline, with DONE, REFUSED, NO_TABLE or, for a write, UNKNOWN.
// The caller gives the request away, bytes and all, and must not change the reply. A write must have a request ID.
//
// Gone may be nil. It reports whether the client has hung up by now, and is asked each time that a write is about to leave.
//
// An INQUIRY stands for a write that the caller is about to refuse as a hot key's, and has only its hash, key and request ID.
// The answer is a refusal to pass on, or else DONE: the leader has seen that ID, and the write is to be sent as a Retry.
func (r *Router) Send(now time.Duration, t *Table, req *wire.Request, deadline time.Duration, gone func() bool, answer func(*wire.Reply)) {
	r.now = now
	switch c := newCall(r, t, req, deadline, gone, answer); {
	case !r.capacity.enter(c.weight, req.Heat):
		r.stats.OverCapacity++
		c.turnedAway = routerFull
		r.Setbacks.trace(now, c, busy)
		r.env.Answer(answer, busy)
	case !r.gather(c):
		r.route(c)
	}
	r.settle()
}

func newCall(r *Router, t *Table, req *wire.Request, deadline time.Duration, gone func() bool, answer func(*wire.Reply)) *call {
	now := r.now
	req.Table = t.id
	rank := r.shedder.Stamp(now, req)
	r.shedder.StampBanned(now, req)
	c := &call{table: t, req: req, rank: rank, began: now, unread: r.unread(), deadline: deadline, weight: weigh(req), answer: answer, gone: gone}
	c.arrived = now - c.unread - time.Duration(req.QueuedMs)*time.Millisecond
	c.outcome.write, req.Stale = req.Kind == wire.Request_WRITE && !req.Step.Is(wire.Step_RESERVE), c.unread > longestFailover
	c.outcome.mayRepeat, c.outcome.seen, req.MayRepeat = req.MayRepeat, req.Retry, false
	if req.Kind == wire.Request_INQUIRY {
		c.outcome.withheld = hotKey
	}
	return c
}

// route finds a call its next place.
func (r *Router) route(c *call) {
	c.to = *c.table.routes.at(c.req.Hash)
	switch {
	case c.table.Dropped():
		r.conclude(c, noTable)
	case r.now >= c.giveUp():
		r.conclude(c, c.searchedInVain(r.now, r.holds))
	case c.to.leader == nil || c.to.leader.silent(r.now, c.impatient()):
		r.hold(c)
	case c.outcome.withheld != nil:
		c.to.leader.inquiries.add(r, c.to.leader, c)
	default:
		r.offer(c.to.leader, c)
	}
}

// answered takes a node's reply to a try.
func (r *Router) answered(c *call, reply *wire.Reply) {
	if reply.Status != wire.Reply_MISADDRESSED && c.table.routes.overrule(reply.Routes) {
		reply = overruled
	}
	if timing := reply.Timing; timing != nil { // what the node doesn't account for is put down to the network
		timing.Network = int64(r.now - c.at - timing.Total())
	}
	if reply.SendAgain && r.now < c.deadline-lastTry { // it keeps its place in the window
		c.req = c.req.CloneVT() // a stream may still be marshalling the last
		if c.req.ExpectsLock = c.req.ExpectsLock || reply.Locked; reply.Locked && c.flight != nil {
			c.flight.locked = true
		}
		r.transmit(c.to.leader, c)
		return
	}
	if astray(reply) && !reply.SendAgain {
		c.table.routes.disown(c.req.Hash, c.to)
		c.sentOn = cmp.Or(c.sentOn, min(r.now, c.began+queue.HotPatience))
	}
	if reply.Status == wire.Reply_NO_TABLE {
		c.table.Drop()
	}
	c.table.Learn(reply.Routes)
	r.conclude(c, reply)
}

// conclude takes the end of a try, or of a wait for one. The call is answered, or goes on.
func (r *Router) conclude(c *call, reply *wire.Reply) {
	if c.probe() {
		r.probed(c, reply)
		return
	} else if c.inquirers != nil {
		r.inquired(c, reply)
		return
	}
	answer, pause := c.outcome.after(reply)
	if answer != nil {
		r.finish(c, answer)
		return
	}
	r.stats.Retries++
	c.held = r.now - c.began
	c.req = c.req.CloneVT() // a stream may still be marshalling the last
	if c.req.ExpectsLock = false; c.outcome.inDoubt() {
		c.req.Retry, c.req.Shed = true, 0 // those shed for it are demand only once
		c.questionDoubt(reply)
	}
	if pause == 0 {
		r.route(c)
	} else {
		r.at(min(r.now+pause, c.giveUp()), func() { r.route(c) })
	}
}

func (r *Router) finish(c *call, reply *wire.Reply) {
	if share.Sharable(c.req) && (reply.GatherNs != 0 || !c.table.sharing.Empty()) {
		c.table.sharing.Hear(r.now, c.req, reply)
	}
	c.table.advice.hear(r.now, c.outcome.write, reply)
	switch {
	case c.group != nil:
		r.spread(c.group, reply)
	case c.inquirers != nil:
		r.inquired(c, reply)
	case c.outcome.mayRepeat && reply.Refusal.OverALimit():
		r.checkRefusal(c, reply)
	case reply == unanswered && r.now < c.deadline && !c.table.Dropped():
		// Until then a try may yet be logged, after a retry had been told that nothing was.
		r.at(c.deadline, func() { r.answer(c, c.outcome.instead(unreachable)) })
	default:
		r.answer(c, reply)
	}
}

func (r *Router) answer(c *call, reply *wire.Reply) {
	r.Setbacks.trace(r.now, c, reply)
	r.capacity.leave(c.weight)
	c.table.flights.leave(r.now, c, reply)
	if c.step {
		r.Transactions.ended = append(r.Transactions.ended, endedStep{c.answer, reply})
	} else {
		r.env.Answer(c.answer, reply)
	}
}

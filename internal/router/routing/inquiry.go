package routing

import (
	"cmp"
	"math"
	"slices"
	"time"

	"heatsink/internal/fairness/queue"
	"heatsink/internal/rpc/wire"
)

// An application sees only its SDK's last attempt, and takes "throttled" to mean that nothing was stored. So before a
// write that has a request ID is refused as over a limit, its leader is asked whether it has seen that.
//
// An inquiry carries no item and takes no tokens. Those for one node are gathered, so that a storm costs the
// node one request for each router in each gap, and one lookup for each write. See journal/checking-every-throttle.md.
// Many routers have too few each for that to spare it any packets, so they also keep to its ration (inquiry_ration.go).
const (
	// inquiryGap is the least time between two inquiries to a node. A refusal holds its client's connection while it waits for one to leave.
	inquiryGap = time.Millisecond
	// Each inquiry that a node owes beyond promptInquiries doubles that, up to maxDoublings times.
	// Otherwise a storm on a slow disk would take all the node's job runners, and one on a full link would add to it.
	promptInquiries, maxDoublings = 6, 5
	// maxInquirers keeps an inquiry a small message, and its lookups a short job.
	maxInquirers = 256
	// quickestCheck is the least that a client is spared if its write goes unasked.
	quickestCheck = 3 * time.Millisecond
)

// inquiries are the calls that wait to ask one node about their IDs.
type inquiries struct {
	waiting    []*call
	began, due time.Duration // when the first of them came, and when they leave at the latest
	next       time.Duration // not before
	ration     ration
	owed       int // inquiries that have yet to end
}

// unasked is for a write whose leader was too busy for the question.
var unasked = &wire.Reply{Status: wire.Reply_REFUSED, Refusal: wire.Refusal_BUSY, RetryAfterMs: hotKey.RetryAfterMs}

// checkRefusal holds a refusal back until the leader has said that no earlier attempt took effect.
func (r *Router) checkRefusal(c *call, refusal *wire.Reply) {
	if c.outcome.seen { // and yet it wasn't given the result, which must be still on its way through the log
		r.answer(c, unasked)
		return
	}
	c.outcome.withheld, c.began = refusal, r.now
	r.route(c)
}

// questionDoubt takes the end of a try of a write that is in doubt. If that is a hot key's refusal, the next step is an inquiry.
//
// More tries could be refused until the deadline, and are sure to be once the client's own retry has been throttled. A denial stops
// this call's earlier tries as it does any attempt that was given up, and so makes the refusal true. A step is left to its transaction.
func (c *call) questionDoubt(reply *wire.Reply) {
	if reply.Status == wire.Reply_REFUSED && !astray(reply) && !c.step && (c.hot() || reply.Refusal == wire.Refusal_HOT_KEY) {
		c.outcome.withheld = reply
	}
}

// add has a call's ID go with the node's next inquiry, if the ration allows one.
func (q *inquiries) add(r *Router, n *node, c *call) {
	if len(q.waiting) == 0 {
		if !q.ration.allows(r.now, c) {
			r.stats.Unasked++
			r.pools.refund(c.req.Client, quickestCheck)
			r.answer(c, rationed)
			return
		}
		q.began, q.due = r.now, math.MaxInt64
	}
	q.waiting = append(q.waiting, c)
	soonest := max(q.next, r.now)
	latest := min(q.due, r.now+q.ration.wait(r.now), c.arrived+wire.InquiryWait) // time that it has spent at its leader counts
	c.asksBy = soonest + r.pools.spend(r.now, c.req.Client, latest-soonest)
	switch {
	case c.asksBy <= r.now:
		q.send(r, n)
	case c.asksBy < q.due:
		q.due = c.asksBy
		r.at(q.due, func() {
			if len(q.waiting) > 0 && q.due <= r.now { // or else these have left
				q.send(r, n)
			}
		})
	}
}

// send is for questions that have found no other batch to join. An inquiry ranks as a hot key's, so it never waits long.
// Being so little work for the node, it needs room in the window only if it is the link that is full.
func (q *inquiries) send(r *Router, n *node) {
	q.ration.spend(q.began)
	for _, inquiry := range q.take(r) {
		switch {
		case n.silent(r.now, true):
			r.inquired(inquiry, unsent)
		case n.link.Congested():
			r.offer(n, inquiry)
		default:
			r.transmit(n, inquiry)
		}
	}
}

// ride adds the questions that wait to a batch that is leaving anyway, unless they would need room in the window.
func (q *inquiries) ride(now time.Duration, r *Router, s *Stream, ids []uint64) []uint64 {
	if n := s.node; len(q.waiting) == 0 || now < q.next || n.stream != s || n.silent(now, true) || n.link.Congested() {
		return ids
	}
	r.now, ids = now, slices.Clip(ids)
	for _, inquiry := range q.take(r) {
		s.begin(now, inquiry)
		ids = append(ids, s.lastID)
	}
	r.watch(s.node)
	return ids
}

// take makes the waiting calls into a request for each table.
func (q *inquiries) take(r *Router) (taken []*call) {
	waiting := q.waiting
	q.waiting, q.next = nil, r.now+inquiryGap<<min(max(q.owed-promptInquiries, 0), maxDoublings)
	r.stats.Inquired += uint64(len(waiting))
	for _, c := range waiting {
		r.pools.refund(c.req.Client, max(0, c.asksBy-r.now))
	}
	slices.SortStableFunc(waiting, func(a, b *call) int { return cmp.Compare(a.table.id, b.table.id) })
	for len(waiting) > 0 {
		first, count := waiting[0], 0
		req := &wire.Request{Table: first.table.id, Hash: first.req.Hash, Kind: wire.Request_INQUIRY, Heat: 1}
		inquiry := &call{table: first.table, req: req, to: first.to, among: q, began: r.now, deadline: first.deadline}
		for ; count < min(len(waiting), maxInquirers) && waiting[count].table == first.table; count++ {
			req.Body, inquiry.deadline = wire.AppendInquired(req.Body, waiting[count].req), min(inquiry.deadline, waiting[count].deadline)
			req.Attempts = append(req.Attempts, uint64(wire.AttemptOf(waiting[count].req)))
			req.SdkTries, req.Grounds = append(req.SdkTries, waiting[count].req.SdkTry), append(req.Grounds, waiting[count].grounds())
			req.Leasts = append(req.Leasts, waiting[count].outcome.withheld.Least)
			req.Hurried = req.Hurried || cameLate(waiting[count].outcome.withheld)
		}
		if slices.Max(req.SdkTries) == 0 {
			req.SdkTries = nil
		}
		if slices.Max(req.Leasts) == 0 {
			req.Leasts = nil
		}
		inquiry.inquirers, waiting = waiting[:count], waiting[count:]
		taken = append(taken, inquiry)
	}
	q.owed += len(taken)
	return taken
}

// grounds returns why a call that inquires is to be throttled.
func (c *call) grounds() wire.Refusal {
	return cmp.Or(c.req.InquiredThrottle(0).Grounds, c.outcome.withheld.Refusal)
}

// cameLate reports whether a hot key's write had waited at its leader, as for a new partition's first tokens, before it got this refusal.
// Time on the network doesn't count, or an overloaded node would be asked for more log entries.
func cameLate(refusal *wire.Reply) bool {
	return refusal.Refusal == wire.Refusal_HOT_KEY && time.Duration(refusal.OwnNs) > queue.HotPatience/2
}

// inquired takes the end of an inquiry. It is never tried again as a whole, since its calls may by then have different leaders.
func (r *Router) inquired(inquiry *call, reply *wire.Reply) {
	inquiry.among.owed--
	answered := reply.Status == wire.Reply_DONE && len(reply.Body) == len(inquiry.inquirers)
	for i, c := range inquiry.inquirers {
		switch tooBusy := reply.Status == wire.Reply_REFUSED || answered && reply.Body[i] == wire.Unrecorded; {
		case tooBusy && !c.outcome.inDoubt():
			r.answer(c, unasked)
		case tooBusy || !answered || reply.Body[i] == wire.AskAgain:
			r.conclude(c, unsent)
		case reply.Body[i] == wire.NotLed:
			r.answered(c, &wire.Reply{Status: wire.Reply_MISADDRESSED, Routes: reply.Routes})
		case reply.Body[i] == wire.Unseen:
			r.answer(c, c.outcome.withheld)
		case c.req.Kind == wire.Request_INQUIRY:
			r.answer(c, seen)
		default:
			c.req = c.req.CloneVT() // a stream may still be marshalling the last
			c.req.Retry, c.req.Shed = true, 0
			c.outcome.withheld, c.outcome.seen, c.began = nil, true, r.now
			r.route(c)
		}
	}
}

package shard

import (
	"cmp"
	"time"

	"heatsink/internal/fairness/admission"
	"heatsink/internal/fairness/heat"
	"heatsink/internal/node/partition"
	"heatsink/internal/node/replica"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/invariant"
	"heatsink/internal/sys/level"
)

// How long a client is asked to wait when a queue is full, when the disks are, and when its date is barred.
const (
	busyRetry   = 100 * time.Millisecond
	fullRetryMs = 1000
	barRetry    = time.Second // a signature is dated to the second
)

type result struct {
	partition uint64
	outcome   partition.Outcome
}

// A server carries calls from their arrival to their reply. It owns admission, and
// every queue of calls that isn't one leadership's.
type server struct {
	*clock
	host     *host
	tables   *tableSet
	runQueue *runQueue

	gate         *admission.Gate
	sharing      sharing
	bulk         bulk
	catchUps     catchUps
	unanswered   unanswered
	unseen       unseenIDs
	overdue      overdue
	feeders      feeders
	comparisons  comparisons
	historyReads historyReads
	untimed      []*dater                  // those that have guesses to settle
	jobs         []*Job                    // to be handed out at the end of this Flush
	runnable     []interface{ evaluate() } // queues and crowds, whose jobs are made then
	recalls      int                       // jobs for calls that admission has yet to see
	lastProposal uint64
	stats        RequestStats
}

// RequestStats count a shard's requests.
type RequestStats struct {
	InFlight                      int // admitted or waiting
	Served, Misaddressed, Unknown uint64
	Refused                       [wire.Refusal_BUSY + 1]uint64
	Shared                        SharedStats
	Combined                      CombinedStats
	LocksSettled                  uint64 // without their routers
}

func (s *server) newCall(from Client, req *wire.Request) *call {
	s.stats.InFlight++
	c := &call{req: req, client: from, stage: firstStage(req), arrived: s.now, deadline: s.now + time.Duration(req.TimeoutMs)*time.Millisecond}
	c.ticket.Handle = c
	c.watch = startStopwatch(s.now, req)
	return c
}

func (s *server) request(from Client, req *wire.Request) {
	if req.Step.GetAfterUs() != 0 { // its router may have had that from a node which heard of the level first
		must(s.host.Level().Raise(level.History))
	}
	if len(req.Step.GetOthers()) > 0 {
		if g := s.tables.holder(req.Table, req.Hash); g.leads() && !g.replica.State().Settings.Deleted {
			formTeam(s, g, from, req)
			return
		}
	}
	s.begin(s.newCall(from, req))
}

func (s *server) begin(c *call) {
	req := c.req
	g := s.tables.holder(req.Table, req.Hash)
	if req.Kind == wire.Request_WRITE {
		s.unanswered.add(c)
		s.overdue.watch(c)
		if g.leads() && !req.Step.Finishes() {
			c.standing = s.unseen.judge(c, g.lead.inherited.at)
		}
		if g != nil && req.SlowClocks {
			g.table.slowClockSeen = s.now
		}
	}
	if g != nil {
		s.host.peers.noteRequest(s.now, g)
		if g.leads() && g.replica.State().Transactions != nil && g.lead.locks.warns(c) {
			return
		}
		event := g.replica.State().GetSettings().GetPreparation()
		req.Announced = event != nil && event.Names(s.host.localWallClock(), req)
		if s.sharing.gathers(g, c) {
			return
		}
	}
	s.route(c)
}

func (s *server) nextProposal() uint64 {
	s.lastProposal++
	return s.lastProposal
}

// route takes a call that is new, or whose last step has ended. Anything may have changed meanwhile, so it checks first.
func (s *server) route(c *call) {
	c.watch.enter(s.now, phaseQueue)
	c.resume()
	g := s.tables.holder(c.req.Table, c.req.Hash)
	if s.intercept(g, c) {
		return
	}
	switch c.stage {
	case arrived:
		s.check(g, c)
	case checked:
		s.admit(g, c)
	case cleared:
		s.carryOut(g, c)
	default:
		invariant.Hold(false, "no call is routed while admission or the log has it, or once it has ended")
	}
}

// intercept has the checks that apply at every stage. It reports whether it has answered the call, or made it wait for the leader.
func (s *server) intercept(g *group, c *call) bool {
	switch {
	case g == nil && s.tables.dropped(c.req.Table), g != nil && g.replica.State().Settings.Deleted:
		s.reply(c, &wire.Reply{Status: wire.Reply_NO_TABLE}, 0)
	case g != nil && c.req.Kind == wire.Request_WRITE && g.replica.State().Settings.IndexOf != 0: // only its table's leaders write to an index
		s.reply(c, &wire.Reply{Status: wire.Reply_NO_TABLE}, 0)
	case c.req.Kind == wire.Request_INQUIRY: // it names many hashes, so it needn't be at this one's leader
		inquire(s, c)
	case !g.leads():
		if g != nil && c.req.LeaderUnreachable {
			g.replica.RequestTransfer(s.now, c.req.UnreachableReplica, c.req.OnlyBadLink)
			s.runQueue.add(g)
		}
		s.reply(c, &wire.Reply{Status: wire.Reply_MISADDRESSED}, 0)
	case c.req.Kind == wire.Request_PROBE && (len(c.req.RequestId) == 0 || c.stage == checked): // it has nothing more to look for
		g.lead.locks.renew(c.req)
		s.reply(c, &wire.Reply{Status: wire.Reply_DONE}, 0)
	case c.expired(s.now):
		s.turnAway(c)
	case c.standing == unconfirmed:
		s.reply(c, askAgain(), 0)
	case !g.lead.open() && !g.lead.readsWithoutCommit(c.req):
		s.holdOrRefuse(g, c)
	default:
		return false
	}
	return true
}

// holdOrRefuse takes a call that the leader can't serve yet. A write that is in doubt waits to learn its result.
func (s *server) holdOrRefuse(g *group, c *call) {
	if r := g.replica.AsLeader(); r.ReadOnly() != nil && c.req.Kind == wire.Request_WRITE && !c.req.Retry && !hasRoom(r, c.req) {
		s.refuseForRoom(g, c)
	} else {
		g.lead.hold(c)
	}
}

// check looks for a result under the call's request ID, where that can't wait until it is evaluated.
func (s *server) check(g *group, c *call) {
	switch {
	case c.req.Kind == wire.Request_PROBE:
		s.probeForID(g, c)
	case c.req.Step.Is(wire.Step_RESERVE) && emptiesCeiling(c.req, g.replica.State().Settings.Ceiling): // its prepares could outlast a reservation
		g.lead.reservations.keep(s, c)
	// A write in doubt must learn its result even if its key is being refused. So must one whose first attempt would have emptied the ceiling, or that is banned.
	case c.req.Kind == wire.Request_WRITE && (c.req.Retry || emptiesCeiling(c.req, g.replica.State().Settings.Ceiling) || g.lead.bans.judge(c).stopped):
		s.recall(g, c)
	default:
		c.moveTo(checked)
		s.admit(g, c)
	}
}

// admit has a call pay, unless it would be refused afterwards anyway.
func (s *server) admit(g *group, c *call) {
	if g.lead.bans.turnsAway(c) {
		return
	} else if c.standing == superseded {
		s.refuse(c, wire.Refusal_BUSY, busyRetry)
		return
	} else if c.standing == tied {
		s.refuseTied(c)
		return
	}
	if c.req.Kind == wire.Request_WRITE && !hasRoom(g.replica.AsLeader(), c.req) {
		if !g.lead.room.holds(c) {
			s.refuseForRoom(g, c)
		}
		return
	}
	if g.replica.State().History != nil && refusesForHistory(s, g, c) {
		return
	}
	if c.req.Step != nil && redirectsStep(s, g, c) {
		return
	}
	c.moveTo(paying)
	c.admitter = g.table.admission
	c.combines = !c.leftCrowd && !c.joinsNoCrowd() && combines(g, c)
	g.lead.writes.crowds.price(c)
	if g.lead.reservations.claim(s.now, c) {
		s.decided(c, admission.Decision{Verdict: admission.Admitted})
		return
	}
	d := c.admitter.Admit(s.now, &c.ticket, asCharged(c.req))
	if d.Verdict == admission.Waiting || d.Verdict == admission.Refused {
		sparePartners(s, g, c)
	}
	if !c.combines { // or else its entry will count
		c.paced = c.ticket.Units
		s.sharing.offered(g, c.req, float64(c.paced))
	}
	s.decided(c, d)
}

// carryOut starts the work that a call has been cleared for.
func (s *server) carryOut(g *group, c *call) {
	switch {
	case c.req.Step.Finishes():
		finish(s, g, c)
	case c.req.Step.Is(wire.Step_RESERVE):
		g.lead.reservations.keep(s, c)
	case c.req.Step.Is(wire.Step_STAMP):
		g.lead.confirm(c)
	case c.req.Bar != 0:
		g.lead.bar(c)
	case c.req.Kind == wire.Request_WRITE:
		s.write(g, c)
	case c.req.Strong:
		g.lead.confirm(c)
	default:
		s.read(c)
	}
}

// write puts a call in its item's queue. From there a job evaluates it, and the group's next turn proposes it (request_writejob.go).
func (s *server) write(g *group, c *call) {
	if g.lead.bans.turnsAway(c) { // one may have been made while it waited
		return
	}
	s.unseen.referToRecord(c, g)
	c.evaluateBy = cmp.Or(c.evaluateBy, c.deadline-(c.deadline-s.now)/4)
	s.overdue.watch(c)
	if !hasRoom(g.replica.AsLeader(), c.req) { // the disks have filled while it waited
		s.refuseForRoom(g, c)
	} else if c.ticket.Hot && g.replica.AsLeader().SlowsHotKeys(s.now) {
		s.refuse(c, wire.Refusal_HOT_KEY, busyRetry)
	} else if !g.lead.impatience.refuses(c) && s.admitBulk(c, g.replica.State()) {
		g.lead.cutter.yieldRoom()
		c.wait(s.now, 0)
		g.lead.writes.add(c)
	}
}

// refuseForRoom ends a write that the disks have no room for. If only this one is full, the partition
// is about to have another leader, and the router is left to find it.
func (s *server) refuseForRoom(g *group, c *call) {
	if g.replica.AsLeader().Disks().OthersHaveRoom() {
		s.reply(c, &wire.Reply{Status: wire.Reply_MISADDRESSED}, 0)
		return
	}
	s.stats.Refused[wire.Refusal_BUSY]++
	s.reply(c, &wire.Reply{Status: wire.Reply_REFUSED, Refusal: wire.Refusal_BUSY, RetryAfterMs: fullRetryMs, DiskFull: true}, 0)
}

// hasRoom lets a delete use the disks' reserves, since that is how room is made.
// One that returns its item makes it only once its request ID is forgotten, but clients are promised that deletes go on.
// One that turns out to delete nothing may yet be refused (partition.Basis.DisksFull).
func hasRoom(r *replica.Leader, req *wire.Request) bool {
	if r.HasRoom(wire.Fullness_FULL) || req.Step.Is(wire.Step_RESERVE) { // which may be for a delete
		return true
	}
	var write wire.Write
	return r.HasRoom(wire.Fullness_SPENT) && write.UnmarshalVT(req.Body) == nil && write.Kind == wire.Write_DELETE
}

// decided carries a call on from a decision on its price.
func (s *server) decided(c *call, d admission.Decision) {
	switch d.Verdict {
	case admission.Admitted:
		if c.moveTo(cleared); c.result != nil {
			s.answer(c, *c.result)
		} else {
			s.route(c)
		}
	case admission.Refused:
		c.admitter = nil
		s.stats.Refused[d.Cause]++
		s.reply(c, &wire.Reply{
			Status: wire.Reply_REFUSED, Refusal: d.Cause, RetryAfterMs: uint32(d.RetryAfter.Milliseconds()), Least: d.Least,
			TagWouldHelp: d.Cause == wire.Refusal_HOT_KEY && c.ticket.Limit == wire.Limit_LIMIT_CEILING && s.sharing.tagWouldHelp(c.req),
		}, 0)
	case admission.NotLed:
		c.admitter = nil
		s.reply(c, &wire.Reply{Status: wire.Reply_MISADDRESSED}, 0)
	case admission.Waiting:
		c.awaitedTokens = true
		if shared, ok := c.client.(*sharedRead); ok && !c.ticket.Hot {
			shared.letPass(shared.gap(s.tables.holder(c.req.Table, c.req.Hash), 0))
		}
		c.watch.enter(s.now, phaseTokens)
		s.bulk.count(c, 0) // its wait for tokens must not hold up the large writes of others
	}
}

// written carries on a write whose entry has been applied, or that needs none.
func (s *server) written(c *call, took bool, r result) {
	if c.stage == logged {
		c.moveTo(cleared)
	}
	switch {
	case !took:
		s.route(c)
	case r.outcome.Waits:
		if g := s.tables.holder(c.req.Table, c.req.Hash); !g.leads() {
			s.route(c)
		} else if !g.lead.cutter.delays(c) {
			g.lead.locks.block(c, g.lead.cutter.obstacle(c.req))
		}
	case r.outcome.Disputed:
		refuseDisputed(s, c)
	case r.outcome.Fenced:
		reply := s.stats.refusal(r.outcome.Refusal, barRetry)
		reply.Fenced = true
		s.reply(c, reply, 0)
	case r.outcome.Index != "":
		s.stats.Refused[r.outcome.Refusal]++
		s.reply(c, &wire.Reply{Status: wire.Reply_REFUSED, Refusal: r.outcome.Refusal, RetryAfterMs: uint32(heat.RetryAfter.Milliseconds()), Index: r.outcome.Index}, 0)
	case r.outcome.Refusal != 0:
		s.refuse(c, r.outcome.Refusal, barRetry)
	case r.outcome.Underpaid:
		reprice(s, c, r.outcome.Units)
	default:
		s.answer(c, r)
	}
}

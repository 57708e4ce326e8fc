package shard

import (
	"cmp"
	"time"

	"heatsink/internal/fairness/admission"
	"heatsink/internal/fairness/heat"
	"heatsink/internal/fairness/queue"
	"heatsink/internal/fairness/split"
	"heatsink/internal/node/feed"
	"heatsink/internal/node/partition"
	"heatsink/internal/node/replica"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/invariant"
)

// How long a client is asked to wait when a queue is full, when the disks are, and when its date is barred.
const (
	busyRetry   = 100 * time.Millisecond
	fullRetryMs = 1000
	barRetry    = time.Second // a signature is dated to the second
)

// A call is one request on its way through the shard:
//
//	route → admit → evaluate → propose → applied    (a write)
//	route → admit → confirmed → read                (a strong read; an eventual one skips the round)
//	route → confirmed → recall                      (a probe for a request ID)
//	route → inquire                                 (many request IDs at once)
//	route → evaluate → propose → applied            (one that asks for a bar)
//
// Whenever a step comes to nothing, as after a split, it goes back to route with what it has paid.
type call struct {
	req         *wire.Request
	client      Client
	arrived     time.Duration
	replicating time.Duration // when it last began to wait for followers, or zero
	deadline    time.Duration
	evaluateBy  time.Duration // when an admitted write is refused, since it might otherwise end as unknown; or zero
	patience    time.Duration // when a hot key's call gives up on the queue that it is in, or zero
	// The table that admitted it, while it holds a ticket that must be finished.
	admitter      *admission.Table
	ticket        admission.Ticket
	result        *result       // of a read that is waiting to pay its true price
	bulk          uint32        // the units that it has of the shard's
	among         *bars         // that count it, if any
	paced         uint32        // the units that its partition's pace has counted for it
	combines      bool          // it is a write that joins its key's crowd
	crowdGap      time.Duration // between that crowd's entries, once it is in one
	leftCrowd     bool          // it joins none, since the ceiling had no room for the last one's entry
	recalled      bool          // its request ID has been looked for in vain
	team          *team         // that it is a member of, if any
	shortOfTokens bool          // it is a step, and has waited long for them
	awaitedTokens bool          // for however long
	resting       bool          // see rest
	fellows       fellows       // of a write
	stamp         []byte        // of a transaction's read
	watch         *stopwatch    // nil unless the request is timed

	passedOver bool // its item's queue has found it to repeat a write that is ahead of it

	standing standing // of a write
	inLog    bool     // its entry has been proposed, and has yet to be applied
	told     bool     // its router has had the reply
	ended    bool     // it holds nothing any more
}

// expired reports whether the call may wait no longer.
// A write that came too late gets no time at all: its retry may have been told that no attempt was under way.
func (c *call) expired(now time.Duration) bool {
	return c.told || c.giveUp() != 0 && now > c.giveUp() || c.req.Kind == wire.Request_WRITE && c.req.TimeoutMs == wire.TimedOut
}

func (c *call) giveUp() time.Duration {
	if c.req.TimeoutMs == 0 {
		return c.patience
	}
	return earliest(cmp.Or(c.evaluateBy, c.deadline), c.patience)
}

// enterLog takes a call whose entry has been proposed.
func (c *call) enterLog() {
	invariant.Hold(!c.told, "no write is logged after its reply")
	invariant.Hold(c.standing == wanted, "no attempt is logged after its retry may have been throttled")
	c.inLog = true
}

// flow is that of the call in a queue that tables share. Until admission has seen it, the router's word counts.
func (c *call) flow() queue.Flow {
	return queue.Flow{ID: c.req.Table, Hot: c.ticket.Hot || c.admitter == nil && c.req.PaysFirst()}
}

// wait starts the call's wait in a queue, and returns its place there.
func (c *call) wait(now time.Duration, cost uint32) queue.Request {
	if c.ticket.Impatient || c.admitter == nil && c.req.Heat > 0 {
		c.patience = now + queue.HotPatience
	}
	return queue.Request{Flow: c.flow(), Cost: int64(cost)}
}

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
	c := &call{req: req, client: from, arrived: s.now, deadline: s.now + time.Duration(req.TimeoutMs)*time.Millisecond}
	c.ticket.Handle = c
	c.watch = startStopwatch(s.now, req)
	return c
}

func (s *server) request(from Client, req *wire.Request) {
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

func (s *server) route(c *call) {
	c.watch.enter(s.now, phaseQueue)
	c.resume()
	g := s.tables.holder(c.req.Table, c.req.Hash)
	switch {
	case g == nil && s.tables.dropped(c.req.Table), g != nil && g.replica.State().Settings.Deleted:
		s.reply(c, &wire.Reply{Status: wire.Reply_NO_TABLE}, 0)
	case g != nil && c.req.Kind == wire.Request_WRITE && g.replica.State().Settings.IndexOf != 0: // only its table's leaders write to an index
		s.reply(c, &wire.Reply{Status: wire.Reply_NO_TABLE}, 0)
	case c.req.Kind == wire.Request_INQUIRY:
		inquire(s, c)
	case !g.leads():
		if g != nil && c.req.LeaderUnreachable {
			g.replica.RequestTransfer(s.now, c.req.UnreachableReplica, c.req.OnlyBadLink)
			s.runQueue.add(g)
		}
		s.reply(c, &wire.Reply{Status: wire.Reply_MISADDRESSED}, 0)
	case c.req.Kind == wire.Request_PROBE && (len(c.req.RequestId) == 0 || c.recalled):
		g.lead.locks.renew(c.req)
		s.reply(c, &wire.Reply{Status: wire.Reply_DONE}, 0)
	case c.expired(s.now):
		s.turnAway(c)
	case c.standing == unconfirmed:
		s.reply(c, askAgain(), 0)
	case !g.lead.open() && !g.lead.readsWithoutCommit(c.req):
		s.holdOrRefuse(g, c)
	case c.req.Step.Finishes():
		finish(s, g, c)
	case c.req.Step.Is(wire.Step_STAMP):
		g.lead.confirm(c)
	case c.req.Bar != 0:
		g.lead.bar(c)
	case c.req.Kind == wire.Request_PROBE:
		s.probeForID(g, c)
	case c.admitter == nil:
		s.admit(g, c)
	case c.req.Kind == wire.Request_WRITE:
		s.write(g, c)
	case c.req.Strong:
		g.lead.confirm(c)
	default:
		s.read(c)
	}
}

// holdOrRefuse takes a call that the leader can't serve yet. A write that is in doubt waits to learn its result.
func (s *server) holdOrRefuse(g *group, c *call) {
	if r := g.replica.AsLeader(); r.ReadOnly() != nil && c.req.Kind == wire.Request_WRITE && !c.req.Retry && !hasRoom(r, c.req) {
		s.refuseForRoom(g, c)
	} else {
		g.lead.hold(c)
	}
}

func (s *server) admit(g *group, c *call) {
	// A write in doubt must learn its result even if its key is being refused. So must one whose first attempt would have emptied the ceiling.
	ceiling := g.replica.State().Settings.Ceiling
	if c.req.Kind == wire.Request_WRITE && (c.req.Retry || emptiesCeiling(c.req, ceiling)) && !c.recalled {
		s.recall(g, c)
		return
	}
	if c.standing == superseded {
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
	if c.req.Step != nil && redirectsStep(s, g, c) {
		return
	}
	c.admitter = g.table.admission
	c.combines = !c.leftCrowd && !c.joinsNoCrowd() && combines(g, c)
	g.lead.writes.crowds.price(c)
	d := c.admitter.Admit(s.now, &c.ticket, asCharged(c.req))
	if !c.combines { // or else its entry will count
		c.paced = c.ticket.Units
		s.sharing.offered(g, c.req, float64(c.paced))
	}
	s.decided(c, d)
}

func (s *server) write(g *group, c *call) {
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
	if g.replica.AsLeader().OthersHaveRoom() {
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
	if r.HasRoom(wire.Fullness_FULL) {
		return true
	}
	var write wire.Write
	return r.HasRoom(wire.Fullness_SPENT) && write.UnmarshalVT(req.Body) == nil && write.Kind == wire.Write_DELETE
}

// decided carries a call on from a decision on its price.
func (s *server) decided(c *call, d admission.Decision) {
	switch d.Verdict {
	case admission.Admitted:
		if c.result != nil {
			s.answer(c, *c.result)
		} else {
			s.route(c)
		}
	case admission.Refused:
		c.admitter = nil
		s.stats.Refused[d.Cause]++
		s.reply(c, &wire.Reply{
			Status: wire.Reply_REFUSED, Refusal: d.Cause, RetryAfterMs: uint32(d.RetryAfter.Milliseconds()), Least: d.Least,
			TagWouldHelp: d.Cause == wire.Refusal_HOT_KEY && d.AtCeiling && s.sharing.tagWouldHelp(c.req),
		}, 0)
	case admission.NotLed:
		c.admitter = nil
		s.reply(c, &wire.Reply{Status: wire.Reply_MISADDRESSED}, 0)
	case admission.Waiting:
		c.awaitedTokens = true
		c.watch.enter(s.now, phaseTokens)
		s.bulk.count(c, 0) // its wait for tokens must not hold up the large writes of others
	}
}

// written carries on a write whose entry has been applied, or that needs none.
func (s *server) written(c *call, took bool, r result) {
	switch c.inLog = false; {
	case !took:
		s.route(c)
	case r.outcome.Waits:
		if g := s.tables.holder(c.req.Table, c.req.Hash); !g.leads() {
			s.route(c)
		} else if !g.lead.cutter.delays(c) {
			g.lead.locks.block(c, g.lead.cutter.obstacle(c.req))
		}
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
	invariant.Hold(!c.ended, "a call ends once")
	c.ended = true
	c.resume()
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
	invariant.Hold(!c.inLog || r.Status == wire.Reply_UNKNOWN, "a write whose entry may yet apply is neither done nor refused")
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
// On a late network, a wait for followers shows that the node has too much to do. On one that is on time it shows
// only that this partition lacked a majority, and routers would make the node's other partitions pay for it.
func (s *server) ownUntil(c *call) time.Duration {
	if c.replicating == 0 || s.host.cfg.Env.Lateness() == 0 {
		return s.now
	}
	return c.replicating
}

// gatekeeper is the server as its admission.Gate sees it.
type gatekeeper struct{ s *server }

func (k gatekeeper) MintUntil(table, partition uint64) time.Duration {
	if g := k.s.tables.group(table, partition); g.leads() {
		return g.replica.AsLeader().LeaseUntil()
	}
	return 0
}

func (k gatekeeper) Lateness() time.Duration { return k.s.host.cfg.Env.Lateness() }

func (k gatekeeper) Send(address string, table uint64, m *wire.AdmissionMessage) {
	k.s.host.Send(address, &wire.PeerMessage{Table: table, Kind: &wire.PeerMessage_Admission{Admission: m}})
}

func (k gatekeeper) Resolve(t *admission.Ticket, d admission.Decision) {
	if p, ok := t.Handle.(*feed.Payment); ok {
		p.Decided(k.s.now, d)
	} else {
		c := t.Handle.(*call)
		c.shortOfTokens = c.req.Step != nil && k.s.now-c.arrived > queue.HotPatience
		k.s.decided(c, d)
	}
}

func (k gatekeeper) pledge(table, partition uint64, pledge *wire.Pledge, logged func()) {
	if g := k.s.tables.group(table, partition); g.leads() {
		g.lead.pledge(pledge, func(took bool) {
			if took { // or else the gate asks again
				logged()
			}
		})
	}
}

func (k gatekeeper) Split(table, partition uint64, plan split.Plan) {
	if g := k.s.tables.group(table, partition); g.leads() {
		_ = g.lead.split(plan, nil) // the gate asks again
	}
}

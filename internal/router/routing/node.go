package routing

import (
	"maps"
	"slices"
	"time"

	"heatsink/internal/rpc/liveness"
	"heatsink/internal/rpc/wire"
)

const (
	// idleAfter closes a stream that carries nothing, so that connections follow traffic.
	idleAfter = 5 * time.Minute
	// redialGap spaces the attempts on a node that refuses them, however many partitions ask.
	redialGap = 20 * time.Millisecond
	// reviewGap is how often a node's tries are gone through, of which there may be tens of thousands.
	reviewGap = 5 * beat
	// A try that is overdue has its partition's members probed, but only one on each stream in a probeOverdueGap.
	overdue, probeOverdueGap = 200 * time.Millisecond, time.Second
)

// A node is a storage node's address, and all that waits for it.
type node struct {
	address   string
	link      *liveness.Link
	window    window
	trial     trial
	probes    probes
	inquiries inquiries

	stream   *Stream // nil if there is none
	broken   bool    // its last stream failed, and it has said nothing since
	nextDial time.Duration

	watched, stirred bool // it is in the Router's list of that name
	suspected        bool // at the last look
	nextReview       time.Duration
	probedOverdue    time.Duration
	nextComplaint    time.Duration // of its link
}

// A Stream is one connection to a node, from dialling to failure.
type Stream struct {
	node   *node
	outbox Outbox

	tries     map[uint64]*call    // under way, by ID
	recalled  map[uint64]*outcome // of the writes that it has sent, and that have gone on without its answer
	lastID    uint64
	hot       int            // of the tries
	hotWrites int            // of those, which are waited for once they have left
	parked    int            // of the tries
	yielding  int            // of those that aren't parked
	overdue   int            // likewise
	overdueOf map[uint64]int // those, by table
	began     time.Duration  // the sum of when those did that aren't parked, which may wrap around
	servedTo  time.Duration  // when the latest try began that has been served with the help of followers
	dialled   time.Duration  // when it began
	opened    time.Duration  // when it asked for its first batch, or zero
	quietFrom time.Duration  // its last word, or when it came to have tries if that is later
	notices   []notice       // for the next batch
	ping      bool           // one is to be sent
	stamp     int64          // the node's latest, to be echoed
	gap       time.Duration  // what the node last asked for between batches
	leeway    time.Duration  // likewise, what it adds to the window's aim
	losing    bool           // the node's latest word on whether any router is losing packets
}

// A notice tells of a call that waits, and that reached the router at that time.
type notice struct {
	*wire.Notice
	arrived time.Duration
}

// Address returns where the stream leads.
func (s *Stream) Address() string { return s.node.address }

// meanAge is for how long its tries have been under way. It accepts a nil stream.
func (s *Stream) meanAge(now time.Duration) time.Duration {
	if s == nil || len(s.tries) == s.parked {
		return 0
	}
	count := time.Duration(len(s.tries) - s.parked)
	return (count*now - s.began) / count
}

// count adds a try to the stream's sums (+1), or takes it out of them (-1).
func (s *Stream) count(c *call, sign int) {
	if c.hot() {
		s.hot += sign
		if c.outcome.write && c.sent {
			s.hotWrites += sign
		}
	}
	if c.parked {
		s.parked += sign
		return
	}
	s.began += time.Duration(sign) * c.at
	if c.yields() {
		s.yielding += sign
	}
	if c.overdue {
		s.overdue += sign
		if s.overdueOf[c.req.Table] += sign; s.overdueOf[c.req.Table] == 0 {
			delete(s.overdueOf, c.req.Table)
		}
	}
}

// park leaves a try out of the window once another has been served that began far later. Links and cores would have held that one up too.
// So this one waits for something of its own, such as its table's tokens, and says nothing of the node.
// Until then it is overdue, if it began before the time given.
func (s *Stream) park(c *call, late time.Duration) {
	if !c.parked && !c.probe() {
		s.count(c, -1)
		c.parked, c.overdue = c.at+targetDelay < s.servedTo, c.at <= late
		s.count(c, +1)
	}
}

// silentFor is for how long the node has owed an answer to a ping, beyond what the network's lateness explains.
// Neither a ping nor its answer waits for the pace, which stands here only for how late the node says that it is.
func (n *node) silentFor(now time.Duration) time.Duration {
	return n.link.Silence(now) - n.link.Allowance(1)
}

// silent reports whether the node is to be sent no more requests of hot keys, or of any.
func (n *node) silent(now time.Duration, hot bool) bool {
	if hot {
		return n.broken || n.silentFor(now) >= liveness.HotAfter
	}
	return n.broken || n.silentFor(now) >= liveness.SuspectAfter
}

func (n *node) busy() bool {
	return n.stream != nil && (len(n.stream.tries) > 0 || n.link.Owes()) || n.window.waiting() > 0 || len(n.probes.waiting) > 0
}

func (n *node) underWay() int {
	if n.stream == nil {
		return 0
	}
	return len(n.stream.tries) - n.stream.parked - n.probes.underWay
}

// hasRoom reports whether a window of this size has room for a call that isn't hot. The tries of those that yield are in nobody's way but their like's.
func (n *node) hasRoom(now time.Duration, size int, yields bool) bool {
	switch {
	case n.underWay() == 0:
		return size > 0
	case yields && n.window.waiting() > 0 && float64(n.underWay()) >= yieldingGrowth*n.window.behind+spareTries:
		return false
	case yields:
		return float64(n.underWay()) < n.window.shareToYielding(now)*float64(size)
	default:
		return n.underWay()-n.stream.yielding < size
	}
}

// windowSize is how many tries may be under way.
// A node that doesn't answer at all gives the window nothing to go by, and so gets no more, however late the network is.
func (n *node) windowSize(now time.Duration) int {
	if n.link.Silence(now) >= targetDelay+n.link.Pace() {
		return 0
	}
	aim := n.aim(now)
	if aim.paced > 0 || n.link.Late() || n.underWay() > 0 && now-n.stream.quietFrom >= calmDelay+aim.path {
		// The first answers to come back are the cheap ones, such as refusals, and by those alone the window would
		// grow while all else was stuck. A try that is under way is on average halfway through.
		// This can't wait for the pace: in the time that it takes to set in, a surge can send seconds of work.
		return n.window.size(now, aim, 2*n.stream.meanAge(now))
	}
	size := n.window.size(now, aim, 0)
	if n.underWay() > 0 && n.link.Silence(now) < calmDelay {
		return n.window.loosened(now, size)
	}
	return size
}

// aim allows a try two round trips, and its waits for the pace, which are on average half of the most.
// The router's own lag delays it as it leaves and as it comes back, and is no queue of the node's.
func (n *node) aim(now time.Duration) aim {
	a := aim{path: n.link.Path() + 2*n.link.Lag(now), paced: liveness.PacedHops * n.link.Pace() / 2, queued: targetDelay, growth: backlogGrowth}
	if n.link.Strained(now) {
		a.growth = strainedGrowth
	}
	if n.link.Overflows(now) || n.stream != nil && n.stream.losing && n.link.Strained(now) {
		a.queued, a.growth = overflowDelay, overflowGrowth
	}
	if n.stream != nil && !n.window.hotKeysWait(now) {
		a.queued += n.stream.leeway
	}
	a.queued = max(a.queued, n.trial.tolerated()-a.path-a.paced)
	return a
}

// offer sends a call to its leader if the window has room. If not, a hot key's is refused, and any other waits.
func (r *Router) offer(n *node, c *call) {
	if n.window.lines[wire.Line_ORDINARY].stands && !c.hot() && c.queued.Cost == 0 { // only as it first comes
		n.window.census.arrive(r.now, c.req.Table)
	}
	n.window.grantTurn(r.now, c)
	switch size := n.windowSize(r.now); {
	case n.tooLateFor(r.now, c):
		r.turnAway(n, c, lineTooSlow)
	case c.outcome.inDoubt(): // it can no longer be refused, and has just given up a place in some window
		r.transmit(n, c)
	case c.table.flights.full(r.now, c):
		r.shedder.Refused(r.now, c.req.Table, c.req.Hash)
		r.finish(c, hotKey)
	case n.admits(r.now, c, size):
		r.transmit(n, c)
	case n.shutsOut(r.now, c):
		r.turnAway(n, c, lineCut)
	default:
		r.watch(n)
		n.stream.announce(c, n.window.mostNotices(c, size))
		for _, last := range n.window.wait(r.now, c, size, n.link.Congested()) {
			r.turnAway(n, last, lineCut)
		}
	}
}

// tooLateFor reports whether the call is a write that can still be refused, and that lost packets could keep from its answer.
// One that has not waited is let through, however short its time.
func (n *node) tooLateFor(now time.Duration, c *call) bool {
	return c.outcome.write && !c.outcome.inDoubt() && c.deadline-now < lastCongestedTry && now-c.began > lastCongestedTry && n.link.Congested()
}

// shutsOut reports whether the call gets only a hot key's share of the window, and no place in a line.
// An announced key is treated so while the link is full. A window also closes for a failover, and then it waits behind the ordinary keys.
func (n *node) shutsOut(now time.Duration, c *call) bool {
	return c.hot() || c.req.Announced && (n.link.Pace() > 0 || n.link.Late() || now < n.window.surgeUntil)
}

// admits reports whether a window of this size has room for the call, and nobody waits who comes before it.
func (n *node) admits(now time.Duration, c *call, size int) bool {
	if n.shutsOut(now, c) {
		return float64(n.underWay()) < hotShare*float64(size) && n.window.waiting() == 0
	}
	return n.hasRoom(now, size, c.yields()) && n.window.waitingTo(c.rank.Line) == 0 || size > 0 && n.sparePlaces(c) > 0
}

// sparePlaces is how many of the least places that any window has are free to the call, because only other tables' overdue tries hold them.
// Those may wait for something of their own, and nothing could show that if they let nobody overtake them.
func (n *node) sparePlaces(c *call) int {
	if s := n.stream; s != nil && s.overdue > 0 && s.overdueOf[c.req.Table] == 0 {
		return spareTries - (n.underWay() - s.overdue)
	}
	return 0
}

// announce has the next batch tell of a call that must wait, unless it tells of so many already. It causes no batch of its own, and accepts a nil stream.
func (s *Stream) announce(c *call, most int) {
	if s != nil && c.waited() == 0 && !c.req.Noticed && c.req.Kind != wire.Request_SCAN && c.req.Kind != wire.Request_HISTORY && c.req.PageStep == wire.PageStep_FIRST_READ && len(s.notices) < most {
		n := &wire.Notice{Table: c.req.Table, Hash: c.req.Hash, Write: c.outcome.write, Units: c.req.Units}
		if c.req.Kind == wire.Request_GET {
			n.BatchItems = c.req.BatchItems
		}
		s.notices = append(s.notices, notice{n, c.arrived})
		c.req.Noticed = true
	}
}

// turnAway refuses a call for which a window has no room. A mildly hot key is to blame only while ordinary ones are being served.
func (r *Router) turnAway(n *node, c *call, cause Cause) {
	r.stats.OverWindow++
	c.turnedAway = cause
	refusal := busy
	if c.req.PaysFirst() {
		r.shedder.Refused(r.now, c.req.Table, c.req.Hash)
		n.window.surgeUntil = r.now + recovery
	}
	if c.req.PaysFirst() || c.rank.Line == wire.Line_MILDLY_HOT && !n.window.lines[wire.Line_ORDINARY].stands {
		refusal = hotKey
	}
	r.finish(c, refusal)
}

// release moves calls on from a node's window: as many as it has room for, or all if the node has fallen silent.
func (r *Router) release(n *node) {
	for w := &n.window; w.waiting() > 0 && (n.hasRoom(r.now, n.windowSize(r.now), w.waitingTo(wire.Line_ORDINARY) == 0) || n.silent(r.now, false)); {
		c := w.pop()
		c.to = *c.table.routes.at(c.req.Hash)
		switch {
		case c.to.leader != n || n.silent(r.now, false):
			r.route(c)
		case n.tooLateFor(r.now, c):
			r.turnAway(n, c, lineTooSlow)
		default:
			r.transmit(n, c)
		}
	}
}

// transmit begins a try.
func (r *Router) transmit(n *node, c *call) {
	if n.stream == nil {
		r.dial(n)
	}
	s := n.stream
	s.begin(r.now, c)
	r.watch(n)
	for _, id := range s.outbox.Put(c.flow(), s.lastID, size(c.req)) {
		if dropped := s.take(id); dropped != nil {
			dropped.turnedAway = outboxFull
			r.conclude(dropped, busy)
		}
	}
}

// begin makes a call the latest try of the stream. It has yet to be given a place in a batch.
func (s *Stream) begin(now time.Duration, c *call) {
	if len(s.tries) == 0 {
		s.quietFrom = now
	}
	s.lastID++
	c.req.Id, c.req.Generation = s.lastID, c.to.route.Desc.Generation
	c.at, c.sent, c.parked, c.overdue = now, false, c.req.ExpectsLock, false
	s.tries[s.lastID] = c
	c.table.flights.enter(now, c)
	s.count(c, +1)
}

// take ends a try and returns its call, or nil if it has ended already.
func (s *Stream) take(id uint64) *call {
	c := s.tries[id]
	if c == nil {
		return nil
	}
	delete(s.tries, id)
	s.count(c, -1)
	return c
}

// recall ends the tries that pass the test and have had no answer, in the order in which they began.
func (r *Router) recall(s *Stream, test func(*call) bool) {
	for _, id := range slices.Sorted(maps.Keys(s.tries)) {
		if c := s.tries[id]; c == nil || !test(c) {
			continue
		}
		if c := s.take(id); c.sent {
			if c.outcome.write && r.now < c.deadline-lastTry {
				s.recalled[id] = &c.outcome
			}
			r.conclude(c, unanswered)
		} else {
			r.conclude(c, unsent)
		}
	}
}

func (r *Router) dial(n *node) {
	s := &Stream{node: n, tries: map[uint64]*call{}, recalled: map[uint64]*outcome{}, overdueOf: map[uint64]int{}, dialled: r.now, quietFrom: r.now}
	n.stream, s.outbox = s, r.env.Dial(s)
}

// Pack makes a batch of the tries that are still wanted. From here on they may have been sent.
// It also returns how long to wait before the next batch.
func (r *Router) Pack(now time.Duration, s *Stream, ids []uint64) (batch *wire.RequestBatch, gap time.Duration) {
	ids = s.node.inquiries.ride(now, r, s, ids)
	batch = &wire.RequestBatch{Requests: make([]*wire.Request, 0, len(ids)), StampNs: int64(now), EchoNs: s.stamp, Ping: s.ping, LatenessNs: int64(r.account.Lateness())}
	for _, id := range ids {
		if c := s.tries[id]; c != nil && c.outcome.write && c.gone != nil && c.gone() {
			// Its client may have retried elsewhere, and been told that nothing was stored.
			r.now, c.turnedAway = now, clientGone
			r.finish(s.take(id), c.outcome.instead(busy))
		} else if c != nil {
			// It is under way with all of its batch. Counting only those ahead of it would halve the window on a paced link.
			s.count(c, -1)
			c.sent = true
			s.count(c, +1)
			c.behind = max(0, s.node.underWay()-1)
			c.req.WaitedMs, c.req.TimeoutMs = uint32(c.waited().Milliseconds()), uint32(max((c.lastMoment()-now).Milliseconds(), wire.TimedOut))
			c.req.QueuedMs, batch.ClientsWait = uint32(c.queuedFor(now).Milliseconds()), batch.ClientsWait || c.outcome.write
			batch.Requests = append(batch.Requests, c.req)
		}
	}
	if s.opened == 0 {
		r.now, s.opened = now, max(now, 1)
		r.at(s.quietFrom+idleAfter, func() { r.closeWhenIdle(s) })
	}
	for _, n := range s.notices {
		n.QueuedMs = uint32((now - n.arrived).Milliseconds())
		batch.Notices = append(batch.Notices, n.Notice)
	}
	r.ration.Offer(now, batch, r.shedder.RanksHeard())
	batch.HoldsBack, batch.FallsBehind = s.node.window.holdsBack(now), s.node.window.fallsBehind(now)
	batch.Losing, s.notices, s.ping = s.node.link.Overflows(now), nil, false
	return batch, max(s.gap, s.node.link.Pace())
}

// closeWhenIdle ends a stream that has been quiet for idleAfter, and that nothing waits for.
// Quiet alone isn't enough: a router that wakes from a pause may take new requests before it hears any answer.
func (r *Router) closeWhenIdle(s *Stream) {
	switch {
	case s.node.stream != s:
	case r.now < s.quietFrom+idleAfter:
		r.at(s.quietFrom+idleAfter, func() { r.closeWhenIdle(s) })
	case s.node.busy():
		r.at(r.now+idleAfter, func() { r.closeWhenIdle(s) })
	default:
		r.end(s)
	}
}

// end is the only way in which a stream ends. Nothing looks at it afterwards, so all that it carried is recalled.
func (r *Router) end(s *Stream) {
	s.node.stream = nil
	s.outbox.HangUp()
	r.recall(s, func(*call) bool { return true })
	r.release(s.node)
}

// Receive takes a batch from a node. The caller may first give its hints and bans to the shedder, which needs no lock, and remove them.
func (r *Router) Receive(now time.Duration, s *Stream, batch *wire.ReplyBatch) {
	n := s.node
	if n.stream != s {
		return
	}
	r.now = now
	r.notePause() // on waking, answers may come before the beat
	n.broken, s.quietFrom, s.gap = false, now, time.Duration(batch.GapNs)
	if batch.StampNs > s.stamp {
		s.stamp, s.losing, s.leeway = batch.StampNs, batch.Losing, time.Duration(batch.LeewayMs)*time.Millisecond
		n.inquiries.ration.hear(now, time.Duration(batch.InquiryGapNs))
	}
	returned, suspected := n.link.Silence(now) >= liveness.DeadAfter, n.silent(now, false)
	n.link.Hear(now, time.Duration(batch.LatenessNs))
	if batch.EchoNs != 0 {
		n.link.Time(now, now-time.Duration(batch.EchoNs+batch.HeldNs))
	}
	r.shedder.Hear(now, batch.Hints) // before the replies, whose clients may be back at once
	r.shedder.HearBans(now, batch.Bans)
	for _, reply := range batch.Replies {
		c := s.take(reply.Id)
		if c == nil {
			if o := s.recalled[reply.Id]; o != nil {
				delete(s.recalled, reply.Id)
				o.afterAll(reply)
			}
			continue
		}
		if !c.probe() {
			if reply.Status == wire.Reply_DONE && (c.outcome.write || c.req.Strong) || reply.Locked { // older tries may be waiting for that lock
				s.servedTo = max(s.servedTo, c.at)
			}
			took := max(0, now-c.at-time.Duration(reply.OwnNs))
			n.window.observe(now, c.behind, took)
			if n.link.Overflows(now) || n.window.waiting() > n.window.waitingTo(wire.Line_ORDINARY) {
				n.trial.noteOverload()
			}
			n.trial.observe(now, took, n.link.Pace() > 0, n.window.waiting() > 0)
			n.window.judge(now, c.at, took >= n.aim(now).delay())
		}
		r.answered(c, reply)
	}
	if returned { // only now, since these answers tell of the silence, and not of what it can carry
		n.window.restart(now)
	} else if suspected {
		n.window.resume()
	}
	r.release(n)
	r.settle()
}

// Broken says that a stream has failed, or could not be opened.
func (r *Router) Broken(now time.Duration, s *Stream) {
	if s.node.stream == s {
		r.now = now
		r.hangUp(s.node)
		if s.opened == 0 && now-s.dialled < targetDelay { // the network has carried a refusal, and promptly
			s.node.link.Absent()
		}
		r.settle()
	}
}

// hangUp ends a stream that has failed, and holds that against its node.
func (r *Router) hangUp(n *node) {
	s := n.stream
	// The later the network, the rarer the dials. Time spent waiting on this one counts, or nobody would be dialling when the node came back.
	n.broken, n.nextDial = true, max(r.now, s.dialled+n.link.Allowance(1)/2)+redialGap
	n.link.Expect(r.now - liveness.SuspectAfter) // a failure tells as much as that silence
	r.end(s)
}

// look does what a node's silence calls for, and sends it what has been waiting.
func (r *Router) look(n *node) {
	if s := n.stream; s != nil {
		r.ping(n, s)
		if n.link.Silence(r.now) >= stallTime+n.link.Pace() {
			n.window.stalled = r.now
		}
		suspected := n.silent(r.now, false)
		// Dialling has a timeout of its own.
		if s.opened != 0 && min(n.silentFor(r.now), r.now-s.opened) >= liveness.RedialAfter && r.now >= r.account.Rejoining(r.now) {
			r.hangUp(n)
		} else if r.now >= n.nextReview || suspected && !n.suspected || s.hot > s.hotWrites && n.silent(r.now, true) {
			r.review(n, s)
		}
		n.suspected = suspected
	}
	r.release(n)
	r.sendProbes(n)
}

// ping asks for a sign of life if the node has been quiet for too long. There is one ping at a time.
func (r *Router) ping(n *node, s *Stream) {
	wait := liveness.PingAfter
	if s.hot > 0 || n.window.waiting() > 0 {
		wait = liveness.HotPingAfter
	}
	if q := &n.inquiries; s.hot <= q.owed && n.window.waiting() == 0 { // an inquiry takes longer than that, and a ping for each would double their packets
		wait = min(wait+2*q.ration.wait(r.now), liveness.PingAfter)
	}
	if len(s.tries) > 0 && n.link.Silence(r.now) == 0 && r.now-s.quietFrom >= wait+n.link.Allowance(liveness.PacedHops)/2 {
		r.sendPing(n, s)
	}
}

func (r *Router) sendPing(n *node, s *Stream) {
	r.stats.Pings++
	n.link.Expect(r.now)
	s.ping = true
	s.outbox.Wake()
}

// review goes through the calls that wait for a node, and ends those that have no more reason to.
func (r *Router) review(n *node, s *Stream) {
	n.nextReview = r.now + reviewGap
	expiry := n.nextReview + beat // the next review may be too late for these
	for _, c := range n.window.remove(func(c *call) bool { return c.table.routes.at(c.req.Hash).leader != n }) {
		r.route(c) // a node that hands over for being slow may have no room to let them through for seconds
	}
	expired := func(c *call) bool { return c.deadline-targetDelay-lastTry <= expiry }
	refused, moved := n.window.sweep(r.now, n.link.Pace(), func(c *call) bool {
		c.rank = r.shedder.Stamp(r.now, c.req) // its key may have turned out to be hot, or busy
		n.window.grantTurn(r.now, c)
		return c.hot() || expired(c)
	})
	for _, c := range refused {
		if expired(c) {
			r.turnAway(n, c, lineTooSlow)
		} else {
			r.turnAway(n, c, lineStood)
		}
	}
	if s.overdue > 0 && n.windowSize(r.now) > 0 {
		moved = append(moved, n.window.pick(n.sparePlaces)...)
	}
	for _, c := range moved {
		r.offer(n, c)
	}
	r.complainOfLink(n, s)
	suspected, hotSilent := n.silent(r.now, false), n.silent(r.now, true)
	late := r.now - overdue - n.link.Allowance(liveness.PacedHops)
	r.recall(s, func(c *call) bool {
		s.park(c, late)
		switch {
		case c.deadline <= expiry || hotSilent && c.impatient() && !(c.outcome.write && c.sent):
			return true
		case c.probe() || !suspected && c.at > late:
			return false
		}
		if leader := c.table.routes.at(c.req.Hash).leader; leader != nil && leader != n {
			n.probedOverdue = 0 // a node that has lost one partition without knowing it has likely lost more
			return true
		}
		if suspected {
			r.search(c.table, c.req.Hash, c.deadline)
		} else if r.now >= n.probedOverdue+probeOverdueGap+n.link.Allowance(liveness.PacedHops) || n.probedOverdue == 0 {
			// If the partition has no other traffic, its nodes watch each other only loosely, and would
			// take seconds to notice a pause or a cut. A probe ends that.
			n.probedOverdue = r.now
			r.probeMembers(c.table, c.req.Hash, nil)
		}
		return false
	})
}

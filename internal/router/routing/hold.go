package routing

import (
	"heatsink/internal/rpc/liveness"
	"heatsink/internal/rpc/wire"
	"slices"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/heat"
	"heatsink/internal/fairness/queue"
)

const (
	// maxHeld is what one router keeps for one leaderless partition: the slowest
	// failover's worth at 2,500 requests a second, were it the only router.
	maxHeld = 4096

	// Probes are spaced by up to a quarter of the time waited so far, within these bounds: a split's
	// election is caught within a few milliseconds, and a slow failover costs little traffic.
	shortestProbeGap, longestProbeGap = 2 * time.Millisecond, 32 * time.Millisecond
	// strangersFor is how long every member may deny all knowledge of the range, or be out
	// of reach, before the route is taken to be wholly stale.
	strangersFor = 250 * time.Millisecond
	// lostAfter is when members that know the range but find no leader may
	// themselves be out of date, having been removed from it.
	lostAfter = 2 * time.Second
	// longestFailover is the longest that the loss of one replica holds a request up.
	longestFailover = 2 * time.Second
	// A router finds a leader within findsLeader of an outage's end. A request that it has held for less may have come after that,
	// and is no part of the backlog. More can't be excused: most of a long outage's backlog is retries, which are young too.
	findsLeader = 250 * time.Millisecond
)

// A hold keeps the requests of a partition whose leader is unknown or silent, and looks for one that isn't.
// It lives until it has found one, or until the deadline of the last request that came.
//
// The requests themselves never go looking: a router sends each member one probe at a time
// however hard its clients retry, and no write is put in doubt by being sent to a corpse.
type hold struct {
	holdKey
	hash  uint64 // the one that is probed
	began time.Duration
	until time.Duration
	ended bool

	held   queue.Queue[*call] // by key, so that the key with the most loses if it is full
	former *node              // the leader as it began, which may still have tries; or nil
	asking []*node
	known  bool // some member has described the range
}

type holdKey struct {
	table  *Table
	within keyspace.Range // of the partition, as believed at the start
}

// search returns the hold of a hash's partition, and keeps it going until the given time at least.
func (r *Router) search(t *Table, hash uint64, until time.Duration) *hold {
	to := t.routes.at(hash)
	key := holdKey{t, to.route.Desc.Range()}
	h := r.holds[key]
	if h == nil {
		h = &hold{holdKey: key, hash: hash, began: r.now, former: to.leader, held: queue.Queue[*call]{MaxLen: maxHeld}}
		r.holds[key] = h
		r.askRound(h)
	}
	h.until = max(h.until, until)
	return h
}

// hold makes a call wait for a leader.
func (r *Router) hold(c *call) {
	h := r.search(c.table, c.req.Hash, c.deadline)
	flow := queue.Flow{ID: c.req.Hash}
	if h.held.Queued(flow) >= heat.Flood { // the key is hot, even if no leader ever said so
		c.req.Heat = max(c.req.Heat, 1)
	}
	if c.impatient() && r.now-h.began >= queue.HotPatience {
		r.shedder.Refused(r.now, c.req.Table, c.req.Hash) // or a long outage would end with its requests held among the others
		r.conclude(c, c.searchedInVain(r.now, r.holds))
		return
	}
	r.stats.Held++
	for _, evicted := range h.held.Push(queue.Request{Flow: flow, Cost: 1}, c) {
		r.stats.Evicted++
		evicted.turnedAway = holdFull
		r.finish(evicted, evicted.outcome.instead(busy))
	}
}

// searchedInVain returns the end of a call that may look for its leader no longer. A hot key's gives up sooner than a healthy node may
// stall, or a handover may take. So it is told that its partition is unreachable only once the router suspects that, or it has gone in circles.
func (c *call) searchedInVain(now time.Duration, holds map[holdKey]*hold) *wire.Reply {
	to := c.table.routes.at(c.req.Hash)
	h := holds[holdKey{c.table, to.route.Desc.Range()}]
	silent := func(n *node) bool { return n != nil && n.silent(now, false) }
	suspected := silent(to.leader) || h != nil && (silent(h.former) || now-h.began >= liveness.SuspectAfter)
	if suspected || c.outcome.tries > freeTries || now >= c.deadline-lastTry {
		return leaderless
	}
	return tooSlow
}

// found reports whether the requests have somewhere to go. After a split, that may be the holds of its pieces.
func (h *hold) found(now time.Duration) bool {
	to := h.table.routes.at(h.hash)
	return h.table.Dropped() || to.leader != nil && !to.leader.silent(now, true) || to.route.Desc.Range() != h.within
}

// askRound has the members probed, and sets the time of the next look. Those of
// all holds fall on multiples of their gaps, so that their probes share packets.
func (r *Router) askRound(h *hold) {
	r.probeMembers(h.table, h.hash, h)
	gap := shortestProbeGap
	for 2*gap <= min((r.now-h.began)/4, longestProbeGap) {
		gap *= 2
	}
	r.at(r.now.Truncate(gap)+gap, func() { r.lookAtHold(h) })
}

// lookAtHold turns out the requests that have no time left, and goes on looking for the leader.
func (r *Router) lookAtHold(h *hold) {
	if h.ended {
		return
	}
	if h.found(r.now) || r.now >= h.until {
		r.endHold(h)
		return
	}
	waited := r.now - h.began
	for _, c := range h.held.Sweep(func(c *call) bool { return r.now >= c.giveUp() || c.impatient() && waited >= queue.HotPatience }) {
		r.conclude(c, c.searchedInVain(r.now, r.holds))
	}
	r.askRound(h)
	if late := waited - r.account.Grace(); late >= lostAfter || late >= strangersFor && !h.known {
		r.refresh(h.table)
	}
}

// endHold lets everyone go. The leader's admission puts them in order.
func (r *Router) endHold(h *hold) {
	h.ended = true
	delete(r.holds, h.holdKey)
	if h.former != nil { // its tries are older than any of these
		h.former.nextReview = 0
		r.stir(h.former)
	}
	outage := r.now-h.began > longestFailover
	for _, c := range h.held.Drain() {
		c.held = r.now - c.began
		c.req.Stale = c.req.Stale || outage && c.held > findsLeader
		r.route(c)
	}
}

// beginAsking reports whether the node has yet to be asked.
func (h *hold) beginAsking(n *node) bool {
	if slices.Contains(h.asking, n) {
		return false
	}
	h.asking = append(h.asking, n)
	return true
}

// endAsking accepts nil.
func (h *hold) endAsking(n *node) {
	if h != nil {
		h.asking = slices.DeleteFunc(h.asking, func(other *node) bool { return other == n })
	}
}

// Leaderless counts, by table, the partitions whose leader has been sought since the given time or earlier.
func (r *Router) Leaderless(since time.Duration) map[*Table]uint32 {
	counts := map[*Table]uint32{}
	for _, h := range r.holds {
		if h.began <= since {
			counts[h.table]++
		}
	}
	return counts
}

package dispatch

import (
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/heat"
	"heatsink/internal/fairness/queue"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/wait"
)

const (
	// maxHeld is what one router keeps for one leaderless partition: the slowest
	// failover's worth at five times the default ceiling, were it the only router.
	maxHeld = 4096

	// Probes are spaced by a quarter of the time waited so far, within these bounds: a split's
	// election is caught within a few milliseconds, and a slow failover costs little traffic.
	shortestProbeGap, longestProbeGap = 2 * time.Millisecond, 50 * time.Millisecond
	// probeTimeout frees a member for the next probe. A live node answers at once.
	probeTimeout = time.Second
	// strangersFor is how long every member may deny all knowledge of the range, or be out
	// of reach, before the route is taken to be wholly stale.
	strangersFor = 250 * time.Millisecond
	// complainAfter is how long a leader is shunned before followers that still name it are
	// told so. With the silence before it, that is about when they would elect had it gone
	// silent for them too, so a mere stall costs no more elections than it did.
	complainAfter = 700 * time.Millisecond
	// lostAfter is when members that know the range but find no leader may
	// themselves be out of date, having been removed from it.
	lostAfter = 2 * time.Second
)

// A hold keeps the requests of a partition whose leader isn't known, and looks for it.
// It lives until it has found one, or until the deadline of the last request that came.
//
// The requests themselves never go looking: a router sends each member one probe at a time
// however hard its clients retry, and no write is put in doubt by being sent to a corpse.
// The table's mutex guards the fields.
type hold struct {
	table  *Table
	within keyspace.Range // of the partition, as believed at the start
	hash   uint64         // the one that is probed
	began  time.Time
	woken  chan struct{}

	held    queue.Queue[*call] // by key, so that the key with the most loses if it is full
	until   time.Time
	probing map[*node]bool
	known   bool // some member has described the range
}

// tryAfterHold waits for a leader, and then makes a try.
func (t *Table) tryAfterHold(c *call) *wire.Reply {
	t.enqueue(c)
	reply := <-c.done
	if reply == nil {
		reply, _ = t.tryLeader(c)
	}
	return reply
}

func (t *Table) enqueue(c *call) {
	t.mu.Lock()
	defer t.mu.Unlock()
	within := t.routes.at(c.req.Hash).route.Desc.Range()
	h := t.holds[within]
	if h == nil {
		h = &hold{table: t, within: within, hash: c.req.Hash, began: time.Now(),
			woken: make(chan struct{}, 1), held: queue.Queue[*call]{MaxLen: maxHeld}, probing: map[*node]bool{}}
		t.holds[within] = h
		go h.run()
	}
	if c.deadline.After(h.until) {
		h.until = c.deadline
	}
	flow := queue.Flow{ID: c.req.Hash}
	if h.held.Queued(flow) >= heat.Flood { // the key is hot, even if no leader ever said so
		c.req.Heat = max(c.req.Heat, 1)
	}
	if c.hot() && time.Since(h.began) >= queue.HotPatience {
		c.done <- leaderless
		return
	}
	t.metrics.held.Inc()
	for _, evicted := range h.held.Push(queue.Request{Flow: flow, Cost: 1}, c) {
		t.metrics.evicted.Inc()
		evicted.done <- busy
	}
}

func (h *hold) wake() { wait.Wake(h.woken) }

func (h *hold) run() {
	h.table.metrics.holds.Inc()
	defer h.table.metrics.holds.Dec()
	h.table.holding.Store(h, nil)
	defer h.table.holding.Delete(h)
	timer := time.NewTimer(0)
	defer timer.Stop()
	for h.release() {
		select {
		case <-h.woken:
		case <-timer.C:
			waited := time.Since(h.began)
			h.search(waited)
			timer.Reset(min(max(waited/4, shortestProbeGap), longestProbeGap))
		}
	}
}

// resolved reports whether the requests have somewhere to go. After a split,
// that may be the holds of its pieces.
func (h *hold) resolved() bool {
	to := h.table.routes.at(h.hash)
	return h.table.dropped || to.leader != nil || to.route.Desc.Range() != h.within
}

// release lets everyone go once there is a leader, whose admission puts them in order.
// It reports whether the hold is still needed.
func (h *hold) release() bool {
	t := h.table
	t.mu.Lock()
	defer t.mu.Unlock()
	if !h.resolved() && time.Now().Before(h.until) {
		return true
	}
	for _, c := range h.held.Drain() {
		c.done <- nil
	}
	delete(t.holds, h.within)
	return false
}

// search turns out the requests that have no time left, and asks round for the leader.
func (h *hold) search(waited time.Duration) {
	t := h.table
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	for _, c := range h.held.Sweep(func(c *call) bool { return !now.Before(c.giveUp()) || c.hot() && waited >= queue.HotPatience }) {
		c.done <- leaderless
	}
	if h.resolved() {
		return
	}
	route := t.routes.at(h.hash).route
	leader := route.Desc.Member(route.Leader)
	// A node may have been shunned long ago and not tried since, so it gets some probes first.
	complain := waited >= strangersFor && leader != nil && t.nodeAt(leader.Address).shunnedFor() >= complainAfter
	for _, m := range route.Desc.Members {
		if n := t.nodeAt(m.Address); !h.probing[n] {
			h.probing[n] = true
			go h.probe(n, complain && m != leader)
		}
	}
	if waited >= lostAfter || waited >= strangersFor && !h.known {
		t.refreshSoon()
	}
}

func (h *hold) probe(n *node, leaderUnreachable bool) {
	t := h.table
	reply := t.probe(n, h.hash, leaderUnreachable)
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(h.probing, n)
	h.known = h.known || len(reply.Routes) > 0
	if reply.Status == wire.Reply_DONE {
		t.routes.confirm(h.hash, n)
		h.wake()
	}
}

func (t *Table) probe(n *node, hash uint64, leaderUnreachable bool) *wire.Reply {
	t.metrics.probes.Inc()
	reply := n.exchange(&call{
		req:      &wire.Request{Table: t.id, Hash: hash, Kind: wire.Request_PROBE, LeaderUnreachable: leaderUnreachable},
		began:    time.Now(),
		deadline: time.Now().Add(probeTimeout),
		done:     make(chan *wire.Reply, 1),
	})
	t.heed(reply)
	return reply
}

// rouse probes every member of a partition on which a request is overdue. If it has no other traffic, its nodes
// watch each other only loosely, and would take seconds to notice a pause or a cut. A probe ends that.
func (t *Table) rouse(hash uint64) {
	to, _ := t.locate(hash)
	for _, m := range to.route.Desc.Members {
		go t.probe(t.nodeAt(m.Address), hash, false)
	}
}

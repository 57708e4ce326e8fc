package routing

import (
	"time"

	"heatsink/internal/rpc/liveness"
	"heatsink/internal/rpc/wire"
)

const (
	// maxProbes is the most in one round. A dead node's few hundred partitions take a few round trips.
	maxProbes = 64
	// fewestProbes is what a round may have however few tries there are.
	fewestProbes = 8
	// probeTimeout ends a round that isn't answered. A live node answers at once.
	probeTimeout = time.Second
)

// probes are the questions that a router has for one node: who leads this hash?
//
// They go in rounds, and a round begins only when the last has ended. So what a router sends in search of
// leaders is bounded by its connections, however many partitions have lost theirs, and falls as round trips grow.
type probes struct {
	waiting   []question // at most one for each hold, and one for an overdue try or each partition behind a bad link
	underWay  int
	nextRound time.Duration // not before, on a late network
}

type question struct {
	table *Table
	hash  uint64
	asker *hold // may be nil
}

// probeMembers asks the members of the hash's partition who leads it, except those that the hold is asking already.
func (r *Router) probeMembers(t *Table, hash uint64, asker *hold) {
	for _, m := range t.routes.at(hash).route.Desc.Members {
		n := r.nodeAt(m.Address)
		if n.stream == nil && r.now < n.nextDial || asker != nil && !asker.beginAsking(n) {
			continue
		}
		n.probes.waiting = append(n.probes.waiting, question{t, hash, asker})
		r.stir(n)
	}
}

// mostProbes is the size of a round. On a strained link it keeps to half of the tries that are usually under way.
// One connection that has lost a packet looks like a silent leader, and full rounds about its partitions
// would overflow the other links, whose leaders would then look silent too.
func (n *node) mostProbes(now time.Duration) int {
	if !n.link.Strained(now) {
		return maxProbes
	}
	return min(max(int(n.window.behind/2), fewestProbes), maxProbes)
}

// sendProbes begins a round, if it may.
func (r *Router) sendProbes(n *node) {
	p := &n.probes
	if p.underWay > 0 || len(p.waiting) == 0 {
		return
	}
	if r.now < p.nextRound {
		r.watch(n)
		return
	}
	p.nextRound = r.now + liveness.PacedHops*n.link.Pace()
	for most := n.mostProbes(r.now); len(p.waiting) > 0 && p.underWay < most; {
		q := p.waiting[0]
		p.waiting[0], p.waiting = question{}, p.waiting[1:]
		if q.asker != nil && q.asker.ended || n.stream == nil && r.now < n.nextDial {
			q.asker.endAsking(n)
			continue
		}
		c := &call{table: q.table, began: r.now, deadline: r.now + probeTimeout + n.link.Allowance(2), asker: q.asker}
		c.to = target{q.table.routes.at(q.hash).route, n}
		c.req = &wire.Request{Table: q.table.id, Hash: q.hash, Kind: wire.Request_PROBE}
		to := q.table.routes.presumed(q.hash)
		if complains, onlyBadLink := r.complains(q.asker, to.leader, n); complains {
			c.req.LeaderUnreachable, c.req.UnreachableReplica, c.req.OnlyBadLink = true, to.replicaOfLeader(), onlyBadLink
			r.noteOutOfReach(to.leader, onlyBadLink)
		}
		r.stats.Probes++
		p.underWay++
		r.transmit(n, c)
	}
}

// probed takes the end of a probe.
func (r *Router) probed(c *call, reply *wire.Reply) {
	n, h := c.to.leader, c.asker
	n.probes.underWay--
	r.stir(n)
	h.endAsking(n)
	if h == nil || h.ended {
		return
	}
	h.known = h.known || len(reply.Routes) > 0
	if reply.Status == wire.Reply_DONE && !h.found(r.now) {
		h.table.routes.confirm(h.hash, n)
	}
	if h.found(r.now) {
		r.endHold(h)
	}
}

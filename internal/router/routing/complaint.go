package routing

import (
	"maps"
	"slices"
	"time"

	"heatsink/internal/rpc/liveness"
	"heatsink/internal/rpc/wire"
)

// A leader may be well in its followers' eyes, and useless to a router: it is silent to it, or the link between them is bad.
// The router then complains to the followers, which ask for its place. It also tells control, which would otherwise
// see a node that leads too little, and give it more.
const (
	// complaintGap spaces the complaints about the partitions behind a bad link.
	complaintGap = 200 * time.Millisecond
	// A node that was complained of gets no more requests, so it is pinged every recheckGap until it is well.
	// After recheckFor it has probably left the cluster. If it hasn't, the next complaint starts that again.
	recheckGap, recheckFor = time.Second, time.Hour
)

type complaint struct {
	at          time.Duration
	onlyBadLink bool
}

// ReaderBehind says for how long the router has had more to read on the stream than it could. Call it before [Router.Receive].
func (s *Stream) ReaderBehind(length time.Duration) { s.node.link.Unread(length) }

// complains reports whether a probe is to tell a follower that its leader is of no use to this router. The hold may be nil.
// A router that has heard nobody can't blame any one: its complaints would all arrive as the network came back.
func (r *Router) complains(h *hold, leader, follower *node) (complains, onlyBadLink bool) {
	switch {
	case leader == nil || leader == follower || r.now < r.account.Rejoining(r.now):
		return false, false
	case r.silentTooLong(h, leader, follower): // first, since a link may still count as bad after it has fallen silent
		return true, false
	}
	bad := leader.link.Bad(r.now) && !follower.link.Late()
	return bad, bad
}

// silentTooLong reports whether a leader's silence calls for a complaint.
// A node may have fallen silent long ago and not been tried since, so it gets some probes first.
func (r *Router) silentTooLong(h *hold, leader, follower *node) bool {
	switch {
	case h == nil || r.now-h.began < strangersFor+r.account.Grace():
		return false
	case leader.link.Pace() > 0 || leader.link.Strained(r.now) && follower.link.StrainedSince(r.now-leader.link.Silence(r.now)):
		// On a full network, TCP's backoff alone can keep a connection silent until it is replaced. The new one gets its chance.
		// A hiccup that was over before the silence began is no sign of such a network.
		return leader.silentFor(r.now) >= liveness.RedialAfter+liveness.ComplainAfter
	}
	return leader.silentFor(r.now) >= liveness.ComplainAfter
}

// complainOfLink probes the partitions that have tries on a bad link. No hold does, since their leader isn't silent.
func (r *Router) complainOfLink(n *node, s *Stream) {
	if !n.link.Bad(r.now) || r.now < n.nextComplaint {
		return
	}
	n.nextComplaint = r.now + complaintGap
	probed := map[*target]bool{}
	for _, id := range slices.Sorted(maps.Keys(s.tries)) {
		c := s.tries[id]
		if to := c.table.routes.at(c.req.Hash); !c.probe() && to.leader == n && !probed[to] && len(probed) < maxProbes {
			probed[to] = true
			r.probeFollowers(c.table, c.req.Hash)
		}
	}
}

// probeFollowers passes over any that has a full round of questions waiting, which bounds those.
func (r *Router) probeFollowers(t *Table, hash uint64) {
	to := t.routes.at(hash)
	for _, m := range to.route.Desc.Members {
		if n := r.nodeAt(m.Address); n != to.leader && len(n.probes.waiting) < maxProbes {
			n.probes.waiting = append(n.probes.waiting, question{t, hash, nil})
			r.stir(n)
		}
	}
}

// replicaOfLeader returns zero if the route doesn't have the leader for a member.
func (t *target) replicaOfLeader() uint64 {
	members := t.route.Desc.Members
	if i := slices.IndexFunc(members, func(m *wire.Member) bool { return m.Address == t.leader.address }); i >= 0 {
		return members[i].Replica
	}
	return 0
}

func (r *Router) noteOutOfReach(n *node, onlyBadLink bool) {
	if _, known := r.outOfReach[n.address]; !known {
		r.at(r.now+recheckGap, func() { r.recheck(n) })
	}
	r.outOfReach[n.address] = complaint{r.now, onlyBadLink}
}

// recheck pings a node that is out of reach, or finds that it no longer is.
func (r *Router) recheck(n *node) {
	if well := !n.silent(r.now, false) && !n.link.Late(); well || r.now-r.outOfReach[n.address].at >= recheckFor {
		delete(r.outOfReach, n.address)
		return
	}
	if n.stream == nil {
		r.dial(n)
	}
	r.sendPing(n, n.stream)
	r.watch(n)
	r.at(r.now+recheckGap+n.link.Allowance(1), func() { r.recheck(n) })
}

// OutOfReach returns, in order, the addresses of the nodes that the router has complained of, and still can't use.
func (r *Router) OutOfReach() []string { return slices.Sorted(maps.Keys(r.outOfReach)) }

// BadLinks returns those of them of which it last complained only for a bad link.
func (r *Router) BadLinks() []string {
	return slices.DeleteFunc(r.OutOfReach(), func(address string) bool { return !r.outOfReach[address].onlyBadLink })
}

package placement

import "slices"

// A node that is far later than its peers hands over what it leads, and says that it is slow until it has passed a probe (package peers).
// Meanwhile it gets no leaders, and replicas only for want of another node or zone. After the grace its replicas are moved, as a dead node's are.
//
// They still work, so that is never worth a risk. It goes at the pace of balancing, between nodes that keep up, and keeps the zones apart.

// fewSlow bounds the part of a cluster that is emptied: one node in so many, or one in all.
// If more are slow, the cause is probably one that they share, and the rest couldn't carry their load.
const fewSlow = 5

// staySlow returns the nodes that have had their grace. That begins anew while too many are slow.
func (pl *plan) staySlow() (slow []*node) {
	for _, n := range pl.nodes {
		if !n.congestion.slow {
			n.slowness = imbalance{}
		} else if n.condition.running() { // a report that its full link has lost doesn't begin the grace anew
			slow = append(slow, n)
		}
	}
	few := len(slow) <= max(1, running(pl.nodes)/fewSlow)
	return slices.DeleteFunc(slow, func(n *node) bool { return !n.slowness.persists(few, n, pl.now, pl.grace(n)) })
}

func (pl *plan) leaveSlowNodes() {
	attempts := 0
	for _, n := range pl.staySlow() {
		for _, p := range slices.Clone(n.partitions) {
			if !p.steerable() || p.degraded() || pl.now < p.stayUntil || !p.leader.congestion.keepsUp() || !p.leader.hasRoom(p, balanceTraffic) {
				continue
			}
			if attempts++; pl.moves >= maxMoves/2 || attempts > maxAttempts {
				return
			}
			others := p.without(n)
			to := pl.chooseFree(p, n, balanceTraffic)
			if to != nil && to.congestion.keepsUp() && to.sharesZone(others) <= n.sharesZone(others) {
				pl.take(Move, p, n, to, "its node stays slow")
			}
		}
	}
}

// slowRank sorts slow nodes last.
func (n *node) slowRank() int {
	if n.congestion.slow {
		return 1
	}
	return 0
}

// hasSlowSeat is like degraded: the partition may stay unhealthy for long, and its leadership may move all the same.
func (p *partition) hasSlowSeat() bool {
	return slices.ContainsFunc(p.seats, func(n *node) bool { return n.congestion.slow })
}

package placement

import (
	"slices"
	"time"
)

// gatherRest keeps balancing from parting two partitions while they are being brought together.
const gatherRest = 10 * time.Second

// Together reports whether two partitions are on the same nodes, with no step under way.
func (c *Cluster) Together(a, b ID) bool {
	p, q := c.partitions[a], c.partitions[b]
	return p.steerable() && q.steerable() && p.strays(q) == nil
}

// strays returns the partition's seats that the other doesn't have.
func (p *partition) strays(other *partition) (strays []*node) {
	for _, n := range p.seats {
		if !slices.Contains(other.seats, n) {
			strays = append(strays, n)
		}
	}
	return strays
}

// Gather plans the next step that brings a partition to the nodes and the leader of another, as a merge needs.
// It plans none once they have arrived, and none while they, or the nodes, have other things to do.
func (c *Cluster) Gather(id, with ID, now time.Duration) (steps []Step, arrived bool) {
	const reason = "it is to merge with a neighbour"
	p, host := c.partitions[id], c.partitions[with]
	if c.awaitsSeparation(p, now) || c.awaitsSeparation(host, now) {
		return nil, false
	}
	p.restUntil, host.restUntil = max(p.restUntil, now+gatherRest), max(host.restUntil, now+gatherRest)
	p.home, p.mergingUntil, host.mergingUntil, p.gatheredUntil = host.cell(), now+gatherRest, now+gatherRest, now+gatherRest
	if !p.steerable() || !host.steerable() || p.degraded() || slices.ContainsFunc(host.seats, func(n *node) bool { return n.condition != Up }) || host.leader.cutFrom(p.seats...) > 0 {
		return nil, false
	}
	pl := &plan{Cluster: c, now: now}
	if p.leader != host.leader && slices.Contains(p.seats, host.leader) {
		pl.take(Transfer, p, p.leader, host.leader, reason)
	} else if from, to := p.nextMove(host); from == nil {
		return nil, true
	} else if !to.congestion.slow && c.obstacles(p, to, p.seats) == 0 && to.hasRoom(p, balanceTraffic) && p.leader.hasRoom(p, balanceTraffic) && c.moves < maxMoves/2 {
		pl.take(Move, p, from, to, reason)
	}
	return pl.steps, false
}

// nextMove keeps the replicas in different zones on the way. Apart from that, the host's
// leader gets one first, so that the leadership changes hands only once.
func (p *partition) nextMove(host *partition) (from, to *node) {
	least := 0
	for _, leaver := range p.strays(host) {
		for _, newcomer := range host.strays(p) {
			cost := 4 * newcomer.sharesZone(p.without(leaver))
			if leaver == p.leader {
				cost += 2
			}
			if newcomer != host.leader {
				cost++
			}
			if from == nil || cost < least {
				from, to, least = leaver, newcomer, cost
			}
		}
	}
	return from, to
}

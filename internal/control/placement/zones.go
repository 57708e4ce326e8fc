package placement

import (
	"slices"
	"time"
)

// A partition with two replicas in one zone is lost with that zone. It gets like that by being repaired or made while another zone is down.
// Spreading it again is a repair. So it goes at a repair's pace, waits for none of balancing's rests, and comes before a merge.

// separate moves replicas out of the zones that hold another of the same partition.
func (pl *plan) separate() {
	zones, attempts := pl.openZones(pl.now), 0
	for _, n := range pl.nodes {
		if !n.condition.running() || !pl.maySearch(n, n.zoneImbalance) {
			continue
		}
		var crowded []*partition
		for _, p := range n.partitions {
			if p.separableFrom(n, zones) {
				crowded = append(crowded, p)
			}
		}
		n.zoneImbalance.persists(len(crowded) > 0, n, pl.now, 0)
		for _, p := range crowded {
			// The other replica in the zone goes, sooner than the leader's.
			if p.leader == n || !p.steerable() || pl.now < p.stayUntil || !p.leader.hasRoom(p, urgentTraffic) {
				continue
			}
			if attempts++; pl.moves >= maxMoves/2 || attempts > maxAttempts {
				return
			}
			others := p.without(n)
			to := pl.chooseFree(p, n, urgentTraffic)
			if to != nil && to.sharesZone(others) < n.sharesZone(others) {
				pl.take(Move, p, n, to, "another replica is in the same zone")
			}
		}
	}
}

// chooseFree returns the best node to take over a replica, or nil if that one can't take it now.
func (pl *plan) chooseFree(p *partition, from *node, traffic int) *node {
	free := func(n *node) bool { return n.hasRoom(p, traffic) && !n.mayFillAgain(pl.now) }
	to := pl.choose(p, p.without(from), p.cell(), peersForRepair, func(n *node) int {
		if free(n) {
			return 0
		}
		return 1
	})
	if to == from || to.condition != Up || !free(to) || pl.obstacles(p, to, p.without(from)) > 0 {
		return nil
	}
	return to
}

// openZones returns a node that can take replicas for each of a few zones. So many are enough to hold one that a partition lacks.
func (c *Cluster) openZones(now time.Duration) (nodes []*node) {
	for _, n := range c.nodes {
		if n.condition == Up && n.fits(nil) && !n.mayFillAgain(now) && n.sharesZone(nodes) == 0 {
			if nodes = append(nodes, n); len(nodes) == Replicas {
				break
			}
		}
	}
	return nodes
}

// separableFrom reports whether the partition would have fewer replicas in one zone, if the one on n went to one of the open zones.
func (p *partition) separableFrom(n *node, zones []*node) bool {
	shared := n.sharesZone(p.seats)
	return shared > 0 && !p.degraded() && slices.ContainsFunc(zones, func(to *node) bool {
		return to.sharesZone(p.seats) < shared && !slices.Contains(p.seats, to) && to.fits(p)
	})
}

// awaitsSeparation reports whether separate has work to do on the partition.
func (c *Cluster) awaitsSeparation(p *partition, now time.Duration) bool {
	return slices.ContainsFunc(p.seats, func(n *node) bool {
		return n.sharesZone(p.seats) > 0 && p.separableFrom(n, c.openZones(now))
	})
}

package placement

import (
	"slices"
	"time"
)

// A node that returns with an empty disk is refilled by its partitions' leaders, which all begin at once and don't wait for control.
// Nearly all of those refills are only waiting for that one node. So they are no steps, and are charged to it alone: not to their
// senders, nor to the limit on moves. What still waits after a while is dealt out to other nodes, as a dead node's replicas are.
// See journal/repairs-side-by-side.md.
type refills struct {
	count  int
	spread bool // leaders know how to hand one to another node
}

// refillRisk is just under a dead node's, since a refill will end even if nothing is done.
const refillRisk = 8

// refillPatience spares a small node's replicas from being copied twice, away and back. Unlike a grace, it waits for no disk to return.
const refillPatience = 20 * time.Second

// SpreadRefills says whether other nodes may take over refills.
func (c *Cluster) SpreadRefills(allowed bool) { c.refills.spread = allowed }

func (p Partition) refilling() bool { return slices.Contains(p.Voters, p.Joining) }

// backlogged reports whether the node has more refills than it would be given moves.
func (n *node) backlogged() bool { return n.refillTraffic > urgentTraffic }

// mayLeave reports whether the partition's replica on a node that toEmpty has named can be moved now.
func (pl *plan) mayLeave(p *partition, n *node) bool {
	if p.refill != n {
		return p.steerable() && n.mustEmpty()
	}
	return pl.refills.spread && (n.backlogged() || n.wantsNoRefill()) && pl.now >= max(p.refillSince+min(pl.leastGrace, refillPatience), p.stayUntil) && p.led()
}

// wantsNoRefill reports whether the node's refills will never end, or are not worth ending. Their leaders would go on trying.
func (n *node) wantsNoRefill() bool { return n.condition == Draining || n.condition == Full }

func (n *node) mustEmpty() bool {
	return n.condition >= Dead || n.wantsNoRefill()
}

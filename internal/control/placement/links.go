package placement

import (
	"slices"
	"time"
)

// A replica that its leader can't reach takes no writes, however well its node is. So none is put across a link
// that is known to be cut, and those that are across one are mended after the grace, as a dead node's are.
//
// A move can also fail for a reason that no report shows. That is held against its target, for that partition.

const (
	// failureLasts is how long a move that was given up is remembered.
	failureLasts = 2 * time.Minute
	// One failure may be chance. After so many, another node is preferred even if it shares a zone with a replica.
	hopelessAfter = 2
)

// A cut is a link that one of its ends, or each, has given up.
type cut struct {
	since     time.Duration
	witnesses []*node
}

// A failure is a move that its leader began, and gave up.
type failure struct {
	to *node
	at time.Duration
}

// SetCuts takes a node's word that it can't reach these others, though they are up.
func (c *Cluster) SetCuts(address string, others []string, now time.Duration) {
	n := c.node(address)
	for other, k := range n.cuts {
		if k.witnesses = remove(k.witnesses, n); len(k.witnesses) == 0 && !slices.Contains(others, other.address) {
			delete(n.cuts, other)
			delete(other.cuts, n)
		}
	}
	for _, address := range others {
		other := c.node(address)
		if n.cuts[other] == nil {
			n.cuts[other] = &cut{since: now}
			other.cuts[n] = n.cuts[other]
		}
		n.cuts[other].witnesses = append(n.cuts[other].witnesses, n)
	}
}

// forgetCuts is for a node that is down, and so no longer says which it has.
func (n *node) forgetCuts() {
	for other := range n.cuts {
		delete(other.cuts, n)
	}
	clear(n.cuts)
}

// CutFrom returns the running nodes to which a running node has no link, in order.
func (c *Cluster) CutFrom(address string) (others []string) {
	if n := c.byAddress[address]; n != nil {
		for other := range n.cuts {
			others = append(others, other.address)
		}
	}
	slices.Sort(others)
	return others
}

// cutFrom counts those of the others to which n has no link.
func (n *node) cutFrom(others ...*node) (count int) {
	for _, other := range others {
		if n.cuts[other] != nil {
			count++
		}
	}
	return count
}

func (c *Cluster) noteFailure(p *partition, to *node) {
	p.failures = append(slices.DeleteFunc(p.failures, c.forgiven), failure{to, c.planned})
}

func (c *Cluster) forgiven(f failure) bool { return c.planned-f.at >= failureLasts }

// failures counts the moves of a partition to n that have lately been given up. A new partition is nil.
func (c *Cluster) failures(p *partition, n *node) (count int) {
	if p != nil {
		for _, f := range p.failures {
			if f.to == n && !c.forgiven(f) {
				count++
			}
		}
	}
	return count
}

// obstacles counts the reasons to expect that a replica on n would be of no use to the others. A disk without room outweighs any cuts.
func (c *Cluster) obstacles(p *partition, n *node, others []*node) int {
	count := n.cutFrom(others...) + c.failures(p, n)/hopelessAfter
	if p != nil && !n.fits(p) {
		count += Replicas
	}
	return count
}

// mendCuts sees to the replicas that have been cut from their leaders for the grace.
func (pl *plan) mendCuts() {
	attempts := 0
	for _, n := range pl.nodes {
		if len(n.cuts) == 0 {
			continue
		}
		for _, p := range slices.Clone(n.partitions) {
			if k := n.cuts[p.leader]; k == nil || pl.now-k.since < pl.grace(n) || !p.steerable() || pl.now < p.stayUntil {
				continue
			}
			if attempts++; pl.moves >= maxMoves/2 || attempts > maxAttempts {
				return
			}
			pl.mendCut(p, n)
		}
	}
}

// mendCut prefers a new leader, which takes no copying. If that was just tried, it has been refused or undone.
func (pl *plan) mendCut(p *partition, n *node) {
	const reason = "its leader can't reach one of its replicas"
	for _, to := range p.seats {
		if to.cutFrom(p.seats...) == 0 && to.condition == Up && !to.congestion.slow && !to.harderToReach(p.leader, pl.now) && pl.now >= p.bridgedUntil {
			pl.transfer(p.leader, choice{p: p, to: to, reason: reason})
			p.bridgedUntil = pl.now + leaderRest
			return
		}
	}
	if to := pl.chooseFree(p, n, urgentTraffic); to != nil && p.leader.hasRoom(p, urgentTraffic) {
		pl.take(Move, p, n, to, reason)
	}
}

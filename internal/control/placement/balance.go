package placement

import (
	"cmp"
	"slices"
	"time"
)

// A weight is what a partition costs a node, in idle partitions. Bulk and heat are kept
// apart so that idle partitions aren't shuffled about to make up for one hot one.
type weight struct{ bulk, heat float64 }

const (
	bytesUnit = 64 << 20 // weighs as much as an idle partition
	loadUnit  = 25       // and so do this many units a second
)

// Why balancing comes to rest. A step must narrow the gap between two nodes without
// reversing it, so each one lowers the sum of the squares of all nodes' weights. And it
// isn't set off by noise: the gap must be wide, and must last.
const (
	bulkTolerance = 0.1 // as a part of the heavier node's weight
	heatTolerance = 0.25
	leastHeatGap  = 200 / loadUnit // less load than this slows nobody
	margin        = 1.5            // times the weight that would move

	leaderPatience  = 3 * time.Second // leaders go first, since they move no data
	replicaPatience = 8 * time.Second
	leaderRest      = 20 * time.Second // of a partition, after a step
	replicaRest     = time.Minute
)

const (
	// transfersPerPlan is the weight of the leaders that one node gives up at a time.
	transfersPerPlan = 16
	// targetsPerZone is how many of a zone's lightest nodes are offered replicas.
	targetsPerZone = 8
	// searchRest, for each of its replicas, follows a search of a node that found nothing.
	// It bounds the work spent on an imbalance that can't be mended.
	searchRest = 10 * time.Millisecond
	// Each cell has its turn in one of mostTurns plans, which is about as long as a full node rests.
	// A rest is cut short by up to turnSlack, sooner than have the node miss a turn.
	mostTurns, turnSlack = 10, time.Second
)

// A disk can also be full for want of inodes or compactions, which its size doesn't show. Once relieved, it would be filled again at once.
// For a while it is given no more than a part of what it then held.
const overfilledRest, overfilledPart = time.Hour, 0.75

func (n *node) mayFillAgain(now time.Duration) bool {
	return now < n.overfilledUntil && n.held.bulk >= overfilledPart*n.filledAt
}

func (w weight) total() float64 { return w.bulk + w.heat }

func (w *weight) add(other weight, sign int) {
	w.bulk += float64(sign) * other.bulk
	w.heat += float64(sign) * other.heat
}

func (p *partition) ledWeight() weight { return weight{1, p.Load / loadUnit} }
func (p *partition) heldWeight() weight {
	return weight{1 + float64(p.Bytes)/bytesUnit, p.Load / loadUnit}
}

// gain is how much better the balance would be if w went from one node to the other,
// or zero if that isn't worth a step.
func gain(w, from, to weight) float64 {
	wide := func(w, from, to, tolerance float64) bool { return from-to > max(margin*w, tolerance*from) }
	forBulk := wide(w.bulk, from.bulk, to.bulk, bulkTolerance)
	forHeat := w.heat >= 1 && from.heat-to.heat >= leastHeatGap && wide(w.heat, from.heat, to.heat, heatTolerance)
	if !forBulk && !forHeat || !wide(w.total(), from.total(), to.total(), 0) {
		return 0
	}
	return w.total() * (from.total() - to.total() - w.total())
}

// mayGain reports whether any weight could be worth a step.
func mayGain(from, to weight) bool {
	return gain(weight{1, 0}, from, to) > 0 || gain(weight{1, 1}, from, to) > 0
}

// An imbalance is a step that a node could take, which is acted on only once it has lasted.
type imbalance struct {
	seen      bool
	since     time.Duration
	restUntil time.Duration
}

// persists notes whether a search of n found a step, and reports whether to take it.
func (b *imbalance) persists(found bool, n *node, now, patience time.Duration) bool {
	if !found {
		*b = imbalance{restUntil: now + time.Duration(len(n.partitions))*searchRest}
	} else if !b.seen {
		*b = imbalance{seen: true, since: now}
	}
	return found && now-b.since >= patience
}

// maySearch reports whether to look for a step of the node's. Cells take turns at that, or all nodes' rests would end together,
// and one plan would walk every partition while reports and changes wait. A node that has found a step goes on.
func (pl *plan) maySearch(n *node, b imbalance) bool {
	turns := min(pl.cells.count, mostTurns)
	if turns == 0 || b.seen {
		return pl.now >= b.restUntil
	}
	return n.cell%turns == pl.cells.plans%turns && pl.now+turnSlack >= b.restUntil
}

// A choice is the best step that a search has found so far.
type choice struct {
	p      *partition
	to     *node
	gain   float64
	reason string
}

func (c *choice) consider(other choice) {
	if other.gain > c.gain {
		*c = other
	}
}

func (pl *plan) balance() {
	nodes := slices.DeleteFunc(slices.Clone(pl.nodes), func(n *node) bool { return !n.condition.running() })
	slices.SortStableFunc(nodes, func(a, b *node) int { return cmp.Compare(a.held.total(), b.held.total()) })
	pl.cells.plans++
	var targets []*node
	inZone := map[cellZone]int{}
	for _, n := range nodes {
		if n.condition == Full {
			n.overfilledUntil = pl.now + overfilledRest
		}
		if place := (cellZone{n.cell, n.zone}); n.condition == Up && !n.congestion.slow && n.fits(nil) && inZone[place] < targetsPerZone {
			inZone[place]++
			targets = append(targets, n)
		}
	}
	for _, n := range slices.Backward(nodes) {
		pl.relieve(n)
		pl.shedLeaders(n)
		pl.shedReplicas(n, targets)
	}
}

type role bool

const leading, following role = true, false

// search calls visit with the partitions that n leads, or else follows, and that may be disturbed. It starts at a
// random one, so that ties don't send a whole table the same way.
func (pl *plan) search(n *node, as role, visit func(*partition)) {
	start := pl.rand.IntN(len(n.partitions) + 1)
	for i := range n.partitions {
		p := n.partitions[(start+i)%len(n.partitions)]
		if role(p.leader == n) == as && pl.now >= p.restUntil && p.steerable() && (p.Healthy || p.degraded() || p.hasSlowSeat()) {
			visit(p)
		}
	}
}

// degraded reports whether one of the partition's nodes is down. Its leadership may move all the same:
// repair takes minutes, and the survivor with the longer logs may have won every election.
func (p *partition) degraded() bool { return running(p.seats) < len(p.seats) }

func (pl *plan) shedLeaders(n *node) {
	if !pl.maySearch(n, n.leaderImbalance) {
		return
	}
	for shed := 0.0; shed < transfersPerPlan; {
		c := pl.bestTransfer(n)
		if !n.leaderImbalance.persists(c.p != nil, n, pl.now, leaderPatience) {
			return
		}
		pl.transfer(n, c)
		shed += min(c.p.ledWeight().total(), transfersPerPlan/2)
	}
}

func (pl *plan) transfer(from *node, c choice) {
	pl.take(Transfer, c.p, from, c.to, c.reason)
	c.p.restUntil = pl.now + leaderRest
}

// mayLeadMore is false of a node that is busy with a repair, whose network is no better, or that a router or one of the replicas can't reach.
func (n *node) mayLeadMore(p *partition, now time.Duration) bool {
	return n.traffic <= balanceTraffic && n.fitToLead(p, now)
}

func (n *node) fitToLead(p *partition, now time.Duration) bool {
	return n.condition == Up && n.hasNetworkFor(p.leader) && !n.harderToReach(p.leader, now) && n.cutFrom(p.seats...) <= p.leader.cutFrom(p.seats...)
}

// welcomesLeader is also false of a node that has lately had to be relieved. It is for transfers that only even things out.
func (n *node) welcomesLeader(p *partition, now time.Duration) bool {
	return n.welcomesLeaderWithin(balanceTraffic, p, now)
}

func (n *node) welcomesLeaderWithin(traffic int, p *partition, now time.Duration) bool {
	return n.traffic <= traffic && n.fitToLead(p, now) && now >= max(n.congestion.sparedUntil, n.badLinkUntil)
}

func (pl *plan) bestTransfer(n *node) (best choice) {
	pl.search(n, leading, func(p *partition) {
		for _, to := range p.seats {
			if to.condition != Up {
				continue
			}
			if n.condition == Draining {
				best.consider(choice{p, to, 1 / (1 + to.led.total()), "its node is being drained"})
			} else if to.welcomesLeader(p, pl.now) {
				best.consider(choice{p, to, gain(p.ledWeight(), n.led, to.led), "its node leads more than its share"})
			}
		}
	})
	return best
}

func (pl *plan) shedReplicas(n *node, targets []*node) {
	if !pl.maySearch(n, n.replicaImbalance) {
		return
	}
	for shed := 0; shed < balanceTraffic && pl.moves < maxMoves/2; {
		c, blocked := pl.bestMove(n, targets)
		if !n.replicaImbalance.persists(c.p != nil || blocked, n, pl.now, replicaPatience) || c.p == nil {
			return
		}
		pl.take(Move, c.p, n, c.to, c.reason)
		c.p.settledUntil = pl.now + replicaRest
		shed += c.p.traffic()
	}
}

// bestMove also reports whether a step was passed over only because others are under way.
// It leaves leaders' replicas alone, since moving one would cost a transfer as well.
// A replica goes to a target in its partition's cell.
func (pl *plan) bestMove(n *node, targets []*node) (best choice, blocked bool) {
	lighter := map[int][]*node{} // by cell
	for _, to := range targets {
		if !to.mayFillAgain(pl.now) && mayGain(n.held, to.held) {
			lighter[to.cell] = append(lighter[to.cell], to)
		}
	}
	pl.search(n, following, func(p *partition) {
		if p.bound && n.cell != p.cell() {
			return // it is to leave the cell
		}
		candidates := lighter[p.cell()]
		if !p.Healthy || pl.now < p.settledUntil || p.leader.congestion.late() || len(candidates) == 0 {
			return
		}
		others := p.without(n)
		for _, to := range candidates {
			c := choice{p, to, gain(p.heldWeight(), n.held, to.held), "its node holds more than its share"}
			if c.gain <= best.gain || to.sharesZone(others) > n.sharesZone(others) || slices.Contains(p.seats, to) ||
				to.congestion.late() || to.extraPeers(others, maxPeers) > 0 || pl.obstacles(p, to, others) > 0 {
				continue
			}
			if to.hasRoom(p, balanceTraffic) && p.leader.hasRoom(p, balanceTraffic) {
				best.consider(c)
			} else {
				blocked = true
			}
		}
	})
	return best, blocked
}

package placement

import "time"

// Weights take all nodes to be alike, and they aren't: one has a slower processor, or a noisy
// neighbour, or larger items to send. That matters only once it falls behind, and then requests queue for it or for its link.
const (
	// congestedDelay is several times the queueing of a node that is busy and keeps up.
	congestedDelay = time.Millisecond
	// congestedPace is more than a link needs that keeps up by batching.
	congestedPace = 20 * time.Millisecond
	// congestedReports, in a row, rule out a passing stall.
	congestedReports = 2
	// A leader goes only to a node whose delay is this many times shorter, so nothing moves when all are behind.
	reliefRatio = 3
	// Or to one that is less late at all, and leads this many times less. That ends well before the two are even, so leaders don't go back and forth.
	idleRatio = 2
	// A node gives up at most this share of its load until it has reported again. That takes at most
	// the same share of its leaders, or so many steps if that is more.
	reliefShare, reliefSteps = 1.0 / 3, 8
	// sparedFor is how long it is then given no leaders for having too few by weight.
	sparedFor = time.Minute
	// outOfReachFor outlasts a lost report of a router's.
	outOfReachFor = 3 * time.Second
)

// congestion is what a node has lately said of its queue, and of its network.
type congestion struct {
	queueing         time.Duration
	reports          int    // in a row that were congested
	heard, confirmed uint64 // by Cluster.reports: its latest, and the one that made congestedReports
	handled          bool   // the last of them
	sparedUntil      time.Duration
	pace, ambient    time.Duration
	slow             bool
}

// SetCongestion takes a node's report of how long requests wait for it, of how late its network is, and of whether it has given up leading for that.
func (c *Cluster) SetCongestion(address string, queueing, pace time.Duration, slow bool) {
	g := &c.node(address).congestion
	g.queueing, g.slow, g.handled = queueing, slow, false
	g.pace = max(pace, g.pace/2) // lateness comes and goes while the load is near a limit
	g.reports++
	if queueing < congestedDelay && pace < congestedPace {
		g.reports = 0
	}
	c.reports++
	g.heard = c.reports
	if g.reports == congestedReports {
		g.confirmed = g.heard
	}
}

// SetAmbientPace takes the part of a node's pace that is no sign of a load. On crowded hosts every node has some.
func (c *Cluster) SetAmbientPace(address string, pace time.Duration) {
	c.node(address).congestion.ambient = pace
}

// SetOutOfReach takes a router's word that it can't use the node.
func (c *Cluster) SetOutOfReach(address string, now time.Duration) {
	if n := c.byAddress[address]; n != nil {
		n.outOfReachUntil = now + outOfReachFor
	}
}

// SetBadLink takes a router's word that its link to the node is bad. The node then gets no leaders for the sake of balance,
// even from one that is no better off: that router's complaints would move them on, and upset the balance again.
// A router that is late on all of its links calls none of them bad, and so stops no balancing.
func (c *Cluster) SetBadLink(address string, now time.Duration) {
	if n := c.byAddress[address]; n != nil {
		n.badLinkUntil = now + outOfReachFor
	}
}

// harderToReach reports whether a leader that moved here would be lost to some router. Between two nodes that are
// both out of somebody's reach there is nothing to choose, so a router that reaches none stops no balancing.
func (n *node) harderToReach(from *node, now time.Duration) bool {
	return now < n.outOfReachUntil && now >= from.outOfReachUntil
}

func (g *congestion) delay() time.Duration { return max(g.queueing, g.pace) }

func (g *congestion) late() bool { return g.pace > g.ambient+congestedDelay }

// keepsUp is true of a node that is only a little late, as busy ones often are.
func (g *congestion) keepsUp() bool {
	return g.queueing < congestedDelay && g.pace < congestedPace && !g.slow
}

// sharesLatenessOf reports whether the node may be late only because the other is. Each measures its lateness on its links to the rest,
// so one that leads far less, as after it was slow, seems nearly as late as those that are overloaded with its share.
// Load alone is no evidence of that: as traffic begins or surges, nodes report theirs at different times.
func (n *node) sharesLatenessOf(from *node) bool {
	return n.led.bulk < from.led.bulk/idleRatio && n.led.heat < from.led.heat/idleRatio && n.congestion.pace < from.congestion.pace
}

// relief is how much sooner requests would be served here, if the node has said that it has room since the other was known to be congested.
// Each reports once a second, so as an overload of all begins, the first to tell of it seems to be alone.
// And one that is any later than is usual for it has no room: among such nodes, leaders would go round and round.
func (n *node) relief(from *node) time.Duration {
	g := &n.congestion
	switch {
	case g.heard <= from.congestion.confirmed:
		return 0
	case !g.late():
		return from.congestion.delay() - reliefRatio*g.delay()
	case n.sharesLatenessOf(from):
		return from.congestion.delay() - reliefRatio*g.queueing
	default:
		return 0
	}
}

// hasNetworkFor reports whether a leader would be better off here than where it is. When all are late, moving any only adds work.
func (n *node) hasNetworkFor(from *node) bool {
	return !n.congestion.slow && (n.congestion.pace <= max(from.congestion.pace/reliefRatio, congestedDelay) || n.sharesLatenessOf(from))
}

// relieve gives some of a congested node's leaders to nodes that keep up.
func (pl *plan) relieve(n *node) {
	g := &n.congestion
	if g.reports < congestedReports || g.handled || g.slow { // a slow node hands everything over by itself
		return
	}
	g.handled = true
	room := reliefShare * n.led.heat
	least := min(1, room/(4*reliefSteps)) // or it would be no relief
	for range max(reliefSteps, int(reliefShare*float64(n.leaders))) {
		c := pl.bestRelief(n, least, room)
		if c.p == nil {
			return
		}
		pl.transfer(n, c)
		g.sparedUntil = pl.now + sparedFor
		room -= c.p.ledWeight().heat
	}
}

// bestRelief prefers a busy partition, and a transferee with a short delay.
func (pl *plan) bestRelief(n *node, least, most float64) (best choice) {
	pl.search(n, leading, func(p *partition) {
		heat := p.ledWeight().heat
		for _, to := range p.seats {
			if to.mayLeadMore(p, pl.now) && least <= heat && heat <= most {
				best.consider(choice{p, to, heat * to.relief(n).Seconds(), "its node can't keep up"})
			}
		}
	})
	return best
}

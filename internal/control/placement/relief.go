package placement

import "time"

// Weights take all nodes to be alike, and they aren't: one has a slower processor, or a noisy
// neighbour. That matters only once it falls behind, and then requests queue for it.
const (
	// congestedQueueing is several times that of a node that is busy and keeps up.
	congestedQueueing = time.Millisecond
	// congestedReports, in a row, rule out a passing stall.
	congestedReports = 2
	// A leader goes only to a node whose queueing is this many times shorter, so nothing moves when all are behind.
	reliefRatio = 3
	// A node gives up at most this share of its load, in so many steps, until it has reported again.
	reliefShare, reliefSteps = 1.0 / 3, 8
	// sparedFor is how long it is then given no leaders, though by weight it has too few.
	sparedFor = time.Minute
)

// congestion is what a node has lately said of its queue, and of its network.
type congestion struct {
	queueing    time.Duration
	reports     int  // in a row that were congested
	handled     bool // the last of them
	sparedUntil time.Duration
	pace        time.Duration
	slow        bool
}

// SetQueueing takes a node's report of how long requests wait for it.
func (c *Cluster) SetQueueing(address string, queueing time.Duration) {
	g := &c.node(address).congestion
	g.queueing, g.handled = queueing, false
	if g.reports++; queueing < congestedQueueing {
		g.reports = 0
	}
}

// SetPace takes a node's report of how late its network is, and of whether it has given up leading for that.
func (c *Cluster) SetPace(address string, pace time.Duration, slow bool) {
	g := &c.node(address).congestion
	g.pace, g.slow = max(pace, g.pace/2), slow // lateness comes and goes while the load is near a limit
}

// hasNetworkFor reports whether a leader would be better off here than where it is. When all are late, moving any only adds work.
func (g *congestion) hasNetworkFor(from *congestion) bool {
	return !g.slow && g.pace <= max(from.pace/reliefRatio, congestedQueueing)
}

// relieve gives some of a congested node's leaders to nodes that keep up.
func (pl *plan) relieve(n *node) {
	g := &n.congestion
	if g.reports < congestedReports || g.handled {
		return
	}
	g.handled = true
	room := reliefShare * n.led.heat
	for range reliefSteps {
		c := pl.bestRelief(n, room)
		if c.p == nil {
			return
		}
		pl.transfer(n, c)
		g.sparedUntil = pl.now + sparedFor
		room -= c.p.ledWeight().heat
	}
}

// bestRelief prefers a busy partition, and a transferee with a short queue.
func (pl *plan) bestRelief(n *node, room float64) (best choice) {
	pl.search(n, func(p *partition) {
		heat := p.ledWeight().heat
		if p.leader != n || heat < 1 || heat > room {
			return
		}
		for _, to := range p.seats {
			if lead := n.congestion.queueing - reliefRatio*to.congestion.queueing; pl.mayLeadMore(to, n) {
				best.consider(choice{p, to, heat * lead.Seconds(), "its node can't keep up"})
			}
		}
	})
	return best
}

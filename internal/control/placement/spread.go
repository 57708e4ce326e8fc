package placement

import (
	"time"
)

// spreadTraffic leaves room beside a move for balance. A new table is on the lightest nodes, to which those go one after another.
const spreadTraffic = 2 * heaviestMove

// Crowded reports whether some node leads or holds more than twice its share of the partitions, among the nodes of their cells.
func (c *Cluster) Crowded(ids []ID) bool {
	s, homes, nodes := newSpread(c, ids), map[int]bool{}, 0
	var led, held int // the most of any node
	for _, id := range ids {
		p := c.partitions[id]
		homes[p.cell()] = true
		if p.leader != nil {
			led = max(led, s.led[p.leader])
		}
		for _, n := range p.seats {
			held = max(held, s.held[n])
		}
	}
	if max(led, held) <= 2 { // no share is under one, and a new controller asks this of every table
		return false
	}
	for _, n := range c.nodes {
		if n.condition == Up && homes[n.cell] {
			nodes++
		}
	}
	share := func(count int) int { return (count + nodes - 1) / nodes }
	return nodes > 0 && (led > 2*share(len(ids)) || held > 2*share(Replicas*len(ids)))
}

// Spread plans the next steps that even some partitions out over the nodes, whatever else those hold, since a load is expected
// that they don't have yet. It reports whether they are as even as they can be. Balancing leaves them alone until keepUntil.
//
// Each step narrows the gap between two nodes' counts, so it comes to rest.
func (c *Cluster) Spread(ids []ID, now, keepUntil time.Duration, reason string) (steps []Step, even bool) {
	s := newSpread(c, ids)
	s.now, s.reason, even = now, reason, true
	mayMove := !c.manyDown()
	for _, id := range ids {
		p := c.partitions[id]
		p.restUntil = max(p.restUntil, keepUntil)
		if !p.steerable() || !p.Healthy {
			even = even && p.degraded() // that may last for long, and repair has the first say
			continue
		}
		s.add(p, -1)
		even = !s.transfer(p) && !(mayMove && s.move(p)) && even
		s.add(p, +1)
	}
	return s.steps, even
}

// manyDown reports whether so many nodes await repair that the others' disks and links should be left for that.
func (c *Cluster) manyDown() bool {
	down := 0
	for _, n := range c.nodes {
		if !n.condition.running() && len(n.partitions) > 0 {
			down++
		}
	}
	return down > max(1, (down+running(c.nodes))/fewSlow)
}

type spread struct {
	plan
	held, led map[*node]int // of its partitions, but for the one that is being looked at
	reason    string
}

func newSpread(c *Cluster, ids []ID) *spread {
	s := &spread{plan: plan{Cluster: c}, held: map[*node]int{}, led: map[*node]int{}}
	for _, id := range ids {
		s.add(c.partitions[id], +1)
	}
	return s
}

func (s *spread) add(p *partition, sign int) {
	for _, n := range p.seats {
		s.held[n] += sign
	}
	s.led[p.leader] += sign
}

// transfer reports whether the partition should have another leader.
func (s *spread) transfer(p *partition) bool {
	to := p.leader
	for _, n := range p.seats {
		if s.led[n] < s.led[to] && n.welcomesLeaderWithin(spreadTraffic, p, s.now) {
			to = n
		}
	}
	if to == p.leader {
		return false
	}
	s.take(Transfer, p, p.leader, to, s.reason)
	return true
}

// move reports whether one of the partition's replicas should move. That is planned only if the nodes have room for the traffic.
// The leader's is tried last, since moving it costs a transfer as well.
func (s *spread) move(p *partition) bool {
	for _, from := range append(p.without(p.leader), p.leader) {
		others := p.without(from)
		to := s.choose(p, others, p.cell(), maxPeers, func(n *node) int { return s.held[n] })
		if to.condition != Up || to.congestion.slow || to.cell != p.cell() || s.held[to] >= s.held[from] || to.mayFillAgain(s.now) ||
			s.obstacles(p, to, others) > 0 || to.sharesZone(others) > from.sharesZone(others) {
			continue
		}
		if to.hasRoom(p, spreadTraffic) && p.leader.hasRoom(p, spreadTraffic) && s.moves < 3*maxMoves/4 { // balancing can keep half under way for hours
			s.take(Move, p, from, to, s.reason)
		}
		return true
	}
	return false
}

// Late reports whether a node's network is, so that work which can wait should.
func (c *Cluster) Late(address string) bool {
	n := c.byAddress[address]
	return n != nil && n.congestion.late()
}

package placement

import "time"

const spreadReason = "its keys have been announced"

// Spread plans the next steps that even some partitions out over the nodes, whatever else those hold, since a load is expected
// that they don't have yet. It reports whether they are as even as they can be. Balancing leaves them alone until keepUntil.
//
// Each step narrows the gap between two nodes' counts, so it comes to rest.
func (c *Cluster) Spread(ids []ID, now, keepUntil time.Duration) (steps []Step, even bool) {
	s := &spread{plan: plan{Cluster: c, now: now}, held: map[*node]int{}, led: map[*node]int{}}
	for _, id := range ids {
		s.add(c.partitions[id], +1)
	}
	even = true
	for _, id := range ids {
		p := c.partitions[id]
		p.restUntil = max(p.restUntil, keepUntil)
		if !p.steerable() || !p.Healthy {
			even = even && p.degraded() // that may last for long, and repair has the first say
			continue
		}
		s.add(p, -1)
		even = !s.transfer(p) && !s.move(p) && even
		s.add(p, +1)
	}
	return s.steps, even
}

type spread struct {
	plan
	held, led map[*node]int // of its partitions, but for the one that is being looked at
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
		if s.led[n] < s.led[to] && n.welcomesLeader(p, s.now) {
			to = n
		}
	}
	if to == p.leader {
		return false
	}
	s.take(Transfer, p, p.leader, to, spreadReason)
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
		if to.hasRoom(p, heaviestMove) && p.leader.hasRoom(p, heaviestMove) && s.moves < maxMoves/2 {
			s.take(Move, p, from, to, spreadReason)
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

package placement

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"
)

// A Kind is a kind of step.
type Kind int

// The kinds of step.
const (
	Move     Kind = iota // a replica
	Transfer             // the leadership
)

// A Step is something for a partition's leader to do.
type Step struct {
	Kind      Kind
	Partition ID
	From, To  string
	Reason    string
}

// Moves are paced by the traffic that they cause on the node that sends the snapshot and on
// the one that receives it: one point for each, and more for a large or busy partition.
const (
	urgentTraffic  = 32 // for repair and draining
	balanceTraffic = 4
	heaviestMove   = urgentTraffic / 4
	// Size alone counts for less: nodes pace the bytes themselves, and one needs about eight snapshots at once to keep its disk busy.
	largestMove = urgentTraffic / 8
	// maxMoves bounds the load on the network between zones. A large cluster's evacuations may have more: see movesForNode.
	maxMoves = 512
	// maxAttempts bounds the searches for a target in one Plan.
	maxAttempts = 2 * maxMoves
	// Once a Plan has looked at so many replicas that must leave their nodes, other cells' wait for a later one.
	enoughEvacuees = 8 * maxMoves
)

const (
	// stepTimeout is how long a step may go without showing in a report.
	stepTimeout = 10 * time.Second
	// retryRest follows a step that failed.
	retryRest = 2 * time.Second
)

type step struct {
	kind     Kind
	from, to *node // from is nil if the move wasn't planned here
	deadline time.Duration
	begun    bool
	repairs  bool // it gives the partition a third replica
}

// over reports whether the step has succeeded, or was given up.
func (s *step) over(p Partition) bool {
	if s.kind == Transfer {
		return p.Leader != "" && p.Leader != s.from.address
	}
	return s.begun && p.refilling() || !p.Changing && (s.begun || !slices.Contains(p.Voters, s.from.address))
}

func (p *partition) traffic() int { return p.trafficOf(p.step != nil && p.step.repairs) }

// trafficOf leaves a repair's load out. The partition's writes go to three nodes whenever all is well, and
// few moves at a time would leave the nodes idle while control hears of each one's end and plans the next.
func (p *partition) trafficOf(repair bool) int {
	w := p.heldWeight()
	if repair {
		w.heat = 0
	}
	return min(int(min(w.bulk, largestMove)+w.heat), heaviestMove)
}

// Plan returns the steps to take now: repairs, then drains, then steps around cut links, then moves between zones, off overfilled disks and slow nodes, and between cells, then whatever improves the balance.
func (c *Cluster) Plan(now time.Duration) []Step {
	elapsed := now - c.planned
	c.planned = now
	for _, p := range slices.Clone(c.stepping) {
		if !p.step.begun && now > p.step.deadline {
			c.Abandon(p.id, now)
		}
	}
	plan := &plan{Cluster: c, now: now}
	plan.surveyRepairs(elapsed)
	plan.evacuate()
	plan.mendCuts()
	plan.separate()
	plan.relieveDisks()
	plan.leaveSlowNodes()
	plan.reviewHomes()
	plan.bringHome()
	plan.balance()
	return plan.steps
}

// Abandon takes back a step that was refused.
func (c *Cluster) Abandon(id ID, now time.Duration) {
	if p := c.partitions[id]; p != nil && p.step != nil && !p.step.begun {
		c.change(p, func() { p.step, p.restUntil, p.stayUntil, p.refillSince = nil, now+retryRest, now+retryRest, now })
	}
}

// Force plans a move that an operator asked for, whatever it does to zones and balance.
func (c *Cluster) Force(id ID, from, to string, now time.Duration) (Step, error) {
	p, source, target := c.partitions[id], c.byAddress[from], c.byAddress[to]
	switch {
	case p == nil || !p.steerable():
		return Step{}, errors.New("the partition has no leader, or is in the middle of another change")
	case !slices.Contains(p.seats, source):
		return Step{}, errors.New("the partition has no replica on " + from)
	case target == nil || target.condition != Up || slices.Contains(p.seats, target):
		return Step{}, errors.New(to + " isn't a node that can take a replica of the partition")
	}
	plan := &plan{Cluster: c, now: now}
	plan.take(Move, p, source, target, "an operator asked for it")
	p.restUntil, p.stayUntil = now+replicaRest, now+replicaRest
	return plan.steps[0], nil
}

// Destination returns the node to which the partition is being moved, or "".
func (c *Cluster) Destination(id ID) string {
	if p := c.partitions[id]; p != nil && p.step != nil && p.step.kind == Move {
		return p.step.to.address
	}
	return ""
}

type plan struct {
	*Cluster
	now   time.Duration
	steps []Step
}

func (pl *plan) take(kind Kind, p *partition, from, to *node, reason string) {
	s := &step{kind: kind, from: from, to: to, deadline: pl.now + stepTimeout, repairs: kind == Move && p.lacks(from)}
	pl.change(p, func() { p.step = s })
	pl.steps = append(pl.steps, Step{kind, p.id, from.address, to.address, reason})
}

// steerable reports whether the partition has a leader that could start a step, and a quorum to finish it.
func (p *partition) steerable() bool {
	return p.step == nil && !p.Changing && p.led()
}

func (p *partition) led() bool {
	return p.leader != nil && p.leader.condition.running() && running(p.seats) > Replicas/2
}

func running(nodes []*node) (count int) {
	for _, n := range nodes {
		if n.condition.running() {
			count++
		}
	}
	return count
}

// hasRoom reports whether n may take part in one more move. One is always allowed, and only one while its network is late.
func (n *node) hasRoom(p *partition, limit int) bool { return n.carries(p.traffic(), limit) }

func (n *node) carries(traffic, limit int) bool {
	return n.traffic == 0 || n.traffic+traffic <= limit && !n.congestion.late()
}

// lacks reports whether the partition's replica on n is of no use to it.
func (p *partition) lacks(n *node) bool { return !n.condition.running() || p.refill == n }

type evacuee struct {
	*partition
	from   *node
	danger int
}

// risk is what a replica on a node in each condition adds to its partition's danger. One that is being drained
// works until it is gone. One that is closed may take no more writes, and beside a dead one it stops them all.
var risk = [...]int{Draining: 1, Closed: 3, Full: 3, Silent: 9, Dead: 9, unlisted: 9}

// toEmpty returns the nodes whose replicas must leave. If those are very many, as when a zone is dead, cells take turns.
func (pl *plan) toEmpty() (nodes []*node) {
	byCell := map[int][]*node{}
	for _, n := range pl.nodes {
		if len(n.partitions) > 0 && (n.mustEmpty() || n.backlogged()) {
			byCell[n.cell] = append(byCell[n.cell], n)
		}
	}
	cells := slices.Sorted(maps.Keys(byCell))
	for i, replicas := 0, 0; i < len(cells) && replicas < enoughEvacuees; i++ {
		for _, n := range byCell[cells[(pl.cells.plans+i)%len(cells)]] {
			nodes, replicas = append(nodes, n), replicas+len(n.partitions)
		}
	}
	return nodes
}

// evacuees returns the replicas that must leave their nodes: first those whose partitions
// are nearest to losing their quorum, and among equals the busiest.
func (pl *plan) evacuees() (list []evacuee) {
	for _, n := range pl.toEmpty() {
		for _, p := range n.partitions {
			if !pl.mayLeave(p, n) || p.leader.traffic >= urgentTraffic {
				continue
			}
			danger, worst := 0, Up
			for _, seat := range p.seats {
				danger += risk[seat.condition]
				worst = max(worst, seat.condition)
			}
			if p.refill == n {
				list = append(list, evacuee{p, n, danger + refillRisk})
			} else if n.condition == worst { // a running replica stays while another is down
				list = append(list, evacuee{p, n, danger})
			}
		}
	}
	slices.SortStableFunc(list, func(a, b evacuee) int { return cmp.Or(b.danger-a.danger, cmp.Compare(b.Load, a.Load)) })
	return list
}

func (pl *plan) evacuate() {
	// A node that has too little room for one evacuee gives none to those behind it. Or
	// else small ones would take each place as it came free, and a large one would go last.
	awaited := map[*node]bool{}
	kept := map[*node]bool{} // those whose refills no other node can take
	attempts := 0
	for _, e := range pl.evacuees() {
		if pl.moves >= max(maxMoves, movesForNode*pl.repairs.running) || attempts >= maxAttempts {
			return
		}
		traffic := e.trafficOf(e.lacks(e.from))
		free := func(n *node) bool { return !awaited[n] && n.carries(traffic, urgentTraffic) }
		mayStay := e.refill != nil && !e.from.wantsNoRefill() // and so it leaves only for a node that is as good
		if !pl.mayLeave(e.partition, e.from) || mayStay && kept[e.from] {
			continue
		} else if diskSpace(e.Bytes) > pl.repairs.mostRoom && !e.unwritable() { // or every plan would search for every replica in vain
			pl.repairs.outOfRoom = pl.repairs.outOfRoom || !mayStay
			continue
		} else if !free(e.leader) {
			awaited[e.leader] = true
			continue
		}
		attempts++
		// Or else the nodes of a cluster that is nearly full would pass replicas round for ever.
		noBetter := func(n *node) bool { return e.from.condition == Full && n.mayFillAgain(pl.now) }
		to := pl.choose(e.partition, e.without(e.from), e.cell(), peersForRepair, func(n *node) int {
			switch {
			case noBetter(n):
				return urgentTraffic + 2
			case free(n):
				return n.arriving.replicas // so that all receive at once, and not only the lightest
			}
			return urgentTraffic + 1
		})
		switch others := e.without(e.from); {
		case mayStay && (to.condition != Up || !to.fits(e.partition) || to.refillTraffic > 0 || to.sharesZone(others) > e.from.sharesZone(others)):
			kept[e.from] = true
		case to.condition != Up || noBetter(to) || to.cutFrom(e.leader) > 0:
		case !to.fits(e.partition):
			pl.repairs.outOfRoom = true
		case !free(to):
			awaited[to] = true
		case mayStay:
			pl.take(Move, e.partition, e.from, to, "its node has a new disk, and too much to refill")
		case e.from.condition >= Dead:
			pl.take(Move, e.partition, e.from, to, "its node is dead")
		case e.from.condition == Full:
			pl.take(Move, e.partition, e.from, to, "its node's disk is full")
		default:
			pl.take(Move, e.partition, e.from, to, "its node is being drained")
		}
	}
}

package placement

import (
	"cmp"
	"slices"
	"time"
)

// Each partition has a home: the cell that its replicas are in, or go to when they next move.
// Homes aren't stored. A new control takes each to be where most of the replicas are, and goes on from there.
//
// Only a wide table is moved just for being scattered, as all are in a cluster that has grown into cells.
// Gathering the rest would copy four fifths of all the data, and spare no pool any work.
const (
	// A table's span is its partitions, of which one that has more than spanLoad units a second counts for more.
	// Since partitions split for size and for heat, that covers both.
	spanLoad = 250
	// A table may have a span of spanPerNode for each node of a cell. It is given less, and gathered
	// into fewer cells only once it would leave those far more room, so it doesn't go back and forth.
	spanPerNode                = 4
	filledShare, gatheredShare = 0.9, 0.6
	// A table that is too large for that in all cells together may have this many times an even part in each.
	unevenness = 1.25

	homesEvery   = 5 * time.Second
	cellPatience = 30 * time.Second // whole tables move, so the imbalance must be lasting
)

type homes struct {
	tables  []*table // in an order that is the same in each run
	byTable map[uint64]*table
	doubted bool // they were taken from nodes' cells that have changed since

	review     *review // nil unless one is under way
	nextReview time.Duration
	imbalance  imbalance
	astray     []*partition // with replicas away from home, as of the last review
}

type table struct {
	index      int
	partitions []*partition
}

// inDoubt reports whether some partition may not be where it is thought to be, since its leader hasn't been heard.
func (t *table) inDoubt() bool {
	return slices.ContainsFunc(t.partitions, func(p *partition) bool { return p.leader == nil })
}

func (h *homes) add(p *partition) {
	t := h.byTable[p.id.Table]
	if t == nil {
		t = &table{index: len(h.tables)}
		h.tables, h.byTable[p.id.Table] = append(h.tables, t), t
	}
	t.partitions = append(t.partitions, p)
}

func (h *homes) remove(p *partition) {
	t := h.byTable[p.id.Table]
	if t.partitions = remove(t.partitions, p); len(t.partitions) == 0 {
		last := len(h.tables) - 1
		h.tables[last].index = t.index
		h.tables[t.index], h.tables = h.tables[last], h.tables[:last]
		delete(h.byTable, p.id.Table)
	}
}

func (p *partition) span() float64 { return max(1, p.Load/spanLoad) }

// cell is the partition's home or, until it has one, the cell that has most of its replicas.
func (p *partition) cell() int {
	if p.home != 0 {
		return p.home
	}
	best, most := 0, 0
	for _, n := range p.seats {
		if count := len(p.seats) - p.awayFrom(n.cell); count > most {
			best, most = n.cell, count
		}
	}
	return best
}

func (p *partition) awayFrom(cell int) (replicas int) {
	for _, n := range p.seats {
		if n.cell != cell {
			replicas++
		}
	}
	return replicas
}

// A district is a cell as it will be once the partitions that are bound for their homes have arrived.
type district struct {
	number int
	nodes  float64 // but for those that are being emptied, or have been. So an outage makes no table leave
	up     int
	held   weight
	part   float64 // of the span of the table that is being looked at
}

// open reports whether it can be given partitions.
func (d *district) open() bool { return d.nodes > 0 && d.up >= Replicas }

func (d *district) capacity() float64 { return spanPerNode * d.nodes }

// scaled is a weight in the district, as it would be in one that has so many nodes.
func (d *district) scaled(w weight, nodes float64) weight {
	return weight{w.bulk * nodes / d.nodes, w.heat * nodes / d.nodes}
}

func (d *district) lighter(than *district) bool {
	return than == nil || d.held.total()*than.nodes < than.held.total()*d.nodes
}

// A survey is the districts, by number. Those that have too few nodes to hold a partition count as having none.
type survey struct {
	districts []*district
	nodes     float64
	span      float64 // of the table that is being looked at
}

func (c *Cluster) survey() *survey {
	s := &survey{districts: make([]*district, c.cells.count+1)}
	for i := range s.districts {
		s.districts[i] = &district{number: i}
	}
	for _, n := range c.nodes {
		d := s.districts[n.cell]
		if n.cell > 0 && n.condition != Draining && (n.condition < Dead || len(n.partitions) > 0) {
			d.nodes++
		}
		if n.condition == Up {
			d.up++
		}
	}
	for _, d := range s.districts {
		if d.nodes < Replicas {
			d.nodes = 0
		}
		s.nodes += d.nodes
	}
	return s
}

func (s *survey) look(t *table) {
	s.span = 0
	for _, d := range s.districts {
		d.part = 0
	}
	for _, p := range t.partitions {
		s.span += p.span()
		s.districts[p.home].part += p.span()
	}
}

// limit is the most of the table's span that a district may have.
func (s *survey) limit(d *district) float64 {
	return max(d.capacity(), unevenness*s.span*d.nodes/s.nodes)
}

// roomFor returns a district other than from that can take so much more of the table: the lightest
// of those that it lives in, or else of the rest. It is nil if there is none.
func (s *survey) roomFor(span float64, from *district) (best *district) {
	for _, d := range s.districts {
		if d == from || !d.open() || d.part+span > filledShare*s.limit(d) {
			continue
		}
		if best == nil || d.part > 0 && best.part == 0 || (d.part > 0) == (best.part > 0) && d.lighter(best) {
			best = d
		}
	}
	return best
}

// fitsIn reports whether the table is small enough to be gathered into the districts that it lives in, less one if that isn't nil.
func (s *survey) fitsIn(less *district) bool {
	var capacity float64
	for _, d := range s.districts {
		if d.part > 0 && d != less {
			capacity += d.capacity()
		}
	}
	return s.span <= gatheredShare*capacity
}

// count adds the partition's weight where its replicas are going to be, or with a sign of -1 takes it out.
func (s *survey) count(p *partition, sign int) {
	for _, n := range p.seats {
		d := s.districts[n.cell]
		if p.bound {
			d = s.districts[p.home]
		}
		d.held.add(p.heldWeight(), sign)
	}
}

func (s *survey) rehome(p *partition, to *district) {
	from := s.districts[p.home]
	s.count(p, -1)
	p.home, p.bound = to.number, true
	s.count(p, +1)
	from.part, to.part = from.part-p.span(), to.part+p.span()
	if from.part < 0.5 { // what is left is rounding
		from.part = 0
	}
}

// newHomes returns the cells for a new table's partitions: the lightest, and as few as will do.
func (c *Cluster) newHomes(partitions int) []int {
	cells, s := make([]int, partitions), c.survey()
	if !slices.ContainsFunc(s.districts, (*district).open) {
		return cells
	}
	for _, n := range c.nodes {
		s.districts[n.cell].held.add(n.held, +1)
	}
	var chosen []*district
	for room := 0.0; room < float64(partitions); {
		var next *district
		for _, d := range s.districts {
			if d.open() && !slices.Contains(chosen, d) && d.lighter(next) {
				next = d
			}
		}
		if next == nil {
			break
		}
		chosen, room = append(chosen, next), room+filledShare*next.capacity()
	}
	// Neighbours share a cell, so that they are cheap to merge.
	var nodes, before float64
	for _, d := range chosen {
		nodes += d.nodes
	}
	for _, d := range chosen {
		for i := int(before / nodes * float64(partitions)); i < partitions; i++ {
			cells[i] = d.number
		}
		before += d.nodes
	}
	return cells
}

// grow has the table grow out of cells that it overfills.
func (s *survey) grow(t *table, now time.Duration) {
	for _, d := range s.districts {
		if d.part > s.limit(d) {
			s.shed(t, d, filledShare*s.limit(d), now)
		}
	}
}

// shrink has the table leave the cells that it can do without.
func (s *survey) shrink(t *table, now time.Duration) {
	for least := s.leastPart(); s.fitsIn(least) && s.shed(t, least, 0, now); {
		least = s.leastPart()
	}
}

// leastPart returns the district that has least of the table, but some. Of two equals it is the heavier.
func (s *survey) leastPart() (least *district) {
	for _, d := range s.districts {
		if d.part > 0 && (least == nil || d.part < least.part || d.part == least.part && least.lighter(d)) {
			least = d
		}
	}
	return least
}

// shed gives partitions of the table other homes, the busiest first, until the district has no more of its span than keep. It reports whether that was reached.
func (s *survey) shed(t *table, from *district, keep float64, now time.Duration) bool {
	living := slices.DeleteFunc(slices.Clone(t.partitions), func(p *partition) bool { return p.home != from.number || now < p.mergingUntil })
	slices.SortStableFunc(living, func(a, b *partition) int { return cmp.Compare(b.Load, a.Load) })
	for _, p := range living {
		to := s.roomFor(p.span(), from)
		if from.part > keep && to != nil && (keep > 0 || to.part > 0 || from.nodes == 0) {
			s.rehome(p, to)
		}
	}
	return from.part <= keep
}

// balance reports whether one of the table's cells is so much heavier than the lightest that it should move, and if it may act, gives it its new homes.
// A table's part in a cell moves as a whole, unless the table is one that shrink would leave divided.
func (s *survey) balance(t *table, now time.Duration, act bool) (found bool) {
	var to *district
	for _, d := range s.districts {
		if d.open() && d.lighter(to) {
			to = d
		}
	}
	for _, from := range s.districts {
		if from.part == 0 || from == to || from.nodes == 0 || !s.worthMoving(weight{}, from, to) {
			continue
		}
		for _, group := range s.movable(t, from, to, now) {
			var w weight
			var span float64
			for _, p := range group {
				w.add(p.heldWeight(), Replicas)
				span += p.span()
			}
			if to.part+span > filledShare*s.limit(to) || !s.worthMoving(w, from, to) {
				continue
			} else if found = true; !act {
				return true
			}
			for _, p := range group {
				s.rehome(p, to)
			}
		}
	}
	return found
}

// movable returns the sets of the table's partitions that could go from one district to the other.
func (s *survey) movable(t *table, from, to *district, now time.Duration) (groups [][]*partition) {
	var all []*partition
	for _, p := range t.partitions {
		if p.home != from.number {
			continue
		} else if now < p.restUntil && p.awayFrom(p.home) == 0 {
			return nil
		}
		all = append(all, p)
	}
	if to.part == 0 && s.fitsIn(nil) || from.part == s.span && s.span <= filledShare*to.capacity() {
		return [][]*partition{all}
	}
	return slices.Collect(slices.Chunk(all, 1))
}

// worthMoving applies the rule for two nodes to two districts. With no weight, it reports whether any could be.
func (s *survey) worthMoving(w weight, from, to *district) bool {
	nodes := min(from.nodes, to.nodes)
	heavy, light := from.scaled(from.held, nodes), to.scaled(to.held, nodes)
	if heavy.heat-light.heat < leastHeatGap*nodes {
		heavy.heat, light.heat, w.heat = 0, 0, 0
	}
	if w == (weight{}) {
		return mayGain(heavy, light)
	}
	return gain(w, heavy, light) > 0
}

// bringHome moves replicas to their partitions' cells, at the pace of balancing.
func (pl *plan) bringHome() {
	if r := pl.homes.review; r != nil && r.forgets {
		return // the homes are about to change
	}
	attempts := 0
	for _, p := range pl.homes.astray {
		if pl.moves >= maxMoves/2 || attempts >= maxAttempts {
			return
		}
		if !p.steerable() || !p.Healthy || pl.now < max(p.stayUntil, p.gatheredUntil) || p.leader.congestion.late() || !p.leader.hasRoom(p, balanceTraffic) {
			continue
		}
		// The leader's replica goes last, since moving it costs a transfer as well.
		for _, from := range append(p.without(p.leader), p.leader) {
			if from.cell == p.cell() {
				continue
			}
			attempts++
			if pl.moveHome(p, from) {
				break
			}
		}
	}
}

// moveHome reports whether the replica has somewhere to go, though it may have to wait for room there.
func (pl *plan) moveHome(p *partition, from *node) bool {
	others := p.without(from)
	unfit := func(n *node) bool {
		return n.mayFillAgain(pl.now) || n.congestion.late() || n.congestion.slow || pl.obstacles(p, n, others) > 0
	}
	to := pl.choose(p, others, p.cell(), peersForRepair, func(n *node) int {
		if unfit(n) {
			return 1
		}
		return 0
	})
	if to.cell != p.cell() || to.condition != Up || unfit(to) || to.sharesZone(others) > from.sharesZone(others) {
		return false
	}
	if to.hasRoom(p, balanceTraffic) {
		pl.take(Move, p, from, to, "its table lives in another cell")
	}
	return true
}

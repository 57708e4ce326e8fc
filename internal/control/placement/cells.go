package placement

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// CellSize is how many nodes a cell should have. One keeper can call on that many hosts for a table's budget,
// and they are enough to share the repair of one of them.
const CellSize = 60

// regroupPatience is how long the number of nodes must hold still before nodes that have data change cells.
// Nodes that are added together can then make a new cell by themselves.
const regroupPatience = 10 * time.Second

// cells divide a large cluster's nodes, with the same part of each zone in each. A partition keeps
// to one cell, and a table to as few as it can (homes.go), so what one node must deal with doesn't grow with the cluster.
//
// They are numbered from 1. In a cluster that is one cell, every node's number is zero. A cell is
// only a preference: a replica goes outside sooner than to a worse node, or to a zone that has another.
type cells struct {
	size  int
	count int // zero if the cluster is one cell
	plans int // so far

	nodes      int // that there were at the last look
	stillSince time.Duration
}

// SetCellSize is for tests, which can't afford cells of CellSize.
func (c *Cluster) SetCellSize(nodes int) { c.cells.size = nodes }

// SetCell says which cell a node was put in earlier.
func (c *Cluster) SetCell(address string, cell int) {
	c.node(address).cell, c.cells.count, c.homes.doubted = cell, max(c.cells.count, cell), true
}

// Cells returns how many there are.
func (c *Cluster) Cells() int { return max(1, c.cells.count) }

// Astray returns how many partitions were lately found to be still on their way to their cells.
func (c *Cluster) Astray() int { return len(c.homes.astray) }

// Regroup gives new nodes their cells, and keeps the cells' number and sizes right. It returns the nodes that it has changed, with their cells.
// Nodes that are down count, so the loss of a zone changes nothing.
func (c *Cluster) Regroup(now time.Duration) map[string]int {
	nodes := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.condition == unlisted })
	if len(nodes) != c.cells.nodes {
		c.cells.nodes, c.cells.stillSince = len(nodes), now
	}
	still := now-c.cells.stillSince >= regroupPatience || len(c.partitions) == 0
	c.cells.count = 0
	for _, n := range nodes {
		c.cells.count = max(c.cells.count, n.cell)
	}
	tolerance := max(1, c.cells.size/4) // or each node that leaves would have another change cells
	if want := c.cells.wanted(); still && want != c.cells.count {
		c.cells.count, c.homes.doubted, tolerance = want, true, 1
	}
	g := grouping{members: make([][]*node, c.cells.count+1), inZone: map[cellZone]int{}, changed: map[string]int{}}
	var homeless []*node
	for _, n := range nodes {
		if n.cell > c.cells.count || n.cell == 0 && c.cells.count > 0 {
			homeless = append(homeless, n)
		} else {
			g.add(n, n.cell)
		}
	}
	for _, n := range homeless {
		g.add(n, g.emptiest(n.zone))
	}
	for still && g.even(tolerance) {
	}
	return g.changed
}

// wanted is the number that gives cells about their size. It changes only once they are half a cell too many, or a whole one too few.
func (cs *cells) wanted() int {
	have, want := max(1, cs.count), (cs.nodes+(cs.size-1)/2)/cs.size
	switch {
	case want <= have && cs.nodes > (have-1)*cs.size:
		return cs.count
	case want <= 1:
		return 0
	}
	return want
}

type cellZone struct {
	cell int
	zone string
}

type grouping struct {
	members [][]*node // by cell
	inZone  map[cellZone]int
	zones   []string
	changed map[string]int
}

func (g *grouping) add(n *node, cell int) {
	if cell != n.cell {
		n.cell, g.changed[n.address] = cell, cell
	}
	g.members[cell] = append(g.members[cell], n)
	g.inZone[cellZone{cell, n.zone}]++
	if !slices.Contains(g.zones, n.zone) {
		g.zones = append(g.zones, n.zone)
	}
}

// compare orders two cells by their nodes in the zone, and then by all their nodes.
func (g *grouping) compare(zone string, a, b int) int {
	return cmp.Or(g.inZone[cellZone{a, zone}]-g.inZone[cellZone{b, zone}], len(g.members[a])-len(g.members[b]))
}

func (g *grouping) emptiest(zone string) int {
	best := len(g.members) - 1
	for cell := best - 1; cell > 0; cell-- {
		if g.compare(zone, cell, best) <= 0 {
			best = cell
		}
	}
	return best
}

// even moves one node to a cell that has too few, and reports whether there was one. It takes the node that holds least.
func (g *grouping) even(tolerance int) bool {
	for _, zone := range g.zones {
		to := g.emptiest(zone)
		var best *node
		for from, members := range g.members {
			zoneGap, gap := g.inZone[cellZone{from, zone}]-g.inZone[cellZone{to, zone}], len(members)-len(g.members[to])
			if zoneGap <= max(1, tolerance/Replicas) && (zoneGap <= 0 || gap <= tolerance) {
				continue
			}
			for _, n := range members {
				if n.zone == zone && (best == nil || cmp.Or(cmp.Compare(n.held.bulk, best.held.bulk), g.compare(zone, best.cell, from)) < 0) {
					best = n
				}
			}
		}
		if best != nil {
			g.members[best.cell] = remove(g.members[best.cell], best)
			g.inZone[cellZone{best.cell, zone}]--
			g.add(best, to)
			return true
		}
	}
	return false
}

// lonePool is the most hosts that a table's own pool serves. A cell's serves more, since its two budgets have a keeper each.
func (cs *cells) lonePool() int { return cs.size - cs.size/5 }

// Pools divides a table's hosts into those that are to share a pool for its budgets, or returns nil if the table's own will do for all.
// Each is a cell's hosts, unless those are too many for one keeper, or so few that they can share with another cell's.
func (c *Cluster) Pools(hosts []string) (pools [][]string) {
	size := c.cells.size
	if len(hosts) <= c.cells.lonePool() {
		return nil
	}
	byCell := map[int][]*node{}
	for _, address := range hosts {
		n := cmp.Or(c.byAddress[address], &node{address: address})
		byCell[n.cell] = append(byCell[n.cell], n)
	}
	for _, cell := range slices.Sorted(maps.Keys(byCell)) {
		members := acrossZones(byCell[cell])
		if last := len(pools) - 1; last >= 0 && len(pools[last])+len(members) <= size {
			pools[last] = append(pools[last], members...)
			continue
		}
		parts := (len(members) + size - 1) / size
		for i := range parts {
			pools = append(pools, slices.Clone(members[i*len(members)/parts:(i+1)*len(members)/parts]))
		}
	}
	return pools
}

// acrossZones takes a node from each zone in turn.
func acrossZones(nodes []*node) (addresses []string) {
	turn, seen := map[*node]int{}, map[string]int{}
	for _, n := range nodes {
		turn[n] = seen[n.zone]
		seen[n.zone]++
	}
	slices.SortStableFunc(nodes, func(a, b *node) int { return cmp.Or(turn[a]-turn[b], cmp.Compare(a.zone, b.zone)) })
	for _, n := range nodes {
		addresses = append(addresses, n.address)
	}
	return addresses
}

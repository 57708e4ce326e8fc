package controller

import "time"

// health counts a table's partitions, and those that are in trouble.
type health struct {
	all, unhealthy, leaderless uint32
	inOneZone                  uint32
	withTwo                    uint32 // replicas
	uncompared, disputed       uint32
	down                       uint32 // leaderless, of a table that has been served
}

// healthCounts keeps each table's health for as long as nothing changes that it was counted from: what the partitionMap
// knows of its partitions, and the standing of the nodes. So it is always current, and in the calm no partition is looked at.
type healthCounts struct {
	era       uint64 // of the nodes' standings, from 1
	nodeCount int
	nodes     *nodeSet
}

// A countedHealth holds in one era. The partitionMap ends it by setting that to zero.
type countedHealth struct {
	health
	era uint64
}

// A standing is all that a partition's health depends on, of one of its nodes.
type standing struct {
	up         bool
	store      uint64
	zone       string
	returnedAt time.Duration
}

// at returns a way to the tables' health, which holds until the controller changes. That also says how many partitions it had to look at.
func (hc *healthCounts) at(now time.Duration) func(*table) (_ health, looked uint32) {
	changed := hc.era == 0 || hc.nodeCount != len(hc.nodes.byAddress)
	for _, n := range hc.nodes.byAddress {
		s := standing{n.up(now), n.identity().GetStore(), n.record.Zone, n.returnedAt}
		changed, n.standing = changed || s != n.standing, s
	}
	if hc.nodeCount = len(hc.nodes.byAddress); changed {
		hc.era++
	}
	warm := hc.nodes.warm(now)
	return func(t *table) (h health, looked uint32) {
		if t.counted.era != hc.era {
			t.counted = countedHealth{hc.count(now, t), hc.era}
			looked = t.counted.all
		}
		if h = t.counted.health; warm && t.served() {
			h.down = h.leaderless
		}
		return h, looked
	}
}

func (hc *healthCounts) count(now time.Duration, t *table) (h health) {
	tally := func(n *uint32, is bool) {
		if is {
			*n++
		}
	}
	for p := range t.all() {
		h.all++
		led, healthy := hc.nodes.led(now, p), hc.nodes.healthy(now, p)
		tally(&h.leaderless, !led)
		tally(&h.unhealthy, !healthy)
		tally(&h.withTwo, led && !healthy && hc.nodes.hasLostMember(now, p))
		tally(&h.inOneZone, hc.nodes.majorityInOneZone(p.route.Desc))
		tally(&h.uncompared, p.uncompared)
		tally(&h.disputed, p.hasDisputes)
	}
	return h
}

package controller

import (
	"maps"
	"slices"
	"time"

	"heatsink/internal/rpc/wire"
)

// censusPart is how many partitions Census.Count looks at, which takes a few milliseconds.
const censusPart = 2000

// A Census counts the cluster's tables and partitions, and those that are in trouble. In a large cluster that takes
// too long to keep other calls waiting, so they may come between its parts. Each table is counted as it is at one moment.
type Census struct {
	controller *Controller
	left       []*table

	tables, indexes uint32
	health          health
	inOneZone       uint32
	down            map[string]uint32 // leaderless partitions, by table

	uncompared, disputed uint32 // partitions
	disputedTables       []string

	streams []*wire.StreamStatus
}

// NewCensus begins one, of the tables that there are now.
func NewCensus(s *Controller) *Census {
	return &Census{controller: s, left: slices.Collect(maps.Values(s.tables.byID)), down: map[string]uint32{}}
}

// Count takes the next part, and reports whether more is left.
func (c *Census) Count(now time.Duration) (more bool) {
	for enough := c.health.all + censusPart; len(c.left) > 0 && c.health.all < enough; c.left = c.left[1:] {
		if t := c.left[0]; c.controller.tables.holds(t) {
			c.add(now, t)
		}
	}
	return len(c.left) > 0
}

func (c *Census) add(now time.Duration, t *table) {
	if c.indexes += uint32(len(t.Table.Indexes) + len(t.Table.GlobalIndexes)); !t.Table.Hidden() {
		c.tables++
	}
	for p := range t.all() {
		if c.controller.nodes.majorityInOneZone(p.route.Desc) {
			c.inOneZone++
		}
		if p.uncompared && t.takesRequests() {
			c.uncompared++
		}
		if p.hasDisputes && t.takesRequests() {
			c.disputed, c.disputedTables = c.disputed+1, append(c.disputedTables, t.Table.Name)
		}
	}
	if t.Table.Streams.Latest() != nil {
		c.streams = append(c.streams, t.streamStatus(c.controller.processes.lags))
	}
	h := c.controller.health(now, t)
	c.health.all += h.all
	c.health.unhealthy += h.unhealthy
	c.health.leaderless += h.leaderless
	if h.down > 0 {
		c.down[t.Table.Name] = h.down
	}
}

// Status counts whatever is left, and returns the cluster's status.
func (c *Census) Status(now time.Duration) *wire.ClusterStatus {
	for c.Count(now) {
	}
	s := c.controller
	status := s.describeMembers(now)
	status.Tables, status.Indexes = c.tables, c.indexes
	status.Partitions, status.UnhealthyPartitions, status.LeaderlessPartitions = c.health.all, c.health.unhealthy, c.health.leaderless
	if status.Zones = s.nodes.zones(); status.Zones >= zonesForSafety {
		status.PartitionsInOneZone = c.inOneZone
	}
	status.UncomparedPartitions, status.DisputedPartitions = c.uncompared, c.disputed
	disputed := slices.Compact(slices.Sorted(slices.Values(c.disputedTables)))
	status.DisputedTables = disputed[:min(len(disputed), statusTop)]
	for _, stream := range c.streams {
		status.StreamBytes += stream.Bytes
	}
	status.Streams = notableStreams(c.streams, crowdedNodes(now, s.nodes, s.tables))
	sum := s.processes.rates(now)
	for name, partitions := range c.down {
		sum.Leaderless(name, partitions)
	}
	status.Traffic = sum.Top(statusTop)
	status.UnavailableTables, status.RefusedTables = sum.Hurting()
	return status
}

package controller

import (
	"maps"
	"slices"
	"time"

	"heatsink/internal/rpc/wire"
)

// censusPart is how many tables and partitions Census.Count looks at, which takes a few milliseconds.
const censusPart = 2000

// A Census counts the cluster's tables and partitions, and those that are in trouble. In a large cluster that can take
// too long to keep other calls waiting, so they may come between its parts. Each table is counted as it is at one moment.
type Census struct {
	controller *Controller
	left       []*table

	tables, indexes uint32
	health          health
	down            map[string]uint32 // leaderless partitions, by table
	disputedTables  []string
	streams         []*wire.StreamStatus
}

// NewCensus begins one, of the tables that there are now.
func NewCensus(s *Controller) *Census {
	return &Census{controller: s, left: slices.Collect(maps.Values(s.tables.byID)), down: map[string]uint32{}}
}

// Count takes the next part, and reports whether more is left.
func (c *Census) Count(now time.Duration) (more bool) {
	healthOf := c.controller.health.at(now)
	for work := uint32(0); len(c.left) > 0 && work < censusPart; c.left = c.left[1:] {
		if t := c.left[0]; c.controller.tables.holds(t) {
			h, looked := healthOf(t)
			c.add(t, h)
			work += 1 + looked
		}
	}
	return len(c.left) > 0
}

func (c *Census) add(t *table, h health) {
	if c.indexes += uint32(len(t.Table.Indexes) + len(t.Table.GlobalIndexes)); !t.Table.Hidden() {
		c.tables++
	}
	if t.Table.Streams.Latest() != nil {
		c.streams = append(c.streams, t.streamStatus(c.controller.processes.lags))
	}
	c.health.all += h.all
	c.health.unhealthy += h.unhealthy
	c.health.leaderless += h.leaderless
	c.health.inOneZone += h.inOneZone
	c.health.withTwo += h.withTwo
	if h.down > 0 {
		c.down[t.Table.Name] = h.down
	}
	if !t.takesRequests() {
		return
	}
	c.health.uncompared += h.uncompared
	if c.health.disputed += h.disputed; h.disputed > 0 {
		c.disputedTables = append(c.disputedTables, t.Table.Name)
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
		status.PartitionsInOneZone = c.health.inOneZone
	}
	if c.health.withTwo > 0 {
		status.Repairs = s.nodes.describeRepairs(now, c.health.withTwo)
	}
	status.UncomparedPartitions, status.DisputedPartitions = c.health.uncompared, c.health.disputed
	disputed := slices.Sorted(slices.Values(c.disputedTables))
	status.DisputedTables = disputed[:min(len(disputed), statusTop)]
	for _, stream := range c.streams {
		status.StreamBytes += stream.Bytes
	}
	crowded := crowdedNodes(now, s.nodes, s.tables)
	for name := range crowded {
		if t := s.tables.byName[name]; t != nil && t.Table.Streams.Latest() == nil { // its changes wait to be shipped
			c.streams = append(c.streams, t.streamStatus(nil))
		}
	}
	status.Streams = notableStreams(c.streams, crowded)
	sum := s.processes.rates(now)
	for name, partitions := range c.down {
		sum.Leaderless(name, partitions)
	}
	status.Traffic = sum.Top(statusTop)
	status.UnavailableTables, status.RefusedTables = sum.Hurting()
	return status
}

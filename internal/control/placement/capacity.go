package placement

import (
	"cmp"
	"maps"
	"slices"
)

// Capacity returns how many partitions there is room for, if no node is to hold more than so many replicas.
// Each partition uses as many zones as it can, so a small zone may be what fills first.
func (c *Cluster) Capacity(replicasOnANode int) int {
	byZone, nodes := map[string]int{}, 0
	for _, n := range c.nodes {
		if n.condition != Draining && n.condition < Dead {
			byZone[cmp.Or(n.zone, n.address)]++
			nodes++
		}
	}
	sizes := slices.Sorted(maps.Values(byZone))
	partitions := nodes * replicasOnANode / Replicas
	for outside := min(len(sizes), Replicas) - 1; outside > 0; outside-- { // each has so many replicas outside the largest zones
		nodes, sizes = nodes-sizes[len(sizes)-1], sizes[:len(sizes)-1]
		partitions = min(partitions, nodes*replicasOnANode/outside)
	}
	return max(partitions, replicasOnANode) // no node holds two replicas of one partition
}

package split

import (
	"slices"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

const (
	// Announced keys are divided into at most groupsPerCeiling groups for each ceiling's worth of the table's budgets.
	// More would serve no more, and each is another Raft group to wake and to fail over.
	groupsPerCeiling = 16
	// A small table may have leastGroups all the same. None has over mostGroups, which leaves half of its limit on partitions to splits for heat.
	leastGroups, mostGroups = 128, 500
)

// Apart returns where to split a range so that announced keys stop sharing it, if they should. It takes the hashes of all the table's, sorted.
// Each split halves the range's keys, so a table that may not split all the way has them evenly divided.
func Apart(r keyspace.Range, announced []uint64, s *wire.Settings) (hash uint64, wanted bool) {
	from, _ := slices.BinarySearch(announced, r.First)
	to, found := slices.BinarySearch(announced, r.Last)
	if found {
		to++
	}
	// A boundary may come only between two groups.
	groups := int(min(max(groupsPerCeiling*float64(s.ReadBudget+s.WriteBudget)/float64(s.Ceiling), leastGroups), mostGroups))
	size := max(1, (len(announced)+groups-1)/groups)
	first, last := from/size, (to-1)/size
	if to <= from || first == last {
		return 0, false
	}
	next := (first + last + 1) / 2 * size
	return announced[next] - (announced[next]-announced[next-1])/2, true
}

package split

import (
	"slices"

	"heatsink/internal/data/keyspace"
)

// maxApart is the most groups that announced keys are divided into. It leaves half of a small table's limit on partitions to splits for heat.
const maxApart = 500

// Apart returns where to split a range so that announced keys stop sharing it, if they should. It takes the hashes of all the table's, sorted.
// Each split halves the range's keys, so a table that may not split all the way has them evenly divided.
func Apart(r keyspace.Range, announced []uint64) (hash uint64, wanted bool) {
	from, _ := slices.BinarySearch(announced, r.First)
	to, found := slices.BinarySearch(announced, r.Last)
	if found {
		to++
	}
	// A boundary may come only between two groups.
	size := max(1, (len(announced)+maxApart-1)/maxApart)
	first, last := from/size, (to-1)/size
	if to <= from || first == last {
		return 0, false
	}
	next := (first + last + 1) / 2 * size
	return announced[next] - (announced[next]-announced[next-1])/2, true
}

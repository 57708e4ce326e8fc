package wire

import (
	"sort"

	"heatsink/internal/data/keyspace"
)

// MaxRecoveryDays is DynamoDB's longest recovery period, and its default.
const MaxRecoveryDays = 35

// Range returns the homes that the cursor is for.
func (c *ShippingCursor) Range() keyspace.Range { return keyspace.Range{First: c.First, Last: c.Last} }

// AppendCursor adds one for the hashes that follow the last, or widens that if it says the same.
func AppendCursor(cursors []*ShippingCursor, hashes keyspace.Range, throughUs, line uint64) []*ShippingCursor {
	if n := len(cursors); n > 0 && cursors[n-1].ThroughUs == throughUs && cursors[n-1].Line == line {
		cursors[n-1].Last = hashes.Last
		return cursors
	}
	return append(cursors, &ShippingCursor{First: hashes.First, Last: hashes.Last, ThroughUs: throughUs, Line: line})
}

// CursorsIn takes cursors that are in order, and returns copies that are cut down to some hashes.
func CursorsIn(cursors []*ShippingCursor, hashes keyspace.Range) (in []*ShippingCursor) {
	for _, c := range cursors[sort.Search(len(cursors), func(i int) bool { return cursors[i].Last >= hashes.First }):] {
		if c.First > hashes.Last {
			break
		}
		in = append(in, &ShippingCursor{First: max(c.First, hashes.First), Last: min(c.Last, hashes.Last), ThroughUs: c.ThroughUs, Line: c.Line})
	}
	return in
}

package wire

import (
	"sort"

	"heatsink/internal/data/keyspace"
)

// MaxRecoveryDays is DynamoDB's longest recovery period, and its default.
const MaxRecoveryDays = 35

// Range returns the homes that the cursor is for.
func (c *ShippingCursor) Range() keyspace.Range { return keyspace.Range{First: c.First, Last: c.Last} }

// At returns a cursor of the same line and round.
func (c *ShippingCursor) At(hashes keyspace.Range, throughUs uint64) *ShippingCursor {
	return &ShippingCursor{First: hashes.First, Last: hashes.Last, ThroughUs: throughUs, Line: c.Line, Round: c.Round}
}

// AppendCursor adds one for the hashes that follow the last, or widens that if it says the same.
func AppendCursor(cursors []*ShippingCursor, c *ShippingCursor) []*ShippingCursor {
	if n := len(cursors); n > 0 && cursors[n-1].ThroughUs == c.ThroughUs && cursors[n-1].Line == c.Line && cursors[n-1].Round == c.Round {
		cursors[n-1].Last = c.Last
		return cursors
	}
	return append(cursors, c)
}

// CursorsIn takes cursors that are in order, and returns copies that are cut down to some hashes.
func CursorsIn(cursors []*ShippingCursor, hashes keyspace.Range) (in []*ShippingCursor) {
	for _, c := range cursors[sort.Search(len(cursors), func(i int) bool { return cursors[i].Last >= hashes.First }):] {
		if c.First > hashes.Last {
			break
		}
		in = append(in, c.At(keyspace.Range{First: max(c.First, hashes.First), Last: min(c.Last, hashes.Last)}, c.ThroughUs))
	}
	return in
}

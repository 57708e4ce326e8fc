// Package keyspace maps keys to hashes, and hashes to whatever covers them.
package keyspace

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"strconv"

	"github.com/dchest/siphash"
)

// A Seed is a table's secret. Without it nobody can aim keys at one partition.
type Seed [16]byte

// Hash places an encoded partition key in the table's hash space.
func (s Seed) Hash(partitionKey []byte) uint64 {
	return siphash.Hash(binary.LittleEndian.Uint64(s[:8]), binary.LittleEndian.Uint64(s[8:]), partitionKey)
}

// Format writes a hash or an ID as operators see it: 16 hex digits.
func Format(n uint64) string { return fmt.Sprintf("%016x", n) }

// Parse is the inverse of Format.
func Parse(s string) (uint64, error) {
	n, err := strconv.ParseUint(s, 16, 64)
	if err != nil || len(s) != 16 {
		return 0, fmt.Errorf("%q is not 16 hex digits", s)
	}
	return n, nil
}

// A Range of hashes includes both ends, so that it can reach the last hash.
type Range struct{ First, Last uint64 }

// All is the whole hash space.
var All = Range{0, math.MaxUint64}

// Contains reports whether the hash is in the range.
func (r Range) Contains(hash uint64) bool { return r.First <= hash && hash <= r.Last }

// Overlaps reports whether the ranges have a hash in common.
func (r Range) Overlaps(o Range) bool { return r.First <= o.Last && o.First <= r.Last }

// Share is the part of the whole hash space that the range covers.
func (r Range) Share() float64 { return (float64(r.Last-r.First) + 1) / (1 << 64) }

func (r Range) String() string { return Format(r.First) + "-" + Format(r.Last) }

// Divide cuts the range into n equal pieces. It must hold at least n hashes.
func (r Range) Divide(n int) []Range {
	starts := make([]uint64, 0, n)
	for i := 1; i < n; i++ {
		starts = append(starts, r.Start(i, n))
	}
	return r.Cut(starts)
}

// Start returns the first hash of the piece with index i, of the n that Divide would return.
func (r Range) Start(i, n int) uint64 {
	// i × (width) / n, where the width may be 2^64.
	hi, lo := bits.Mul64(uint64(i), r.Last-r.First)
	lo, carry := bits.Add64(lo, uint64(i), 0)
	offset, _ := bits.Div64(hi+carry, lo, uint64(n))
	return r.First + offset
}

// Cut returns the pieces left by starting a new one at each of the hashes,
// which must be ascending and lie in the range, above its first.
func (r Range) Cut(starts []uint64) []Range {
	pieces := make([]Range, 0, len(starts)+1)
	for _, start := range starts {
		pieces = append(pieces, Range{r.First, start - 1})
		r.First = start
	}
	return append(pieces, r)
}

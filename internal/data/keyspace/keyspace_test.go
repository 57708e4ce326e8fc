package keyspace

import (
	"math"
	"testing"

	"pgregory.net/rapid"
)

func TestAMapAgreesWithAnArrayAtBothEndsOfTheHashes(t *testing.T) {
	const size = 16
	rapid.Check(t, func(t *rapid.T) {
		base := rapid.SampledFrom([]uint64{0, math.MaxUint64 - size + 1}).Draw(t, "base")
		var m Map[int]
		var want [size]int // zero in a gap
		for step := 1; step <= 20; step++ {
			first := rapid.Uint64Range(0, size-1).Draw(t, "first")
			last := rapid.Uint64Range(first, size-1).Draw(t, "last")
			r, value := Range{base + first, base + last}, 0
			if rapid.Bool().Draw(t, "set") {
				value = step
				m.Set(r, value)
			} else {
				m.Delete(r)
			}
			for i := first; i <= last; i++ {
				want[i] = value
			}

			var got, walked [size]int
			for i := range uint64(size) {
				got[i], _ = m.Get(base + i)
			}
			for r, value := range m.Overlapping(All) {
				for i := r.First - base; i <= r.Last-base; i++ {
					walked[i] += value
				}
			}
			if got != want || walked != want {
				t.Fatalf("looked up %v and walked %v, want %v", got, walked, want)
			}
		}
	})
}

func TestDivideTilesTheRangeEvenly(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := All
		if rapid.Bool().Draw(t, "part") {
			r.First = rapid.Uint64().Draw(t, "first")
			r.Last = rapid.Uint64Range(r.First, math.MaxUint64).Draw(t, "last")
		}
		n := int(rapid.Uint64Range(0, min(99, r.Last-r.First)).Draw(t, "cuts")) + 1
		pieces := r.Divide(n)
		next, narrowest, widest := r.First, uint64(math.MaxUint64), uint64(0)
		for _, p := range pieces {
			if p.First != next || p.Last < p.First {
				t.Fatalf("%v doesn't tile %v", pieces, r)
			}
			next, narrowest, widest = p.Last+1, min(narrowest, p.Last-p.First), max(widest, p.Last-p.First)
		}
		if len(pieces) != n || next != r.Last+1 || widest-narrowest > 1 {
			t.Fatalf("%v are not %d equal parts of %v", pieces, n, r)
		}
	})
}

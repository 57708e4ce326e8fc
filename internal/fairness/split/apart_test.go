package split

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

func TestAnnouncedKeysEndUpApartInFewRounds(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		count, hash := rapid.SampledFrom([]int{0, 1, 2, 7, 500, 501, 1000}).Draw(t, "count"), rapid.Uint64()
		hashes := slices.Sorted(slices.Values(rapid.SliceOfNDistinct(hash, count, count, rapid.ID).Draw(t, "hashes")))
		budget := rapid.SampledFrom([]uint64{1, 10_000, 1 << 40}).Draw(t, "budget")
		groups := map[uint64]int{1: 128, 10_000: 320, 1 << 40: 500}[budget]
		ranges, rounds := []keyspace.Range{keyspace.All}, 0
		for before := 0; before < len(ranges); rounds++ {
			before = len(ranges)
			for i, r := range ranges {
				if at, wanted := Apart(r, hashes, &wire.Settings{ReadBudget: budget, Ceiling: 500}); wanted {
					if at <= r.First || at > r.Last {
						t.Fatalf("%x is no boundary within %v", at, r)
					}
					ranges[i].Last = at - 1
					ranges = append(ranges, keyspace.Range{First: at, Last: r.Last})
				}
			}
		}
		for _, r := range ranges {
			inside := len(slices.DeleteFunc(slices.Clone(hashes), func(h uint64) bool { return !r.Contains(h) }))
			if inside > (len(hashes)+groups-1)/groups || inside == 0 && len(hashes) > 0 {
				t.Fatalf("%v holds %d of %d keys", r, inside, len(hashes))
			}
		}
		if len(ranges) > groups || rounds > 10 {
			t.Fatalf("%d ranges, after %d rounds", len(ranges), rounds)
		}
	})
}

package sim

import "testing"

func TestSeedsThatTrimStreams(t *testing.T) {
	t.Parallel()
	for name, family := range map[string]uint64{"combined writes": firstCrowdSeed, "transactions": firstBankSeed, "expiry": firstGlobalIndexSeed, "upheaval": firstUpheavalSeed} {
		t.Run(name, func(t *testing.T) {
			n := (*seeds + 99) / 100
			totals := runAll(t, family+trimmedSeeds+*first%25_000, n)
			wanted := []string{"rows read", "runs trimmed", "readers told of trimming"}
			if family == firstBankSeed {
				wanted = append(wanted, "commit times compared")
			}
			for _, what := range wanted {
				if totals[what] < int(n) {
					t.Errorf("%d seeds made only %d %s", n, totals[what], what)
				}
			}
		})
	}
}

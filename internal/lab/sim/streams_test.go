package sim

import (
	"testing"
)

func TestSeedsWithStreams(t *testing.T) {
	t.Parallel()
	for name, family := range map[string]uint64{
		"alone": 0, "combined writes": firstCrowdSeed, "transactions": firstBankSeed, "expiry": firstGlobalIndexSeed,
		"upheaval": firstUpheavalSeed, "old catalogs": firstOldCatalogSeed, "reboots": firstRebootSeed,
	} {
		t.Run(name, func(t *testing.T) {
			n := (*seeds + 99) / 100
			totals := runAll(t, family+streamedSeeds+*first%shippedStretch, n)
			wanted := []string{"records read", "eras", "shards resumed", "latest iterators"}
			if family == firstGlobalIndexSeed {
				wanted = append(wanted, "records of expiry", "items compared with their last records")
			}
			for _, what := range wanted {
				if totals[what] < int(n) {
					t.Errorf("%d seeds made only %d %s", n, totals[what], what)
				}
			}
		})
	}
}

package sim

import "testing"

func TestSeedsThatShipHistories(t *testing.T) {
	t.Parallel()
	const alone, withStreams, withTrimmedStreams = shippedSeeds, shippedSeeds + 2*shippedStretch, shippedSeeds + 4*shippedStretch
	for name, from := range map[string]uint64{
		"transactions": firstBankSeed + alone, "combined writes": firstCrowdSeed + alone, "expiry": firstGlobalIndexSeed + alone, "old catalogs": firstOldCatalogSeed + alone,
		"streams": firstBankSeed + withStreams, "upheaval": firstUpheavalSeed + withTrimmedStreams,
	} {
		t.Run(name, func(t *testing.T) {
			n := (*seeds + 99) / 100
			totals := runAll(t, from+*first%shippedStretch, n)
			wanted := []string{"restores"}
			if among(from, firstBankSeed) {
				wanted = append(wanted, "restores audited")
			}
			for _, what := range wanted {
				if totals[what] < int(n) {
					t.Errorf("%d seeds made only %d %s", n, totals[what], what)
				}
			}
		})
	}
}

package sim

import "testing"

func TestSeedsWithTransactions(t *testing.T) {
	runSeeds(t, firstBankSeed+*first, (*seeds+3)/4,
		"transactions committed", "items read in transactions", "attempts condition-failed", "locks settled by nodes", "writes combined", "hang-ups")
}

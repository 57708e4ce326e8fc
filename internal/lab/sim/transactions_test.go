package sim

import "testing"

func TestSeedsWithTransactions(t *testing.T) {
	runSeeds(t, firstBankSeed+*first, (*seeds+9)/10,
		"transactions committed", "items read in transactions", "attempts condition-failed", "locks settled by nodes", "writes combined", "hang-ups")
}

package scripts

import (
	"testing"

	"heatsink/internal/lab/knownbug"
)

func TestAnUpdateOfALargeIndexedItemIsServedOnceItsPriceIsSavedUp(t *testing.T) {
	if !knownbug.FailsSlowly(t, "H182", shown) {
		play(t, "applications/run", "indexed_update_is_refused.py")
	}
}

func TestATransactionIsServedOnTheLeastBudgetThatItIsTold(t *testing.T) {
	if !knownbug.FailsSlowly(t, "H183", shown) {
		play(t, "applications/run", "least_budget_is_not_enough.py")
	}
}

package scripts

import (
	"testing"

	"heatsink/internal/lab/knownbug"
)

func TestTheDearestPageIsServedOnATinyBudget(t *testing.T) {
	if !knownbug.FailsSlowly(t, "F65", shown) {
		play(t, "budgets/dearest_page_starves_on_a_tiny_budget.py")
	}
}

func TestAStoredItemCanBeDeleted(t *testing.T) {
	check(t, "case-undeletable")
}

func TestAnUpdateOfALargeIndexedItemIsServedOnceItsPriceIsSavedUp(t *testing.T) {
	if !knownbug.FailsSlowly(t, "H182", shown) {
		play(t, "budgets/indexed_update_is_refused.py")
	}
}

func TestATransactionIsServedOnTheLeastBudgetThatItIsTold(t *testing.T) {
	if !knownbug.FailsSlowly(t, "H183", shown) {
		play(t, "budgets/least_budget_is_not_enough.py")
	}
}

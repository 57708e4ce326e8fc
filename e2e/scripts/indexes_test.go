package scripts

import "testing"

func TestNoLongerIndexBacklogsTakeMemory(t *testing.T) {
	replay(t, "indexes/index_backlogs_take_memory.py")
}

func TestExpirySparesAnIndexsBudget(t *testing.T) {
	play(t, "indexes/expiry_spends_index_budget.py")
}

func TestExpiryDoesNotRestTooLong(t *testing.T) {
	play(t, "indexes/expiry_rests_too_long.py")
}

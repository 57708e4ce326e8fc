package scripts

import "testing"

func TestNoLongerLargeTransactGetBreaksLink(t *testing.T) {
	replay(t, "transactions/large_transact_get_breaks_link.py")
}

func TestNoLongerValidTransactionRejectedForIndexes(t *testing.T) {
	replay(t, "transactions/valid_transaction_rejected_for_indexes.py")
}

func TestNoLongerTransactionsOnStoredItemsNeverFinish(t *testing.T) {
	replay(t, "transactions/transactions_on_stored_items_never_finish.py")
}

func TestNoLongerLargeTransactionVoidsItself(t *testing.T) {
	replay(t, "transactions/large_transaction_voids_itself.py")
}

func TestNoLongerUpdatesOfLargerItemsNeverCommit(t *testing.T) {
	replay(t, "transactions/updates_of_larger_items_never_commit.py")
}

func TestNoLongerWideTransactionIsRejected(t *testing.T) {
	replay(t, "transactions/wide_transaction_is_rejected.py")
}

func TestALostTableUndoesNoTransactionElsewhere(t *testing.T) {
	check(t, "case-lost-decider", "--promise", "67")
}

func TestAConflictWaitsAfterARoutersPause(t *testing.T) {
	check(t, "case-early-conflict", "--promise", "83")
}

package scripts

import "testing"

func TestARepeatedFirstAttemptIsNotThrottledIfStored(t *testing.T) {
	play(t, "bugs/promises/repeated-first-attempt-throttled-but-stored/run")
}

func TestNoLateAttemptOfAThrottledWriteIsStored(t *testing.T) {
	play(t, "bugs/promises/late-attempt-throttled-but-stored/run")
}

func TestNoUnprocessedItemIsWritten(t *testing.T) {
	play(t, "bugs/promises/unprocessed-item-is-written/run")
}

func TestATokenOnOtherItemsIsAMismatch(t *testing.T) {
	play(t, "bugs/promises/token-on-other-items-runs-again/run")
}

func TestAStrongScanGetsNoOldPage(t *testing.T) {
	play(t, "bugs/promises/strong-scan-gets-an-old-page/run")
}

func TestAStoredItemCanBeDeleted(t *testing.T) {
	play(t, "promises/run", "case-undeletable")
}

func TestATransactionWithAMisfitKeyGetsItsError(t *testing.T) {
	play(t, "operator/reused_token_with_a_misfit_is_unknown.py")
	play(t, "operator/wide_misfit_is_refused.py")
}

func TestNoWriteThatWasRejectedForItsTableIsStored(t *testing.T) {
	play(t, "refusals/rejected_before_its_table.py")
}

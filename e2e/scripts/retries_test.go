package scripts

import (
	"testing"

	"heatsink/internal/lab/knownbug"
)

func TestNoLongerHashedTokensAreRejected(t *testing.T) {
	replay(t, "retries/hashed_tokens_are_rejected.py")
}

func TestNoLongerRetryWithoutIdAppliesTwice(t *testing.T) {
	knownbug.OnlyWhenExploring(t)
	check(t, "case-no-id", "--promise", "4")
}

func TestNoMisfitIsSaidToHaveNoEffectAndThenStored(t *testing.T) {
	play(t, "retries/held_attempt_of_a_rejected_write_applies.py", "misfit")
}

func TestARepeatedFirstAttemptIsNotThrottledIfStored(t *testing.T) {
	check(t, "case-proxy-repeats", "--promise", "60")
}

func TestNoLateAttemptOfAThrottledWriteIsStored(t *testing.T) {
	check(t, "case-late-attempt", "--promise", "60")
}

func TestNoUnprocessedItemIsWritten(t *testing.T) {
	check(t, "case-late-batch", "--promise", "18")
}

func TestATokenOnOtherItemsIsAMismatch(t *testing.T) {
	check(t, "case-token", "--promise", "82")
}

func TestATransactionWithAMisfitKeyGetsItsError(t *testing.T) {
	play(t, "retries/reused_token_with_a_misfit_is_unknown.py")
	play(t, "retries/wide_misfit_is_refused.py")
}

func TestNoWriteThatWasRejectedForItsTableIsStored(t *testing.T) {
	play(t, "retries/held_attempt_of_a_rejected_write_applies.py", "missing", "beside-a-table")
}

func TestNoLateCopyOfAShedWriteIsStored(t *testing.T) {
	replay(t, "retries/late_copy_of_a_shed_write_is_stored.py")
}

func TestNoTransactionUnderAnOwnIDAppliesTwice(t *testing.T) {
	replay(t, "retries/transaction_under_an_own_id_applies_twice.py")
}

func TestNoHotWriteInDoubtIsRefusedAndStored(t *testing.T) {
	replay(t, "retries/refused_write_in_doubt_is_stored.py")
}

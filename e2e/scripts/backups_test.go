package scripts

import (
	"testing"

	"heatsink/internal/lab/knownbug"
)

func TestALateBatchOfAStoppedImportOverwritesNothing(t *testing.T) {
	play(t, "operator/late_batch_of_a_stopped_import.py")
}

func TestABusyTableThatReturnsToAnEarlierNameServesNewWrites(t *testing.T) {
	if !knownbug.FailsSlowly(t, "H87", shown) {
		play(t, "operator/restore_to_first_name_refuses_new_writes.py")
	}
}

func TestASetOutlastsControlsMoveToANewAddress(t *testing.T) {
	replay(t, "second-look/moved-control-drops-a-set")
}

func TestAResumedCopyAddsAnIndexThatItsTargetHasLost(t *testing.T) {
	play(t, "connectors/run", "resumed_copy_goes_by_old_settings.py")
}

func TestAResumedCopyKeepsABudgetThatWasRaisedMeanwhile(t *testing.T) {
	play(t, "connectors/run", "resumed_copy_goes_by_old_settings.py", "--budget")
}

func TestAResumedCopyRepeatsNoOldRejection(t *testing.T) {
	play(t, "connectors/run", "import_repeats_an_old_rejection.py", "--from")
}

func TestASetThatIsGivenUpAfterAMoveLeavesNoBackup(t *testing.T) {
	replay(t, "upgrades/set_given_up_after_a_move.py")
}

func TestAStoppedImportsLateWritesUndoNothingAfterAFreshStart(t *testing.T) {
	for _, args := range [][]string{{"--remake"}, {"--from"}, {"--from", "--remake"}} {
		play(t, "third-look/import_begun_afresh.py", args...)
	}
}

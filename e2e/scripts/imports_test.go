package scripts

import "testing"

func TestALateBatchOfAStoppedImportOverwritesNothing(t *testing.T) {
	play(t, "imports/late_batch_of_a_stopped_import.py")
}

func TestAResumedCopyAddsAnIndexThatItsTargetHasLost(t *testing.T) {
	play(t, "imports/resumed_copy_goes_by_old_settings.py")
}

func TestAResumedCopyKeepsABudgetThatWasRaisedMeanwhile(t *testing.T) {
	play(t, "imports/resumed_copy_goes_by_old_settings.py", "--budget")
}

func TestACopyThatIsBegunAgainRepeatsNoOldRejection(t *testing.T) {
	play(t, "imports/import_repeats_an_old_rejection.py")
}

func TestAStoppedImportsLateWritesUndoNothingAfterAFreshStart(t *testing.T) {
	for _, args := range [][]string{{"--remake"}, {"--remake", "--by-hand"}, {"--from", "--full-of-tags"}, {"--from", "--remake"}} {
		play(t, "imports/late_batch_undoes_an_import_begun_afresh.py", args...)
	}
}

func TestNoLongerImportDropsProtectionAndTags(t *testing.T) {
	replay(t, "imports/import_drops_protection_and_tags.py")
}

func TestNoLongerExportFileEscapesManifest(t *testing.T) {
	replay(t, "imports/export_file_escapes_manifest.py")
}

func TestNoLongerResumedImportSkipsVerifying(t *testing.T) {
	replay(t, "imports/resumed_import_skips_verifying.py")
}

func TestAKilledImportLosesNoItem(t *testing.T) {
	replay(t, "imports/killed_import_loses_items.py")
}

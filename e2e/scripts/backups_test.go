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
	play(t, "second-look/moved-control-drops-a-set")
}

// D250 and H161.
func TestAResumedCopyGoesByTheTargetAsItNowIs(t *testing.T) {
	for name, args := range map[string][]string{
		"index":     {"resumed_copy_goes_by_old_settings.py"},
		"budget":    {"resumed_copy_goes_by_old_settings.py", "--budget"},
		"rejection": {"import_repeats_an_old_rejection.py", "--from"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, "connectors/run", args...)
		})
	}
}

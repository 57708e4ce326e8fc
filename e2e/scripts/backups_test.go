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

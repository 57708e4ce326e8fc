package scripts

import "testing"

func TestAServedTableIsNotTakenForUnopened(t *testing.T) {
	play(t, "salvage/served_table_taken_for_unopened.py")
}

func TestASalvageRevivesNoCancelledTransaction(t *testing.T) {
	play(t, "salvage/salvage_revives_a_cancelled_transaction.py")
}

func TestASalvageThatKeptFailedWritesIsUndone(t *testing.T) {
	play(t, "salvage/salvage_revives_a_cancelled_transaction.py", "keep")
}

func TestASalvageKeepsAWriteThatItsSurvivorAcknowledged(t *testing.T) {
	play(t, "salvage/salvage_drops_the_last_write.py")
}

package scripts

import "testing"

func TestAServedTableIsNotTakenForUnopened(t *testing.T) {
	play(t, "runbooks/served_table_taken_for_unopened.py")
}

func TestASalvageRevivesNoCancelledTransaction(t *testing.T) {
	play(t, "runbooks/salvage_revives_a_cancelled_transaction.py")
}

func TestASalvageKeepsAWriteThatItsSurvivorAcknowledged(t *testing.T) {
	play(t, "large-and-late/last-write")
}

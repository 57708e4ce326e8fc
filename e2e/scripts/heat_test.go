package scripts

import (
	"testing"

	"heatsink/internal/lab/knownbug"
)

func TestAFloodOfBatchesHoldsUpNoPlayerWhoAsksForLess(t *testing.T) {
	knownbug.OnlyWhenExploring(t)
	play(t, "heat/floods_refuse_players.py", "batch-flood")
}

func TestACrowdOfHotIndexKeysCostsOnlyItself(t *testing.T) {
	replay(t, "heat/hot_index_keys_refuse_quiet_writers.py")
}

func TestOneBatchMakesNoPlayerHot(t *testing.T) {
	play(t, "heat/one_batch_makes_a_player_hot.py")
}

func TestHotItemsSpareTheQuietOnesOfTheirKey(t *testing.T) {
	play(t, "heat/hot_items_refuse_quiet_ones_of_their_key.py")
}

func TestAFloodOfBatchesCostsNoPlayerItsLargeBatch(t *testing.T) {
	if !knownbug.FailsSlowly(t, "F136", shown) {
		t.Setenv("KEYS", "40")
		t.Setenv("OWN", "100")
		play(t, "heat/floods_refuse_players.py", "batch-flood")
	}
}

// The script counts the flood's own calls too. TestBatchesThatWaitStayBehindReturningPlayers checks the players alone.
func TestAFloodOfBatchesHoldsUpNoCall(t *testing.T) {
	if !knownbug.FailsSlowly(t, "F10", shown) {
		play(t, "heat/batches_hold_up_other_calls.py", "flood-of-batches")
	}
}

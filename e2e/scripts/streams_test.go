package scripts

import (
	"testing"

	"heatsink/internal/lab/knownbug"
)

func TestOldControlTakesNoStream(t *testing.T) {
	playBesideRelease04(t, "streams/old_control_takes_a_stream.py")
}

func TestNoLongerMergeWhileDisablingLosesARecord(t *testing.T) {
	replay(t, "streams/merge_while_disabling_loses_a_record.py")
}

// These have found no lost record, and the torture checks streams on every run.
func TestStreamsHoldForAnOutsideChecker(t *testing.T) {
	knownbug.OnlyWhenExploring(t)
	play(t, "streams/records_through_faults.py", "60")
	play(t, "streams/records_through_power_cuts.py")
	play(t, "streams/combined_writes_of_every_kind.py")
	play(t, "streams/salvage_closes_a_shard.py")
	playBesideRelease04(t, "streams/streams_after_an_upgrade.py")
}

package scripts

import (
	"testing"

	"heatsink/internal/lab/knownbug"
)

func TestNoRetryTakesEffectAgainAfterARestoreToATime(t *testing.T) {
	play(t, "recovery/retries_across_a_restore.py")
}

func TestNoLongerClocksThatWereAheadHideWrites(t *testing.T) {
	replay(t, "recovery/clocks_that_were_ahead_hide_writes.py")
	replay(t, "recovery/clocks_leap_before_a_power_cut.py")
}

func TestEveryMachineLosesItsUptime(t *testing.T) {
	replay(t, "recovery/every_machine_loses_its_uptime.py")
}

func TestALeadOfRelease05OutlastsAnUpgradeInEitherOrder(t *testing.T) {
	knownbug.OnlyWhenExploring(t)
	const release05 = "be649a7d"
	playBeside(t, release05, "recovery/a_lead_outlasts_an_upgrade.py", "cnr")
	playBeside(t, release05, "recovery/a_lead_outlasts_an_upgrade.py", "nrc")
}

// These have found no wrong restore, and e2e/backup checks restores through faults on every run.
func TestRestoresToATimeHoldForAnOutsideChecker(t *testing.T) {
	knownbug.OnlyWhenExploring(t)
	play(t, "recovery/restores_through_faults.py", "60")
	play(t, "recovery/restores_through_faults.py", "60", "s3", "failover", "node")
	play(t, "recovery/restores_from_spoiled_stores.py")
	play(t, "recovery/restores_of_a_large_backlog.py")
	play(t, "recovery/histories_that_part.py")
	play(t, "recovery/right_clocks_refuse_no_second.py")
	play(t, "recovery/exports_through_faults.py")
}

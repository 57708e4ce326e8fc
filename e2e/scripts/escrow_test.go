package scripts

import (
	"testing"

	"heatsink/internal/lab/knownbug"
)

func TestASecondLeaderStillBelievesARunningRouter(t *testing.T) {
	play(t, "second-look/second-leader-forgets-the-router")
}

func TestARebootFollowsNoStaleEscrow(t *testing.T) {
	replay(t, "second-look/restart-follows-a-stale-escrow")
}

func TestARouterUndoesAFalseStartAfterControlHasRebooted(t *testing.T) {
	play(t, "imports-and-escrow/run", "reboot_forgets_the_false_start.py")
}

func TestALostCatalogLetsNoRetryApplyAgainToARestoredTable(t *testing.T) {
	play(t, "runbooks/lost_catalog_forgets_the_bar.py")
}

func TestAFalseStartDeniesNoTableThoughTheFirstOldNodeMissedTheClustersGrowth(t *testing.T) {
	if !knownbug.FailsSlowly(t, "D199", shown) {
		play(t, "starts-and-detours/old_node_missed_growth.py")
	}
}

func TestASecondRollCallWaitsForNoRemovedNode(t *testing.T) {
	if !knownbug.FailsSlowly(t, "H190", shown) {
		play(t, "starts-and-detours/second_roll_call.py", "none", "stale")
	}
}

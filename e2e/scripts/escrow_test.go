package scripts

import "testing"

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

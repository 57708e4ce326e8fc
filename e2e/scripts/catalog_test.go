package scripts

import (
	"testing"

	"heatsink/internal/lab/knownbug"
)

func TestASecondLeaderStillBelievesARunningRouter(t *testing.T) {
	play(t, "catalog/second_leader_forgets_the_router.py")
}

func TestARebootFollowsNoStaleEscrow(t *testing.T) {
	replay(t, "catalog/restart_follows_a_stale_escrow.py")
}

func TestARouterUndoesAFalseStartAfterControlHasRebooted(t *testing.T) {
	play(t, "catalog/reboot_forgets_the_false_start.py")
}

func TestAFalseStartDeniesNoTableThoughTheFirstOldNodeMissedTheClustersGrowth(t *testing.T) {
	if !knownbug.FailsSlowly(t, "D199", shown) {
		play(t, "catalog/false_start_denies_tables_after_growth.py")
	}
}

func TestASecondRollCallWaitsForNoRemovedNode(t *testing.T) {
	if !knownbug.FailsSlowly(t, "H190", shown) {
		play(t, "catalog/second_roll_call_waits_for_removed_nodes.py", "none", "stale")
	}
}

func TestAnOldCatalogUndoesNoChange(t *testing.T) {
	check(t, "case-undone-change", "--promise", "62")
}

func TestAnOldCatalogLosesNoAccessKey(t *testing.T) {
	check(t, "case-lost-key", "--promise", "41")
}

func TestALateDeleteTableSparesItsSuccessorAfterAnOldCatalog(t *testing.T) {
	check(t, "case-late-deletion", "--promise", "57")
}

func TestAnOldCatalogRevivesNoRevokedKey(t *testing.T) {
	check(t, "case-revoked-key", "--promise", "59")
}

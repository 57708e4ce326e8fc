package scripts

import "testing"

func TestASecondLeaderTakesNoEmptyNodesForANewCluster(t *testing.T) {
	play(t, "catalog/second_leader_forgets_the_router.py")
}

func TestARebootFollowsNoStaleEscrow(t *testing.T) {
	replay(t, "catalog/restart_follows_a_stale_escrow.py")
}

func TestARebootTakesNoEmptyNodesForANewCluster(t *testing.T) {
	play(t, "catalog/empty_catalog_reboots_beside_empty_nodes.py")
}

func TestAnEmptyCatalogDeniesNoTableThoughTheFirstOldNodeMissedTheClustersGrowth(t *testing.T) {
	play(t, "catalog/empty_catalog_denies_no_table_after_growth.py")
}

func TestAnEmptyCatalogWaitsForNoRemovedNode(t *testing.T) {
	play(t, "catalog/empty_catalog_waits_for_no_removed_node.py", "none", "stale")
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

func TestOneOldNodeLetsAnEmptyCatalogDenyNothing(t *testing.T) {
	replay(t, "catalog/empty_catalog_hears_one_old_node.py")
}

func TestARunningRouterRejectsNoKeyBesideAnEmptyCatalogAndEmptyNodes(t *testing.T) {
	replay(t, "catalog/running_router_believes_a_new_cluster.py")
}

func TestAKilledFollowerResumesThoughItsDatabaseIsAhead(t *testing.T) {
	play(t, "catalog/killed_follower_must_join_anew.py")
}

func TestTrustDisksPassesNoOldCatalogThatIsJustStarting(t *testing.T) {
	replay(t, "catalog/trust_disks_races_an_old_catalog.py")
}

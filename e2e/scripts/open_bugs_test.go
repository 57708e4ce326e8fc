package scripts

import (
	"testing"

	"heatsink/internal/lab/knownbug"
)

func TestAnOldCatalogUndoesNoChange(t *testing.T) {
	play(t, "bugs/promises/old-catalog-undoes-a-change/run")
}

func TestAnOldCatalogLosesNoAccessKey(t *testing.T) {
	play(t, "bugs/promises/old-catalog-loses-an-access-key/run")
}

func TestALateDeleteTableSparesItsSuccessorAfterAnOldCatalog(t *testing.T) {
	play(t, "bugs/promises/late-delete-table-deletes-its-successor/run")
}

func TestALostTableUndoesNoTransactionElsewhere(t *testing.T) {
	play(t, "bugs/promises/lost-table-undoes-transactions-elsewhere/run")
}

func TestTrustDisksLosesNoWrite(t *testing.T) {
	play(t, "bugs/promises/trust-disks-loses-a-write/run")
}

func TestAnOldDiskWithItsMarkLosesNoWrite(t *testing.T) {
	play(t, "bugs/promises/old-disk-with-its-mark-loses-a-write/run")
}

func TestARepeatedDeleteTableDescribesItsTable(t *testing.T) {
	play(t, "clients/repeated_delete_table_is_dated_1970.py")
}

func TestANodeThatIsCutFromItsPeersIsReplacedAndAvoided(t *testing.T) {
	play(t, "bugs/control/node-cut-from-peers-is-never-replaced/run")
	play(t, "bugs/control/repairs-stick-on-an-unreachable-node/run")
}

func TestANodeThatIsCutFromControlStopsLeading(t *testing.T) {
	play(t, "bugs/control/node-cut-from-control-keeps-leading/run")
}

func TestOneCutLinkStallsNoIndex(t *testing.T) {
	play(t, "bugs/index/one-cut-link-stalls-index/run")
}

func TestNoLockOutlivesItsRouterAcrossOneCutLink(t *testing.T) {
	play(t, "bugs/txn/lock-outlives-router-across-one-cut-link/run")
}

func TestControlEmptiesNoHealthyZone(t *testing.T) {
	play(t, "bugs/control/one-control-process-empties-a-healthy-zone/run")
}

func TestARestoreToAnEarlierNameServesNewWrites(t *testing.T) {
	play(t, "operator/restore_to_first_name_refuses_new_writes.py", "--tidy")
}

func TestANodeWithSlowReadsHandsOver(t *testing.T) {
	play(t, "bugs/disk/slow-reads-keep-the-lead/run")
}

func TestAStalledControlProcessHandsOver(t *testing.T) {
	play(t, "bugs/libraries/stalled-control-keeps-the-lead/run")
	play(t, "bugs/libraries/stalled-control-keeps-the-lead/run", "--one-file")
}

func TestAFullStoreOfBackupsCanBeFreed(t *testing.T) {
	play(t, "operator/full_store_cannot_be_freed.py")
}

func TestARestoreResumesAfterALostCatalog(t *testing.T) {
	play(t, "bugs/ops/restore-stuck-after-lost-catalog/run")
}

func TestRestoreAllEndsAtALimit(t *testing.T) {
	play(t, "bugs/ops/restore-all-hangs-on-a-limit/run")
}

func TestKeysCreateTriesEveryRouter(t *testing.T) {
	play(t, "operator/keys_create_tries_one_router.py")
}

func TestAnOldCatalogRevivesNoRevokedKey(t *testing.T) {
	play(t, "bugs/promises/old-catalog-revives-a-revoked-key/run")
}

func TestARevokedKeySplitsNothing(t *testing.T) {
	play(t, "bugs/access/revoked-key-splits-partitions/run")
}

func TestDenialsAtTheConsoleAreAudited(t *testing.T) {
	play(t, "bugs/access/console-denials-not-audited/run")
}

func TestACrowdOfHotIndexKeysCostsOnlyItself(t *testing.T) {
	replay(t, "bugs/heat/a-crowd-of-hot-index-keys/run")
}

func TestOneBatchMakesNoPlayerHot(t *testing.T) {
	play(t, "bugs/heat/one-batch-makes-a-player-hot/run")
}

func TestHotItemsSpareTheQuietOnesOfTheirKey(t *testing.T) {
	play(t, "bugs/heat/many-hot-items-in-one-key/run")
}

func TestExpirySparesAnIndexsBudget(t *testing.T) {
	play(t, "bugs/index/expiry-spends-index-budget/run")
}

func TestAConflictWaitsAfterARoutersPause(t *testing.T) {
	play(t, "bugs/promises/conflict-comes-early-after-a-routers-pause/run")
}

func TestTheDearestPageIsServedOnATinyBudget(t *testing.T) {
	if !knownbug.FailsSlowly(t, "F65", shown) {
		play(t, "bugs/clients/dearest-page-starves-on-a-tiny-budget/run")
	}
}

func TestExpiryDoesNotRestTooLong(t *testing.T) {
	play(t, "bugs/index/expiry-rests-too-long/run")
}

func TestAFloodOfBatchesCostsNoPlayerItsLargeBatch(t *testing.T) {
	if !knownbug.FailsSlowly(t, "F136", shown) {
		play(t, "prices-and-floods/large-batches")
	}
}

// The script counts the flood's own calls too. TestBatchesThatWaitStayBehindReturningPlayers checks the players alone.
func TestAFloodOfBatchesHoldsUpNoCall(t *testing.T) {
	if !knownbug.FailsSlowly(t, "F10", shown) {
		play(t, "batches-and-expiry/heat.py", "flood-of-batches")
	}
}

func TestNoDelayedAttemptOfAMisfitAppliesInItsTablesSuccessor(t *testing.T) {
	play(t, "large-and-late/rejected", "misfit")
}

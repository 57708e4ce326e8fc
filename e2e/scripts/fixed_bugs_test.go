package scripts

import (
	"testing"

	"heatsink/internal/lab/knownbug"
)

// replay runs the script of a fixed bug, for which .ci/run has a quicker test.
func replay(t *testing.T, script string) {
	t.Helper()
	knownbug.OnlyWhenExploring(t)
	play(t, script)
}

func TestNoLongerLargeTransactGetBreaksLink(t *testing.T) {
	replay(t, "bugs/access/large-transact-get-breaks-link/run")
}

func TestNoLongerOneCreateTableFillsTheNodes(t *testing.T) {
	replay(t, "bugs/access/one-create-table-fills-the-nodes/run")
}

func TestNoLongerValidTransactionRejectedForIndexes(t *testing.T) {
	replay(t, "bugs/access/valid-transaction-rejected-for-indexes/run")
}

func TestNoLongerHashedTokensAreRejected(t *testing.T) {
	replay(t, "bugs/clients/hashed-tokens-are-rejected/run")
}

func TestNoLongerTransactionsOnStoredItemsNeverFinish(t *testing.T) {
	replay(t, "bugs/clients/transactions-on-stored-items-never-finish/run")
}

func TestNoLongerNoInodesNoWayOut(t *testing.T) {
	replay(t, "bugs/disk/no-inodes-no-way-out/run")
}

func TestNoLongerStopOnStalledDiskHangs(t *testing.T) {
	replay(t, "bugs/disk/stop-on-stalled-disk-hangs/run")
}

func TestNoLongerIndexBacklogsTakeMemory(t *testing.T) {
	replay(t, "bugs/index/index-backlogs-take-memory/run")
}

func TestNoLongerFailedSnapshotsRepeatInSilence(t *testing.T) {
	replay(t, "bugs/libraries/failed-snapshots-repeat-in-silence/run")
}

func TestNoLongerDeletedBackupIsWrittenAgain(t *testing.T) {
	replay(t, "bugs/ops/deleted-backup-is-written-again/run")
}

func TestNoLongerEmptyS3Listing(t *testing.T) {
	replay(t, "bugs/ops/empty-s3-listing/run")
}

func TestNoLongerImportDropsProtectionAndTags(t *testing.T) {
	replay(t, "bugs/ops/import-drops-protection-and-tags/run")
}

func TestNoLongerRetriesRefusedAfterRestore(t *testing.T) {
	replay(t, "bugs/ops/retries-refused-after-restore/run")
}

func TestNoLongerRetryAfterRestoreIsRefused(t *testing.T) {
	replay(t, "bugs/promises/retry-after-restore-is-refused/run")
}

func TestNoLongerRetryWithoutIdAppliesTwice(t *testing.T) {
	replay(t, "bugs/promises/retry-without-id-applies-twice/run")
}

func TestNoLongerLargeTransactionVoidsItself(t *testing.T) {
	replay(t, "bugs/txn/large-transaction-voids-itself/run")
}

func TestNoLongerUpdatesOfLargerItemsNeverCommit(t *testing.T) {
	replay(t, "bugs/txn/updates-of-larger-items-never-commit/run")
}

func TestNoLongerWideTransactionIsRejected(t *testing.T) {
	replay(t, "clients/wide_transaction_is_rejected.py")
}

func TestNoLongerCompleteSetLacksATable(t *testing.T) {
	replay(t, "operator/complete_set_lacks_a_table.py")
}

func TestNoLongerExportFileEscapesManifest(t *testing.T) {
	replay(t, "operator/export_file_escapes_manifest.py")
}

func TestNoLongerResumedImportSkipsVerifying(t *testing.T) {
	replay(t, "operator/resumed_import_skips_verifying.py")
}

func TestNoLongerScheduleDeletesSetBeingRestored(t *testing.T) {
	replay(t, "operator/schedule_deletes_set_being_restored.py")
}

func TestNoLongerSetDeletedDuringRestore(t *testing.T) {
	replay(t, "operator/set_deleted_during_restore.py")
}

func TestNoLongerSetOmitsATableNotTakenBack(t *testing.T) {
	replay(t, "operator/set_omits_a_table_not_taken_back.py")
}

func TestNoLongerSetStuckPublishing(t *testing.T) {
	replay(t, "operator/set_stuck_publishing.py")
}

func TestAFloodOfBatchesHoldsUpNoPlayerWhoAsksForLess(t *testing.T) {
	knownbug.OnlyWhenExploring(t)
	play(t, "prices-and-floods/loads.py", "batch-flood")
}

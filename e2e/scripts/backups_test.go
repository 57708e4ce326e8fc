package scripts

import (
	"testing"

	"heatsink/internal/lab/knownbug"
)

func TestABusyTableThatReturnsToAnEarlierNameServesNewWrites(t *testing.T) {
	replay(t, "backups/restore_to_first_name_refuses_new_writes.py")
}

func TestASetIsStillListedAfterControlsMoveToANewAddress(t *testing.T) {
	replay(t, "backups/moved_control_drops_a_set.py")
}

func TestACopyOfAClusterDeletesNoSetOfTheOriginals(t *testing.T) {
	replay(t, "backups/copied_cluster_deletes_sets.py")
}

func TestASetThatIsGivenUpAfterAMoveLeavesItsFinishedBackupsToBeDeleted(t *testing.T) {
	replay(t, "backups/set_given_up_after_a_move.py")
}

func TestALostCatalogLetsNoRetryApplyAgainToARestoredTable(t *testing.T) {
	play(t, "backups/lost_catalog_lets_a_retry_apply_again.py")
}

func TestNoRetryAppliesAgainAlongAnyPathOfNames(t *testing.T) {
	knownbug.OnlyWhenExploring(t)
	for _, loss := range []string{"empty", "midway"} {
		play(t, "backups/retries_after_restores_and_a_lost_catalog.py", loss)
	}
}

func TestARestoreBesideTheLastReleaseLetsNoRetryApplyAgain(t *testing.T) {
	playBesideRelease04(t, "backups/restore_beside_the_last_release.py")
}

func TestNoLongerDeletedBackupIsWrittenAgain(t *testing.T) {
	replay(t, "backups/deleted_backup_is_written_again.py")
}

func TestNoLongerEmptyS3Listing(t *testing.T) {
	replay(t, "backups/empty_s3_listing_hides_backups.py")
}

func TestNoLongerRetriesRefusedAfterRestore(t *testing.T) {
	replay(t, "backups/retries_refused_after_restore.py")
}

func TestNoLongerRetryAfterRestoreIsRefused(t *testing.T) {
	knownbug.OnlyWhenExploring(t)
	check(t, "case-retry-after-restore", "--promise", "5")
}

func TestNoLongerCompleteSetLacksATable(t *testing.T) {
	replay(t, "backups/complete_set_lacks_a_table.py")
}

func TestNoLongerScheduleDeletesSetBeingRestored(t *testing.T) {
	replay(t, "backups/schedule_deletes_set_being_restored.py")
}

func TestNoLongerSetDeletedDuringRestore(t *testing.T) {
	replay(t, "backups/set_deleted_during_restore.py")
}

func TestRestoreAllEndsIfItsSetIsDeleted(t *testing.T) {
	replay(t, "backups/restore_waits_for_a_deleted_backup.py")
}

func TestNoLongerSetOmitsATableNotTakenBack(t *testing.T) {
	replay(t, "backups/set_omits_a_table_not_taken_back.py")
}

func TestNoLongerSetStuckPublishing(t *testing.T) {
	replay(t, "backups/set_stuck_publishing.py")
}

func TestARestoreToAnEarlierNameServesNewWrites(t *testing.T) {
	play(t, "backups/restore_to_first_name_refuses_new_writes.py", "--tidy")
}

func TestAFullStoreOfBackupsCanBeFreed(t *testing.T) {
	play(t, "backups/full_store_cannot_be_freed.py")
}

func TestARestoreResumesAfterALostCatalog(t *testing.T) {
	play(t, "backups/restore_stuck_after_lost_catalog.py")
}

func TestRestoreAllEndsAtALimit(t *testing.T) {
	play(t, "backups/restore_all_hangs_on_a_limit.py")
}

func TestBackupsAreMadeAndRestoredInAWriteOnceBucket(t *testing.T) {
	play(t, "backups/write_once_bucket_holds_up_backups.py")
}

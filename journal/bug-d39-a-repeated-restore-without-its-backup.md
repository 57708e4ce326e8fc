# D39: a restore that had been made was rejected when repeated

Found by a tester.

**How it showed.** A `RestoreTableFromBackup` made its table, and the backup was deleted. Sent again under the same request ID, the call got a `BackupNotFoundException`, which says that it had no effect.

**Cause.** The router reads the backup first, to work out the table's billing, and gave that read's error without asking control about the ID.

**Fix.** It passes the rejection to control, as it does for `UpdateTable`. Control answers with the first attempt's table if there was one, and otherwise makes the rejection final.

**Cost.** One more field, and a decision in the catalog for each restore of a backup that isn't there.

**Test.** `TestARepeatedRestoreGetsItsTableThoughTheBackupHasBeenDeleted`.

# D39: a restore that had been made was rejected when repeated

Found by a tester.

**How it showed.** A `RestoreTableFromBackup` made its table, and the backup was deleted. Sent again under the same request ID, the call got a `BackupNotFoundException`, which says that it had no effect.

**Cause.** The router reads the backup first, to work out the table's billing, and gave that read's error without asking control about the ID.

**Fix.** It passes the rejection to control, as it does for `UpdateTable`. Control answers with the first attempt's table if there was one, and otherwise makes the rejection final.

**Cost.** One more field, and a decision in the catalog for each restore of a backup that isn't there.

**Test.** `TestARepeatedRestoreGetsItsTableThoughTheBackupHasBeenDeleted`.

## A late copy got a deletion rejected

The same tester's proxy delivered a copy of a finished restore just as its backup was being deleted. The deletion got a `BackupInUseException`, which SDKs don't retry: once in 325 cycles, and in 15 of 30 when it was aimed.
A restore holds its backup from before it knows that it is a repeat, and a hold was a final rejection. It is now a refusal, which the router tries again until the restore has started or come to nothing.
`TestNoTableIsRestoredFromABackupThatWasDeletedAsTheRestoreBegan` checks that.

## So did a restore that had been given up

Another tester deleted a table that was being restored, waited until it was gone, and deleted the backup. That was rejected for up to 2 s, since the restore's job had yet to notice.
Only a restore whose table still stands now counts (`TestABackupCanBeDeletedAsSoonAsItsRestoreHasBeenGivenUp`).

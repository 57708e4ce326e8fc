# D32: listing the backups of a mirror destroyed its copy of a deleted one

Found by a tester.

**How it showed.** A backup was deleted by mistake. A mirror that only adds files still had it, with its tombstone. A cluster was pointed at the mirror, and `ListBackups` deleted the backup's summary there, so that it could never be restored.

**Cause.** [The fix of D16](d16-a-deleted-backup.md) had whoever met a summary with a tombstone remove it.

**Fix.** It is removed only if the backup has no files left. Otherwise it is only hidden, and removing the tombstone brings the backup back. A page of `ListBackups` is filled from the backups that follow.

**Wrong guesses**, each found by another tester. At first `ListBackups` took a hidden backup for one that was just being deleted, and so failed for good on such a mirror.
We then listed all tombstones first. That took longer with every backup that had ever been deleted, and over 15 s with 200,000.

**Cost.** A listing takes three more calls for each hidden backup that it passes, so one of a mirror with many thousands is slow (reasoned). Name the table, or a lower bound of time.

**Tests.** `TestLookingAtAMirrorDoesNotDestroyItsCopyOfADeletedBackup` and `TestAMirrorsBackupsAreListedBesideThoseThatHaveTombstones`.

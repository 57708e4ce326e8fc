# D32: listing the backups of a mirror destroyed its copy of a deleted one

Found by a tester.

**How it showed.** A backup was deleted by mistake. A mirror that only adds files still had it, with its tombstone. A cluster was pointed at the mirror, and `ListBackups` deleted the backup's summary there, so that it could never be restored.

**Cause.** [The fix of D16](bug-d16-a-deleted-backup.md) had whoever met a summary with a tombstone remove it.

**Fix.** Such a summary is only hidden, and removing the tombstone brings the backup back.

Our first fix left it in the archive's list of names. Another tester found that `ListBackups` then failed for good on such a mirror, since it took the backup for one that was just being deleted.

**Cost.** Each listing also lists the tombstones, which on S3 is one call for each thousand backups that were ever deleted.

**Test.** `TestLookingAtAMirrorDoesNotDestroyItsCopyOfADeletedBackup`.

# D32: listing the backups of a mirror destroyed its copy of a deleted one

Found by a tester.

**How it showed.** A backup was deleted by mistake. A mirror that only adds files still had it, with its tombstone. A cluster was pointed at the mirror, and `ListBackups` deleted the backup's summary there, so that it could never be restored.

**Cause.** [The fix of D16](bug-d16-a-deleted-backup.md) had whoever met a summary with a tombstone remove it.

**Fix.** It is removed only if the backup has no files left. Otherwise it is only hidden, and removing the tombstone brings the backup back.

**Cost.** Each listing of a mirror takes one more call for each such backup.

**Test.** `TestLookingAtAMirrorDoesNotDestroyItsCopyOfADeletedBackup`.

# D28: while control's backup folder wasn't mounted, every backup was said not to exist

One tester suspected it, and another showed it.

**How it showed.** `ListBackups` gave an empty list, and the other calls a final `BackupNotFoundException`, for a backup that was whole. By reading, a deletion that was under way passed for done.

**Cause.** A mount point looks like an empty archive, and the catalog keeps no list of backups, so that they can outlive it.

**Fix.** Publishing leaves an empty file, `USED`, and the catalog notes where. If that file is missing there, the archive isn't believed to lack anything: calls get a 503, and deletions wait.

**Cost.** One more read of the store for each "not found". An archive that is emptied on purpose gives 503s, and takes no backup, until the operator has created that file. A cluster that has yet to publish one with this release still can't tell.

**What an attack on the fix found.** At first a new backup was the way to say that the archive had been emptied. A third tester unmounted it on a machine that ran control and a node, and a routine backup then became `AVAILABLE` beneath the mount point, and vanished with the mount.
So backups wait too. A fourth unmounted it in the middle of a backup, whose files then went beneath the mount point, since [H26's fix](h26-a-folder-that-was-mounted-late.md) began it again there.
That now waits as well (`TestABackupWritesNothingBeneathAFolderThatIsUnmountedMeanwhile`).

**Tests.** `TestAFolderThatIsNotMountedIsNotTakenForAnEmptyOne` and `TestNoBackupIsWrittenInAFolderThatIsNotMounted`.

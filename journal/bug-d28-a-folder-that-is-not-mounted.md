# D28: while control's backup folder wasn't mounted, every backup was said not to exist

One tester suspected it, and another showed it.

**How it showed.** `ListBackups` gave an empty list, and the other calls a final `BackupNotFoundException`, for a backup that was whole. By reading, a deletion that was under way passed for done.

**Cause.** A mount point looks like an empty archive, and the catalog keeps no list of backups, so that they can outlive it.

**Fix.** Publishing leaves an empty file, `USED`, and the catalog notes where. If that file is missing there, the archive isn't believed to lack anything: calls get a 503, and deletions wait.

**Cost.** One more read of the store for each "not found". An archive that is emptied on purpose gives 503s until the next backup. A cluster that has yet to publish one with this release still can't tell.

**Test.** `TestAFolderThatIsNotMountedIsNotTakenForAnEmptyOne`.

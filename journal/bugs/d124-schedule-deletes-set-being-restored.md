# D124: a schedule can delete a set that another cluster is restoring

**Found by** an independent tester of the operator's tools, at `abcc0f6f`.

**How it showed.** The store failed writes for 6 s as `restore-all` began. The schedule deleted the set, and the table stayed `CREATING` for good.

**Cause**, from reading. `markRestore` notes its mark as made before it is stored, and ignores a failure.

**Fix.** A mark counts only once it is stored. Until then it is tried every second, and for ten minutes after the restore has ended. The restore still goes on without it, since a read-only or full store must be restorable. So the set is unprotected for as long as the store takes no writes from that cluster.

**Test.** `TestAMarkThatCouldNotBeWrittenIsTriedAgain` (`internal/control/backups`).

**What is left.** The two clusters share only the store. If the restoring one can't write to it, the deleting one sees just what it would with no restore, and must then delete. The only cure is to refuse such a restore, which would save no backup, and would make a read-only or full store unrestorable. The restore never opens a table that lacks items.

**A verdict by an independent tester (on paper):** the argument holds only for a restore of unbounded length, so refusing is not the only cure. The schedule could withdraw a set first, so that no restore can begin, and delete its files a day later. Any restore that is shorter then ends whole, without writing to the store, at the cost of a day's room.
On a `file://` store, a shared `flock` also needs neither room nor the right to write. Neither has been tried.

## How it ended

It is a limit, and not fixed. A delay before deletion only moves it, since a longer restore outlasts any delay, and an operator who deletes a set to free a full store needs the room now. A lock would cover folders, and not S3.

Such a restore used to name a missing file and retry for ever. It now says that its backup was deleted, asks nothing more of the nodes, and `restore-all` ends at once. It goes by the tombstone together with a missing file, since a mirror of the store has tombstones for backups that it still holds.

**Test.** `TestARestoreThatCannotAnnounceItselfStopsIfItsBackupIsDeleted` replaces the marked test. `TestRestoreAllEndsIfItsSetIsDeleted` plays it on real processes.

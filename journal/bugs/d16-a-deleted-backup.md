# D16: a deleted backup could be listed again, and a restore could start from one

**How it showed.** Both were found by reading, and then shown by tests that force the order of events.

1. A control process is paused just before it writes a backup's summary. Its successor publishes the backup, and later deletes it. The first wakes, and the backup is `AVAILABLE` again, with no files.
2. A restore has checked its backup. A deletion starts and ends before the restore's job begins. The new table never opens.

**The cause.** The catalog fences a deposed process, but the store of backups doesn't. And only a restore's job kept its backup from being deleted, which left the check before it unprotected.

**The fix.** A deletion ends by writing an empty tombstone, `deleted/ID`. A summary that has one counts for nothing, and whoever reads it removes it, [if its files are gone](d32-a-list-destroyed-a-mirrors-copy.md). The tombstone comes last, so that a full store can still be emptied.
A restore holds its backup from before the check, and a deletion meanwhile gets `BackupInUseException`. The hold is only in memory, which is enough, since a call's check and its start are in one term.

Only reasoned: the late writer could look again after it has written, but it can die in between.

**What it cost.** An empty file for each deleted backup, for good, and one more read of the store for each backup that is described or listed.

**Tests.** `TestADeposedPublisherBringsNoDeletedBackupBack` and `TestNoTableIsRestoredFromABackupThatWasDeletedAsTheRestoreBegan`.
`TestDamageToAnyByteIsNoticed` demanded that a deletion leave nothing, and now that it leave only the empty tombstone.

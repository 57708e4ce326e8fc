# K19: a retry can apply twice across the upgrade from 0.2

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`. It has not been shown on real processes.

**A retry can apply twice across the upgrade from 0.2.** A table that 0.2 restored has no record of its last writes' IDs. Only a written step says to wait 25 minutes. For 0.2's backups that 0.3 restores, the guard depends on a file's date.

Wrong answer; operator's action. Source: `docs/upgrading.md`, `docs/backups.md`.

**Cause.** Control set the bars of a restore that 0.2 had left unfinished, but not of one that it had just finished.

**Fix.** It now sets them for both. A finished table takes no more loads, which are what tells partitions the UUIDv7s to reject, so routers reject those that are dated before its creation.

**Cost.** Such a table refuses every write until 15 minutes after its restore began, and every possible retry until 25.

The end of a backup of 0.2 is still taken from its file's date, since nothing else has it. A copy makes that later, which only prolongs the bars. A store whose clock was slow shortens them by as much.

**Tests.** `TestARestoreThatRelease02FinishedBarsRetriesIfItIsRecent` and `TestATableThatRelease02RestoredRejectsEarlierUUIDs`. `TestABackupsEndIsKnownThoughTheStoresClockWasSlow` is marked, and shows the date that a slow store gives.

## Why the rest stays open

Take two backups of 0.2 that began at one time. One ended after 4 minutes, on a store whose clock was right. The other ended after 30, on a store that was 26 minutes slow, and has been corrected since.
They have the same files with the same dates, since 0.2 records no end. A restore in minute 31 must bar retries for the second, so it must for the first too. The same holds for any age, with a slower clock.
So the only complete fix is to believe no date, and to bar from the moment of the restore.

**An attempt, which was undone.** We did that, and the marked test passed. But then every backup of 0.2 that is restored under its name in another cluster, however old, refuses all writes for 15 minutes, and retries for 25.
`TestAnOlderBackupOfRelease02RejectsOnlyTheUUIDv7sThatItMayHold` demands that one which is an hour old takes writes at once, and failed. So the choice is between that outage after each such restore, and this bug.

A store that is still slow could be found out, by the date that it gives a new file. That is not built. It would do nothing for a store that is read-only, or has been corrected.

**Checked by an independent tester**, on paper. This shows a price and not an impossibility, since the attempt did mend the bug. The two backups are also alike only if the second wrote no file in its first 26 minutes.
`Archive.Ended` reads only the summary's date. Any file that is dated before the backup began would expose a slow store, even one that is read-only or has been corrected. That would narrow the bug, and not close it.

## How it ended

[Request IDs now travel with their items](../restored-tables.md), and a table that may lack some counts its 25 minutes from its own creation. No file's date is read, so the attempt above stands, with its price. The tests above gave way to `TestARestoredTableRefusesWritesOnlyIfItLacksRequestIDs` and `TestATableFromABackupOfRelease02ServesOnlyReadsAtFirst`.

# K19: a retry can apply twice across the upgrade from 0.2

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`. It has not been shown on real processes.

**A retry can apply twice across the upgrade from 0.2.** A table that 0.2 restored has no record of its last writes' IDs. Only a written step says to wait 25 minutes. For 0.2's backups that 0.3 restores, the guard depends on a file's date.

Wrong answer; operator's action. Source: `docs/upgrading.md`, `docs/backups.md`.

**Cause.** Control set the bars of a restore that 0.2 had left unfinished, but not of one that it had just finished.

**Fix.** It now sets them for both. A finished table takes no more loads, which are what tells partitions the UUIDv7s to reject, so routers reject those that are dated before its creation.

**Cost.** Such a table refuses every write until 15 minutes after its restore began, and every possible retry until 25.

The end of a backup of 0.2 is still taken from its file's date, since nothing else has it. A copy makes that later, which only prolongs the bars. A store whose clock was slow shortens them by as much.

**Tests.** `TestARestoreThatRelease02FinishedBarsRetriesIfItIsRecent` and `TestATableThatRelease02RestoredRejectsEarlierUUIDs`. `TestABackupsEndIsKnownThoughTheStoresClockWasSlow` is marked, and shows the date that a slow store gives.

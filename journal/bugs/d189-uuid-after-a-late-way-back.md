# D189: a UUIDv7 applies twice after a late way back through two other names

**Found by** an independent tester of backups, at `c780d16c`, by reading the fix for [D135](d135-retry-after-restore-through-another-name.md).

**How it showed.** A counter was raised under a UUIDv7. Its table was restored under a second name, and that under a third. Over 41 minutes later, a new backup of the third was restored under the first name.
A retry raised the counter again, though such an ID is safe for ever. It showed in both of two runs, which resumed from the same saved folders.

**Cause**, from reading. `Backups.Create` leaves out an older table's `FormerNames`, and with them the dates of forgotten UUIDs. `UnrecordedOrigin` sees only the last restore.

**Script.** `experiments/restores/uuid_after_late_way_back.py` (at `539f7ade`). Its controls reject the retry: one has a single other name, and one makes its last backup before the wait.

**Fix.** A backup leaves a former name out only if it is the table's one and only, which its origin tells too.

**Cost.** Release 0.3 refuses the backups of a table that has had two other names.

**Test.** `TestAnOldTablesBackupLeavesOutOnlyTheNameThatItCameFrom`.

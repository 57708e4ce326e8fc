# D136: a schedule deleted every backup of a table that was wholly lost

**Found by** an independent tester of the fix for [D133](d133-set-omits-a-table-not-taken-back.md). Release 0.3 has it too.

**How it showed.** A table lost all its nodes, and the catalog went back to before it was made. New sets were complete without it, and replaced all that had it.

**Cause.** Nothing in the cluster knew of the table, and its absence was taken for its deletion.

**Fix.** An expired set is kept, with a warning, if it has a table that the newest lacks and that has no tombstone. That also keeps a set whose table's tombstone has been forgotten, by an old catalog or after 100,000 later deletions.

Another tester then found that a new table of the lost one's name defeated this. Tables are now compared by their IDs.

**Cost.** Such sets stay in the store until someone deletes them.

**Test.** `TestAScheduleKeepsTheBackupsOfATableThatNobodyDeleted` (`internal/control/backups`).

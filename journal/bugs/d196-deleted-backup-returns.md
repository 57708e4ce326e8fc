# D196: a deleted backup returns with a lost catalog, and the same call no longer deletes it

**Found by** an independent tester of old catalogs, at `017e3059`.

**Promise:** P96.

**How it showed.** While the store of backups was read-only, `DeleteBackup` got a 200, and the backup was no longer found. Control's folder was emptied, and the backup was `AVAILABLE` again. `27c4f313` does that too.
The same call, sent again, then got a 200 and deleted nothing. That came with the escrow.

**Cause.** Until its tombstone is written, a deletion is only a job in the catalog. The escrow holds the call's outcome, but not the job.

**Script.** `experiments/escrow/deleted-backup-returns` (at `539f7ade`). With `--control` control keeps its folder, and it passes.

**Fix.** The escrow holds the jobs that write or delete backups, and the set that is being worked on. An old catalog starts them over.

**Cost.** The keepers are written to as each job begins and ends.

**Test.** `TestAnOldCatalogReportsTheBackupsThatItHasMissedAsFailed`.

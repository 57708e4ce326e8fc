# D101: an old catalog writes a deleted backup again, and nothing can delete it

**Found by** an independent tester of the operator's tools, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** broken promise. No data is lost.

**Promise:** P96, "a deleted backup never returns". `docs/backups.md`: the files in `deleted/` "keep deleted backups from coming back".

**Takes:** a copy of control's folder that was made while a backup was being written. The backup ends and is deleted. The copy is then put back, as in `docs/runbooks/old-catalog.md`.

**Expected:** control sees the tombstone and drops the job.

**Got:** `ListBackups` shows the deleted backup again, as `CREATING`. The nodes copy the whole table into `data/ID/` once more. The backup then vanishes from the list, `DeleteBackup` answers `BackupNotFoundException`, and the full, unencrypted copy (6 MB here) stays in the store.

**Runs:** 3 of 3. The control, with the copy made after the backup, passed (1 run).

**Cause:** `Manager.published` (`internal/control/backups/jobs.go:67`) takes `fs.ErrNotExist` from `Archive.Summary` for "not yet written", and never asks `Archive.Deleted`. `Publish` then writes a summary beside the tombstone, and `deleteIfOrphaned` (`internal/backup/archive/archive.go`) spares it as a mirror's, since it has files. The manual's rule for leftovers ("a `data/ID/` and no `tables/TABLE/ID`") doesn't match it either.

**Elsewhere:** sets check their own tombstone (`endedBefore`, `sets.go`), but by reading, their members' jobs take this same path. A schedule deletes those by itself.

**Fix.** A job looks for its backup's tombstone before it writes and before it publishes, and ends if there is one. A set's members take the same path. `ListBackups` and `DescribeBackup` look too, so the backup doesn't show in the moment before that, unless the store fails or takes over 250 ms to answer.

**Cost.** Jobs, `ListBackups` and `DescribeBackup` ask the store for tombstones, for which those calls can wait 250 ms.

**Test.** `TestAnOldCatalogBringsBackNoDeletedBackup` (`internal/control/backups`).

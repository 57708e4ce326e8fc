# D1304: a backup in a bare mount point let a waiting deletion go

**Found by** an independent check of [the fix of D1300](d1300-a-bare-mount-point-ends-a-deletion.md). With a schedule of backups, the restore again had 50 of 100 items.

**Cause.** That fix trusted the file `USED`, which any backup writes.

**Fix.** While a deletion waits, no line begins unless it goes on from a manifest that the partitions were shipped to. Turning that table's recovery off ends the wait.

**Test.** `TestNoLineBeginsInABareMountPointThoughTheCatalogHasForgottenTheStore`.

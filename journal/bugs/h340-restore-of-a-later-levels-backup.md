# H340: a restore never ends if its backup is of a later level, and the cluster goes back a release

**Found by** an independent tester, once: a restore of a level-4 backup stayed `CREATING` when its cluster went back to 0.3 meanwhile.

**Cause**, from reading. A backup's summary describes its table, with the fields of the level at which it was made. A restore checked only that this build knows them, and then put them into the catalog and the table's record. The earlier release takes such a backup for damaged, and retries for ever. The same would have followed for 0.4, from `has_all_ids`.

**Fix.** A restore needs the level of everything in its backup's summary (`level.Needed`), and otherwise says to finish the upgrade.

**Cost.** A cluster at level 4 can't restore the backup of a table that was itself restored at level 5.

**Test.** `TestABackupOfALaterLevelIsRestoredOnlyOnceTheUpgradeIsFinished`.

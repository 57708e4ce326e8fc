# D175: `restore-all` deletes items that were never due

**Found by** an independent tester of backups. Release 0.3 doesn't have it.

**How it showed.** While a set was busy with other tables, a table's owner moved its 100 items' dates a year ahead, and then turned on time to live. The source kept them all. The set was complete and `restore-all` succeeded, but the restored table lost all 100.

**Cause.** A partition that keeps a set's cut gives its items as they were at that cut. `Backups.Create` takes the table's settings only at its turn, which can be hours later. So old dates meet a time to live that never applied to them. A plain `RestoreTableFromBackup` turns none on.

**Script.** `experiments/maintenance/set_pairs_old_items_with_new_expiry.py` (at `539f7ade`)

**Fix.** Control notes in a table's record that its time to live changed during a set, and that table's backup then has it off. Recording it in the set's list would have made 0.3 refuse every set.

**Cost.** After a restore from such a set, time to live must be turned on again.

**Test.** `TestASetPairsNoOldItemsWithANewTimeToLive`.

# H80: a full store of backups can't be freed while a set is under way

**Found by** an independent tester of the operator's tools, at `abcc0f6f`.

**How it showed.** A set began on a store with no inodes left. Deleting an old set was refused, and giving up the new one never ended.

**Cause**, from reading. Only one set may be under way, and deleting one must first write its tombstone.

**The fix.** A deletion that has removed everything, and finds no room for its tombstone, now ends. The catalog keeps the ID, and control tries to write the tombstone each second. So the new set can be given up, and an old one deleted.
Simply leaving the tombstone out was rejected: it is what stops a deposed process, or an old catalog, from publishing a deleted backup. Working on two sets at once would have been a much larger change.

**What it costs.** It needs level 4. While the store stays full, that guard is missing for those backups, and `status` says that a deletion has yet to be recorded. The operator must still give up the new set first.

**The test.** `TestAFullStoreOfBackupsCanBeFreed` runs the tester's script. The first fix knew only a full folder, as a tester read. An object store's 507 or `QuotaExceeded` now counts too (`TestAFullStoreSaysSoAsAFullDiskDoes`, on a stub).

# H80: a full store of backups can't be freed while a set is under way

**Found by** an independent tester of the operator's tools, at `abcc0f6f`.

**How it showed.** A set began on a store with no inodes left. Deleting an old set was refused, and giving up the new one never ended.

**Cause**, from reading. Only one set may be under way, and deleting one must first write its tombstone.

**It is open.** No fix has been tried. `TestAFullStoreOfBackupsCanBeFreed` shows it.

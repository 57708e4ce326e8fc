# H1003: with a week of daily sets of 30,000 tables, `restore-all` and `backup-sets` always failed

**Found by** an independent check. A bucket had 210,000 backups, and listed 1,000 in 100 ms. Each command failed after 18 s, and kept nothing for the next try.

**Cause.** To notice that a set's member had been deleted, control listed every backup, within the call. `restore-all --at` began with that call, though it needs no set. `ListBackups` listed everything for each page, and so did the check for an unmounted store.

**Fix.** Sets are compared with the tombstones of their own dates. A listing of all backups runs apart from any call, and serves all pages. See [listing a vast store](../vast-stores.md).

**Tests.** `TestSetsAreShownHoweverMuchTheStoreHolds` and `TestAllBackupsAreListedOnceHoweverManyPagesAndCallsThatTakes`.

# H87: a table that is restored back to its earlier name can refuse all writes for 15 to 25 minutes

**Found by** an independent tester of the fix for D135, which caused it.

**How it showed.** A table that had never been written went from blue to green to blue, and each backup was deleted once restored. Every write then got a 503. 0.3 serves them.

**Cause**, from reading. `hasListed` takes a table that had no recent writes for one of another cluster, and `lastWriteIn` falls back on a recent date. The first table's tombstone could tell.

We kept the fix, since a write that applies twice is worse.

**It is open.** No fix has been tried. `TestARestoreToAnEarlierNameServesNewWrites` shows it.

# H87: a table that is restored back to its earlier name can refuse all writes for 15 to 25 minutes

**Found by** an independent tester of the fix for D135, which caused it.

**How it showed.** A table that had never been written went from blue to green to blue, and each backup was deleted once restored. Every write then got a 503. 0.3 serves them.

**Cause**, from reading. `hasListed` takes a table that had no recent writes for one of another cluster, and `lastWriteIn` falls back on a recent date. The first table's tombstone could tell.

We kept the fix, since a write that applies twice is worse.

**Fix.** A table that is restored under another name now records, while the backup is at hand, the first table's ID and whether it had recent writes (level 4). On the way back, that table's tombstone says whether control listed them. If it did, only those writes are refused.

**Cost.** A restore under another name reads the manifest twice.

**What is left.** If the first table had over 32,768 recent writes, or had some and is of another cluster, nothing tells a retry from a new write with a client's own ID. Those are refused for up to 25 minutes. The cure would be to carry the first name's request IDs through the second table. Below level 4, any recent write has that effect.

**Tests.** `TestARestoreToAnEarlierNameServesNewWrites`. `TestABusyTableThatReturnsToAnEarlierNameServesNewWrites` shows what is left.

## How it ended

[Request IDs now travel with their items](../restored-tables.md), which is the cure named above. Both tests pass, and former names are gone.

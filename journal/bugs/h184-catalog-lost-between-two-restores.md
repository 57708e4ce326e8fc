# H184: a catalog that is lost between two restores can make a small table refuse all writes

**Found by** an independent tester of the fix for [D280](d280-lost-catalog-lets-a-retry-apply-again.md), at `f458cc8c`. `b12e3428` has it too. It breaks P21 and P36.

**How it showed.** `blue` was restored as `green`, control lost its catalog, and `green` was restored as `blue`. Two or three of five such tables, though `ACTIVE`, gave first attempts a 503, in 2 runs of 2. By the code that lasts 15 minutes. It wasn't timed.

**Cause**, from reading, and the marked test shows the bare tombstone. A node's word of the first table's deletion leaves a tombstone that doesn't say that its writes were listed. If that comes before the escrow's tombstone, which does, `takeTables` skips the latter.
The restore then takes the table for another cluster's, as in [H87](h87-restore-to-first-name-refuses-new-writes.md).

**Fix.** [Request IDs now travel with their items](../restored-tables.md), so such a table has its IDs, and no tombstone decides whether it takes writes.

**Test.** `TestATableServesWritesThoughTheCatalogWasLostBetweenItsRestores`. The script is `e2e/scripts/backups/retries_after_restores_and_a_lost_catalog.py midway`.

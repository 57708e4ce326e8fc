# D280: after a lost catalog, a retry applies again in a table that was restored without its request IDs

**Found by** a developer who was reading the code for [H166](h166-name-stays-barred.md), at `b12e3428`, and then shown on real processes.

**How it showed.** A counter was raised once in `blue`. The table was restored as `green`, and from that one's backup as `blue` again. Control then lost its catalog. A retry of the write, under its first ID, got a 200, and the counter read 2. With the catalog kept it got a 503.

**Cause.** Such a table holds the write's effect without its ID, so routers refuse the retry: by the list of the first table's writes, or else by refusing all retries until a date. Both were only in the catalog.
One that had lost them refused the writes that were signed before the first table's deletion, but a retry is signed anew. The same held for a backup of 0.2, and for a table of another cluster, where even an exact copy from a fast clock got through.

**Fix.** The table's record, which its nodes keep, already says when the last such write took effect. A catalog that takes the table from its nodes now works the dates out again from that (`assumeUnrecorded`), unless it still has the whole list.
The record also says whether control had listed those writes (level 4). If so, first attempts are served. If not, any may have been dated 15 minutes ahead, as for another cluster's table.

**Cost.** After such a loss the table refuses retries, and writes under a client's own ID, for 10 to 25 minutes from the last of those writes. If they were never listed, or the table was restored below level 4, it refuses all writes for 15 of those minutes.

**Wrong guess.** The table's tombstone could say whether its writes were listed, with no new field. But a restored table's record doesn't keep its source's ID.

**Tests.** `TestATableThatLacksRequestIDsRefusesRetriesThoughTheCatalogIsLost`, which fails in 10 of its 12 cases without the fix, and on real processes `TestALostCatalogLetsNoRetryApplyAgainToARestoredTable`.

## What stayed open in 0.4

**Found by** an independent tester of this fix, on real processes. The earlier build has it too.

Release 0.3 restored `blue` as `green`, and that as `blue`. The upgrade was finished, and control lost its catalog, all within ten minutes of the writes. Their retries applied again, in 2 runs of 2. So they did after three restores by this release below level 4.

Such a table's record doesn't say that it holds writes to its own name, so only the lost list protected it. `TestATableWhoseFormerNamesAreUnknownRefusesRetriesThoughTheCatalogIsLost` is marked for it.
A catalog that has lost the list could refuse retries for ten minutes in any table that came from another name, unless all its former names are known. The record would have to say whether they are. That has not been tried.

## How it ended

[Request IDs now travel with their items](../restored-tables.md). Routers work out what a table refuses from its record alone, so the catalog has nothing to lose. The controller's tests above gave way to `TestARestoredTableRefusesWritesOnlyIfItLacksRequestIDs` and `TestATableThatAnEarlierReleaseRestoredRefusesWritesFor25Minutes`.

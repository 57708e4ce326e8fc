# D1360: a global index can still omit a disputed item

**Found by** reading the fix of [D1011](d1011-a-global-index-served-a-disputed-item.md), and shown by its test. It is open.

**Cause.** An index keeps one entry for an item under a partition key. So if two copies differ only in the index's sort key, the second mark replaces the first, and a query of the first's range finds nothing where it should be refused. An index that is created during the dispute, and a dispute from before level 6, have no marks at all.

**An idea, not tried.** The locator could hold every marked order, so that the choice removes them all.

**Test.** `TestAGlobalIndexMarksBothCopiesThatDifferOnlyInItsSortKey` is marked.

# D1360: a global index could still omit a disputed item

**Found by** reading the fix of [D1011](d1011-a-global-index-served-a-disputed-item.md), and shown by its test.

**How it showed.** A query of the index found nothing where it should have been refused.

**Cause.** An index keeps one entry for an item under a partition key. So if two copies differed only in the index's sort key, the second mark replaced the first. And a backfill took a disputed item for none, so an index that was created during the dispute had no marks at all.

**Fix.** An item's marks under one key are now one change, whose order is theirs one after another. An order ends with a separator that it contains nowhere else, so no new field is needed. The locator holds them all, and the next change removes them all. A backfill reads the dispute, and sends the same marks. It no longer skips a partition that counts no items, if that has had a dispute.

A record for each mark would have broken the feed's rule that an item's later change under a key stands for all its earlier ones, on which its resending and its bounded backlog rest.

**The limit.** Release 0.5 can't store a mark. So an index gets none for a dispute that began, or from a backfill that passed the item, before level 6. The choice mends it.

**Cost.** None for a table without disputes, beyond a search for the separator in each entry's order.

**Tests.** `TestAGlobalIndexRefusesADisputedItemUntilTheChoice` now has the marked test's case among its twelve. `TestEachCopyOfADisputedItemIsMarkedWheneverTheIndexIsMade`.

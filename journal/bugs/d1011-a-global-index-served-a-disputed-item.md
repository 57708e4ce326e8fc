# D1011: a global index went on serving a copy of a disputed item

**Found by** an independent check. The table answered 503, and the index 200.

**Cause.** `BeginDisputes` marked only the entries of local indexes.

**Fix.** From level 6 it also files a record for each copy's entry in each global index, whose row is the mark of a dispute. The index stores that, counts it as no item, and refuses the reads that come to it. The choice already removed every copy's entry, and so removes the marks. Deleting the entries instead would have needed no level, but the index would then answer that the item doesn't exist.

This first fix [missed two cases](d1360-an-index-omits-a-disputed-item.md), and [crashed the feed](h1500-two-marks-crash-the-feed.md) in a third.

**Test.** `TestAGlobalIndexRefusesADisputedItemUntilTheChoice`

# H1500: a dispute whose copies had different keys in a global index crashed its leaders

**Found by** reading, during the fix of [D1360](d1360-an-index-omits-a-disputed-item.md). It came with the fix of [D1011](d1011-a-global-index-served-a-disputed-item.md), and was in no release.

**How it showed.** A test of the feed panicked: "an item is to have one entry in an index". The records stay in the partition's log of changes, so each next leader would have read them and crashed too (only reasoned).

**Cause.** A dispute files a mark under each copy's key, and the feed's backlog took each mark for the item's one entry. D1011's test handed the records to the index by itself, with no feed between them.

**Fix.** The backlog counts a mark as it does a removal: neither leaves anything that a read could return, so any number can wait at once.

**Test.** `TestEachCopyOfADisputedItemIsMarkedWheneverTheIndexIsMade`

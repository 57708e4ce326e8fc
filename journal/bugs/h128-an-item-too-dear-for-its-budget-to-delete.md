# H128: an item in many local indexes couldn't be deleted on a small budget

**Found by** an independent tester of [the fix of H82](h82-an-item-that-cannot-be-deleted.md).

**Cause.** The delete's price was capped at the ceiling's limit of 725, which a write budget of 50 can never hold.

**Fix.** The removed entries are free if either limit would be passed.

**Cost.** Such a delete pays less than the work that it causes.

**Test.** `TestAnItemCanLoseAllItsEntriesAtOnce`.

# D40: splits put off the expiry of old items

Found by a tester.

**How it showed.** Time to live was turned on for a table with 20 overdue items, which was then split and merged every 4 s. All 20 were there 40 s later, and went only once the splits had stopped. Nothing expired early.

**Cause.** Only a partition's census finds the items that are older than the setting. Each split began the census again, 5 to 10 s later, to keep it out of the surge that caused the split.

**Fix.** In a table with time to live, a split no longer puts off a census that is unfinished.

**Cost.** In such a table the census of a partition that keeps splitting can run during a surge. Each piece still walks its items from the first, so a partition that is split and merged faster than it can be walked still keeps its last old items until that stops (reasoned).

**Test.** `TestOldItemsExpireThoughTheirPartitionKeepsSplitting`.

# D320: an old catalog of 0.3 is sure of a table on the word of a deposed leader

**Found by** porting the tests that ran without the escrow. It was never released.

**How it showed.** A cluster of 0.3 is opened by this release, on an old catalog. A deposed leader and a follower that is behind report the settings that the catalog has. Control then described the table and changed it, over a later change: [K14](k14-an-old-catalog-can-briefly-show.md) again.

**Cause.** Reports count as answers only if the catalog is known to have missed no call. A catalog that had caught up with no escrow to ask passed for one that had missed nothing. In 0.4 the cluster's level ruled that out, and the check went with the gates of old levels. The test still passed, since it turned the escrow off in a way that no real cluster does.

**Fix.** Such a catalog counts as having missed calls, so it asks a majority of each partition.

**Test.** `TestADeposedLeaderAndAFollowerThatIsBehindMakeNoCatalogSure`.

# D1026: a `ClientToken` returned another cluster's export or import, and nothing was done

**Found by** an independent check. Two clusters shared a store, and one job ran against both. In the second, both calls were `COMPLETED` at once, with no files and no table.

**Cause.** Tokens were looked up among all the store's records, which didn't say whose they were.

**Fix.** An export's record names its cluster's last manifest, and counts only where that is part of the history. An import's, or one of 0.5, counts if the catalog has had its table's ID. See [which cluster is meant](../which-cluster.md).

**Tests.** `TestAClientTokenBelongsToOneCluster`.

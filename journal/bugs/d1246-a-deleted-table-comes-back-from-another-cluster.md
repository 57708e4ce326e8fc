# D1246: a deleted table that had no recovery is restored from another cluster's

**Found by** an independent check. Production and staging shared a store, and only staging's table had recovery. Production deleted its own, and a restore to a time at which it had it succeeded with staging's items. Release 0.5 does the same.

**Cause.** `meansOurs` and `ofOneCluster` know that this cluster had a table only from what it has shipped.

**Fix.** The catalog's tombstones have the names of deleted tables. For such a name another cluster is never taken unless it is named. Tombstones have no times, and none were added: they would be by control's wall clock, and those of 0.5 would lack them. Going by the cluster's founding would have made a long-lived drill name its source for every table. See [which cluster is meant](../which-cluster.md).

**Cost and limits.** A second attempt at a recovery, after deleting the first one's table, must name its source. The catalog remembers the last 100,000 deletions, and only the latest few if it was lost.

**Tests.** `TestADeletedTableWithoutRecoveryIsNotRestoredFromAnotherCluster` and `TestAnotherClusterMustBeNamedForATableThatWasDeletedHere`.

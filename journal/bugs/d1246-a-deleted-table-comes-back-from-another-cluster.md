# D1246: a deleted table that had no recovery is restored from another cluster's

**Found by** an independent check. Production and staging shared a store, and only staging's table had recovery. Production deleted its own, and a restore to a time at which it had it succeeded with staging's items. Release 0.5 does the same.

**Cause.** `meansOurs` and `ofOneCluster` know that this cluster had a table only from what it has shipped.

**No fix has been tried.** Control could remember deleted tables' names and times. Or an unnamed cluster could be taken only if this one was founded after the time that is wanted, which would make a long-lived drill name its source. See [which cluster is meant](../which-cluster.md).

**Test.** `TestADeletedTableWithoutRecoveryIsNotRestoredFromAnotherCluster`, marked as failing.

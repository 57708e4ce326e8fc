# H421: emptied machines finished an upgrade

**Found by** [an independent tester](../founding-and-retries-checked.md). It was never released.

**How it showed.** Control and one of four nodes had been upgraded from 0.4. Every process then stopped, and those two came back first, with empty folders. Nobody ran `found` or `upgrade --finish`. When the other three nodes and the router returned, they all exited, because "the cluster has been upgraded to level 5". There was no going back.

**Cause.** A cluster with no level took the newest that its running members supported, as soon as one node had reported. That is the guess which [the founding](../founding.md) ended for tables and keys: emptied machines look like a new cluster.

**Fix.** That level is taken only by a catalog that has caught up. So a new cluster gets its level as it is founded, and a lost catalog from the first member that has one. The same run now serves its table at level 4, with every process up.

**After a mistaken `found`**, routers remember the second cluster's level. If they ran on while the mistake was undone, the first cluster went from level 4 to 5. The [runbook](../../docs/runbooks/old-catalog.md#if-the-cluster-was-founded-twice) now stops them too, and it then stayed at 4.

**Test.** `TestAnEmptyCatalogBesideEmptyNodesFinishesNoUpgrade`.

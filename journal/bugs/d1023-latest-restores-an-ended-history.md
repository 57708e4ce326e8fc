# D1023: `--at latest` restored a history that had been turned off, and so kept a newer set out

**Found by** an independent check. Recovery had been turned off for the only table, and writes and sets went on. After the cluster was lost, the command restored 10 items of 100, and exited 0.

**Cause.** With no live history left, the ended ones decided the latest second, and then held it.

**Fix.** They decide only if their tables were shipped until they were deleted. If one was turned off, or ended over an hour before its table did, the command fails and gives the time. See [which cluster is meant](../which-cluster.md).

**Tests.** `TestRestoreAllTakesOneClustersTablesAsTheyWereAtOneSecond`.

# D1245: `--at latest` restored a deleted table's past under a live table's name, and kept a newer set out

**Found by** an independent check. The only table with recovery had been deleted, and made again without it. After the cluster was lost, the runbook gave 10 items of 100.

**Cause.** After the fix of D1023, ended histories still decided the latest second if they were shipped until their deletion. But a history can't show who took the name afterwards.

**Fix.** For another cluster, the command fails if no history is live, and gives the time to pass to `--at`. This cluster's own tables keep the rule, since a name that is taken here is refused.

**Test.** `TestRestoreAllTakesOneClustersTablesAsTheyWereAtOneSecond`.

# D1021: after a disaster, `restore-all --at latest` restored the new cluster's own deleted table, and succeeded

**Found by** an independent check. A new cluster had had a table with recovery for a few seconds. The runbook's first command revived that and exited 0. The second filled `players` from the last set, with 10 items of 100.

**Cause.** Any history of the cluster's own, even an ended one, hid all other clusters' tables without a word.

**Fix.** With only ended histories, this cluster is meant only if no other has a table that it lacks. Otherwise the command fails, and lists each cluster. The runbook now always names the cluster. `UseLatestRestorableTime` for a deleted table had the same mistake. See [which cluster is meant](../which-cluster.md).

**Tests.** `TestRestoreAllTakesOneClustersTablesAsTheyWereAtOneSecond` and `TestANameAndATimeStandForTheTableThatIsMeant`.

# D1022: a restore to the time of an outage took a drill cluster's tables for production's

**Found by** an independent check. A second cluster had tried a restore, and ran on. After production was lost, a restore to the moment of the outage succeeded with the drill's items. So did `--at latest`, an hour later.

**Cause.** Only clusters that had the second counted as rivals. But the lost cluster is just the one that lacks the last seconds.

**Fix.** The cluster is settled before the time is looked at, in control and in the command. See [which cluster is meant](../which-cluster.md).

**Tests.** `TestRestoreAllTakesOneClustersTablesAsTheyWereAtOneSecond` and `TestANameAndATimeStandForTheTableThatIsMeant`.

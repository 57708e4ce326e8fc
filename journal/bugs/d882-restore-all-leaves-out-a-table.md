# D882: `restore-all` succeeded without a table that was deleted only later

**Found by** reading. The command took the end of a deleted table's history for the time of its deletion. But the history ends sooner if the store was down, or if recovery had been turned off. For a time in between, it named the table as left out, and exited 0.

The manifest now has the last second in which the table may have existed, and up to that the command fails for it. That is the second which `DeleteTable` shipped, if it got so far. Otherwise it is when control noticed the deletion. The catalog's date of the deletion would be closer, but goes by one clock, as in [D860](d860-an-export-goes-by-controls-clock.md).

**Tests.** `TestADeletedTablesTimelineSaysUntilWhenItMayHaveExisted` and `TestRestoreAllTakesOneClustersTablesAsTheyWereAtOneSecond`.

# D354: a copy gave a busy on-demand table the default budget, in silence

**Found by** trying a move as a new user would, at `539f7ade`, on a stand-in for DynamoDB.

**How it showed.** A table that was warm for 120,000 reads and 40,000 writes a second got 2,000 of each. That would first have shown as throttling, after the switch.

**Cause.** An on-demand table without a limit was copied as one without a limit, which here means the cluster's default.

**Fix.** Such a table, and each such index, ends with at least its warm throughput, as its own limit if the default is less. The table is given that budget before any item is written, so a cluster that can't have so many partitions says so first. A provisioned table keeps its budgets, and a larger warm throughput is named. The command prints each table's final budgets.

**Cost.** DynamoDB's new on-demand tables are warm for 12,000 reads and 4,000 writes, so even an idle one now gets the partitions for that.

**Test.** `TestACopyEndsWithItsSourcesCapacityWhereverItIsKilled`.

# S14: one `CreateTable` with 20 global indexes can make 210,000 partitions, and stop other tables

**Found by** an independent tester of access and limits, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** security (denial of service), hang. **Promises:** P53, P59, P36.

**It takes** one valid `CreateTable`, with `heatsink:partitions` = 10000, 20 global indexes, and budgets of 1. The key has `admin` on `guest.*`, and is limited to one table and 50 units of budget. It has no limit on partitions, which is the default. The cluster had 3 nodes and 3 cores in all.

**Expected:** at most the documented 10,000 partitions, or a `LimitExceededException`.

**Got:** 200 after 8 s, and the cluster has 210,008 partitions. Control takes 1.2 GB. Another key's table slows from 4 ms to hundreds. After about 45 s each of its writes fails at the 4 s deadline, until the watch ended at 80 s. The nodes' memory was still growing, and the table still `CREATING`.

**Runs:** 2 of 2. In the control, without indexes, the table is `ACTIVE` within 8 s, and 0 of 129 writes fail (slowest 29 ms).

**Cause:** `inherited` (`internal/control/controller/index_calls.go`) copies the tag to each hidden table. `MaxPartitions` (`settings.go`), whose comment says that a slip mustn't fill every node's memory, is checked for each of the 21 alone. Nothing bounds their sum, or the replicas on a node.

**The same mistake:** by reading, large budgets on each index do the same, and so do 21 plain tables. Until then, give every tenant's key `--max-partitions`.

**The fix** ([`partition_bounds.go`](../../internal/control/controller/table_partition_bounds.go)) bounds both sums, in the one check that creations, changes and restores share. A table and its indexes may call for 10,000 partitions together.
And no call may add partitions beyond 50,000 replicas for each node, which is about 1 GiB. That goes by the zone that would fill first.
The first bound counts what budgets and tags call for, not what there is, or a table that had split for its size could never gain an index.

**What it costs.** Calls that 0.3 accepted get a `LimitExceededException`, and so does the restore of such a table. Splits, whether automatic or asked for one at a time, are counted but not refused, since they must work with control down.

**Tests.** `TestATablesPartitionsAreBoundedWithItsIndexes`, `TestTablesCannotOutgrowTheNodes` and `TestCapacityIsThatOfWhatFillsFirst`. They are quicker than the tester's script, which passes too.

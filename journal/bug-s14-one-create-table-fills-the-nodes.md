# S14: one `CreateTable` with 20 global indexes can make 210,000 partitions, and stop other tables

**Found by** an independent tester of access and limits, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** security (denial of service), hang. **Promises:** P53, P59, P36.

**It takes** one valid `CreateTable`, with `heatsink:partitions` = 10000, 20 global indexes, and budgets of 1. The key has `admin` on `guest.*`, and is limited to one table and 50 units of budget. It has no limit on partitions, which is the default. The cluster had 3 nodes and 3 cores in all.

**Expected:** at most the documented 10,000 partitions, or a `LimitExceededException`.

**Got:** 200 after 8 s, and the cluster has 210,008 partitions. Control takes 1.2 GB. Another key's table slows from 4 ms to hundreds. After about 45 s each of its writes fails at the 4 s deadline, until the watch ended at 80 s. The nodes' memory was still growing, and the table still `CREATING`.

**Runs:** 2 of 2. In the control, without indexes, the table is `ACTIVE` within 8 s, and 0 of 129 writes fail (slowest 29 ms).

**Cause:** `inherited` (`internal/control/controller/index_calls.go`) copies the tag to each hidden table. `MaxPartitions` (`settings.go`), whose comment says that a slip mustn't fill every node's memory, is checked for each of the 21 alone. Nothing bounds their sum, or the replicas on a node.

**The same mistake:** by reading, large budgets on each index do the same, and so do 21 plain tables. Until then, give every tenant's key `--max-partitions`.

**It is open.** No fix has been tried. `TestOneCreateTableCannotFillTheNodes` shows it.

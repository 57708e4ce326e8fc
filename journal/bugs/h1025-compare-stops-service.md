# H1025: `heatsink compare` stalls every table on nodes with thousands of partitions

**Found by** an independent check of 0.5. It is open.

**How it showed.** `heatsink compare` ran on a healthy cluster, beside 100 requests a second. All nodes shared four cores. With 30,000 idle partitions on three nodes, another table's requests waited 2.8 to 4 s, against a calm p99 of 24 ms or less. In one run, four writes' outcomes were unknown. With 32,000 tables on nine nodes, service stopped for about 20 s, with 21 unknown outcomes. Control showed two nodes as down and 7,996 partitions as leaderless, and the command failed after 8 s. It showed in 4 runs of 4, one of them with 20,000 partitions. Changing a setting of the same partitions made no request wait over 120 ms.

**Cause.** `Shard.CompareReplicas` (`internal/node/shard/compare_disputes.go`) proposes an order in every partition that the shard leads, all in one turn and ahead of requests. Only the later steps take turns. The command asks again every 250 ms (`internal/cli/terminal/direct.go`), and by reading each call proposes once more wherever the order has yet to apply.

**Ideas for a fix,** none of them tried. Propose a bounded number in each call, as control sends its commands in batches of 256 (`internal/control/sender.go`). Skip partitions whose order is on its way. The command's repeats would then reach the rest.

**Test.** `TestOneOrderBeginsOnlySoManyComparisons` is marked. It shows the cause, and not the stall: one call logs an order in all of 600 partitions.

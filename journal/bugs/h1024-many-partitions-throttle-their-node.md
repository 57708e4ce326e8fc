# H1024: a table with 3,000 leaders on a node serves 100 reads a second, and can't be scanned

**Found by** an independent check of 0.5. It is open.

**How it showed.** One empty on-demand table had 9,000 partitions on three nodes, with no fault. The comparison has the same partitions in nine tables. Each was run twice.

| | one table | nine tables |
|---|--:|--:|
| `GetItem`s a second, from 200 connections | 100, and 170 | 5,600 |
| refused as `busy` or `unreachable` | 281 of 1,718, and 0 | 0 |
| a `Scan`, with an SDK's three attempts | three 503s in 11.7 s | done in 0.9 s |

The `Scan` took 0.4 s at 2,000 partitions, two attempts at 4,500, and nine at 10,000. Reads still held at 4,500.

**Cause.** `Table.wake` (`internal/fairness/admission/table.go`) calls `mint` if a millisecond has passed since the last one began. `mint` works out the lease of every partition of the table that the node leads. Once that takes over a millisecond, every request mints. In a profile it took 94% of the node's CPU, on the shard's one thread. So there is a cliff, here between 1,500 and 3,000 leaders. By reading, a busy table below it still makes that walk 1,000 times a second, on a thread that other tables share.

**Ideas for a fix,** none of them tried. Keep the sum of the shares whose leases hold, and the earliest of their ends, and walk only when that passes or a lease changes. A gap that grows with the number of partitions would remove the cliff, but not the cost.

**Test.** `TestARequestDoesNotVisitEveryPartitionThatItsNodeLeads` is marked. It charges half a microsecond of simulated time for each lease, and shows the cliff.

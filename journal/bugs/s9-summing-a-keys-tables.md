# S9: each change by a limited key summed all its tables, while every other key's calls waited

**How it showed.** While measuring [S7](s7-partitions-of-deleted-tables.md): a key with limits took 11 ms of the controller for each table once it had 15,000. A key without limits never sums.
On real processes, one key that was limited to 30,000 tables made them from 128 connections, while another key listed tables ten times a second (one run each, four cores for all):

| | tables made | the other key's median call | its slowest |
|---|---|---|---|
| before | 12,487 in 71 s | 342 ms | 1.4 s |
| after | 30,000 in 12 s | 14 ms | 75 ms |

A call that was then rejected for the limit cost as much, and wrote nothing for which its key could be charged.

**The cause.** So as to have no counter that could go wrong, `Limits` walked the key's tables and their partitions on each call, with the controller held.

**The fix.** Each limited key has a sum in memory ([`tallies.go`](../../internal/control/controller/table_tallies.go)). Whoever changes a table's record or its partitions' spans only marks the table.
Before a sum is read, the marked tables' shares are worked out again, and the differences go to the keys that match them. Nothing is recorded, so an election has nothing to get wrong.
Old reservations of splits had been dropped by the walk. They are now dropped by the controller's review, up to half a second later.

**The cost** (reasoned). A key's first change in a term still walks the names of its tables. A table whose share changes is matched against each limited key that has made a change in this term, of 2,000 at most.
Deleted tables that nodes have yet to drop are still summed on each call: usually those of half a second, and those of 30 s while a node reports and takes no orders.

**The tests.** `TestALimitedKeysCallCostsNoMoreForTheTablesThatItHas` counts allocations: at 2,000 tables a creation made 2,086, against 66 for the first ones. `TestATableThatSeveralPatternsMatchCountsOnce` covers the first walk.
And after every commit, each of the controller's tests that has up to 100 tables compares the shares and sums with ones made afresh.

**Attacked, and held.** In 150 random runs of creations, deletions, changes of budget, splits, reservations, elections and a node's absence, the sums equalled fresh ones after each of 18,000 steps, and came back to zero.

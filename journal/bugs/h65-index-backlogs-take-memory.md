# H65: lagging global indexes can take gigabytes of a node's memory

**Found by** an independent tester of indexes, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** broken promise. It risks a node's being killed for memory. **Promise:** P100 (twice `--cache` and 2 GiB, so 2,560 MiB by default).

**What it takes:** no fault, but unusual tables. One node leads 12 tables, each with 20 `ALL` indexes that have 5 write units. One client puts items of 390 KB into each table until it is refused. The script raises `--ceiling` to make that quick.

**Expected:** writers are refused before the node passes its bound.

**Got:** after 462 puts, the leader held 4,318 MiB of anonymous memory, 20 s after the last put. Its followers held 230 MiB. At these budgets the backlog should take about 50 minutes to drain.

**Runs:** 2 of 2 (4,318 and 4,115 MiB). In the control the indexes project only keys, and the leader held 181 MiB.

**Cause** (under `internal/node/feed/`): `roomBytes` (`limits.go:28`) lets a node hold 32 to 64 MiB for *each index*, and nothing sums that over indexes or tables. `source.go:111` also clones the row once for each index.

**Not tried:** by the code, a new leader reads the whole backlog back into memory (`source.go:77`), so a node that is killed passes the load on. Many ordinary tables could fill their rooms in the same way while an index's nodes can't be reached.

**The fix** ([`room.go`](../../internal/node/feed/room.go)). A node counts all that waits. Each index's room is a quarter of what the others have left of 192 MiB, but at most 32 MiB and at least 128 KiB.
A single limit for the node would have let one tenant's indexes refuse everybody's writes. That happens only at 512 MiB, which takes [about fourteen](h118-lagging-indexes-refuse-a-bystander.md) of the tester's tables.

Sharing one copy of a row among indexes was considered. It helps only indexes with the same projection, and not a new leader, which reads each record from the disk.

**What it costs.** Writers are refused sooner when several indexes lag. A node that takes over partitions still reads all that waited for them, so it can hold its own backlog and the dead nodes' until those drain. It takes no more meanwhile.

**Tests.** `TestIndexesThatLagShareANodesRoomAndSpareOneThatKeepsUp` and `TestNoIndexIsFedWhileANodesRoomIsExhausted`. They are quicker than the tester's script, which passes too.

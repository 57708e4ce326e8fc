# Cells

**Decision.** A table on more than 48 nodes has a pool for each cell, and those borrow from the table's pool. Control divides a cluster of more than 90 nodes into cells of about 60, and keeps each table in few.
Figures are from the simulation or from placement's own test world, one run each, on a busy machine. [One cell has since run on separate machines](one-cell.md), but several together have not.

## The problem

While a table is contended, its keeper calls on every host 25 times a second for each of two budgets, and answers their asks. That is about 100 messages a second for each host.
A model of 600 nodes put a test machine's limit at 23,000 packets a second, and the keeper alone sent 33,000. With nodes capped at 11,500, 252 requests were unavailable and 79 writes unknown.
Placement also made all 600 nodes one web of peers, so a table of a few hundred partitions was on every node.

## What the pools gain by themselves

A tournament at twice the budget (`TestNoNodeSendsManyMessagesForAWideTable`). The table is on every node, and placement is as it was.

| hosts | busiest node, messages a second | all nodes, in the run | bystanders refused | their longest wait, ms | served at the end, of the budget |
|--:|--:|--:|--:|--:|--:|
| 60 | 5,721 → 2,896 | 36,843 → 36,351 | 0 → 0 | 11 → 22 | 99% → 100% |
| 150 | 16,331 → 2,867 | 98,821 → 93,188 | 0 → 0 | 20 → 17 | 100% → 101% |
| 600 | 60,859 → 3,736 | 361,382 → 352,595 | 0 → 0 | 24 → 28 | 101% → 100% |

Placing the table by cell then took 150 nodes to 1,767 and 42,097, and 600 to 3,053 and 94,152, with waits of 11 and 8 ms.

Pools alone leave the work the same, and share it. A cell's keeper sends half of what a lone keeper of as many hosts does, since reads and writes have different ones.
The table's keeper sends about 100 a second for each cell, so by calculation it passes 6,000 at some 30 cells if it also keeps one's pool, and at 60 if it doesn't.

A wrong guess: one pool seemed enough for 60 hosts, since the tournament gave 5,721. But while ordinary keys wait, rounds come every 10 ms, and 150% of the budget from such keys gave 12,919.
A round of over 24 hosts is now followed by a gap in proportion, which left 6,854, more than half of it loans. So the second tier begins at 49 hosts, even if that makes one cell: reads and writes then have a keeper each.
That overload now gives 5,241, 4,365, 5,446 and 4,574 on 24, 36, 48 and 60 hosts, and 4,573 on 120. A table on 24 nodes or fewer is served exactly as before.

To see what the second tier costs in fairness, eleven shapes of the scorecard were played with pools of two hosts, on two seeds. Of 129,503 bystanders' requests, 53 → 58 were refused and 346 → 330 took over 100 ms.
Hot keys' share moved by 3 points at most, and the peak stayed within 108%. The worst change was `ticks3`, with 11 → 17 refused, which two seeds can't tell from chance.

The 110% needs no new argument. Each hop is a question and its answer, and a token's life is counted from the question, so no number of hops can freshen one.

## The shape of the pools

All but the chosen one were only reasoned.

| option | why not |
|---|---|
| Slower rounds for a wide table | The level would be 400 ms old at 600 hosts, and it steers a bucket that holds 550 ms. |
| A census of a sample of hosts | It bounds the calls but not the asks, and tokens would expire on the hosts that were left out. |
| A fixed part of the budget for each cell | One hot key could no longer use the whole. |
| Cells' pools that ask each other directly | No one would know the table's level, which is what makes hot keys' shares equal. The messages grow with the square of the cells. |
| Relays that hold no tokens | Every small loan would go to the top, and trouble several whole cells. |
| **A cell's pool is a pool below and an account above** | Chosen. It reuses both halves of the protocol, and a loan that the cell can meet stays there. |

A cell takes its census when the table's pool calls, and not by a clock of its own, so the level is no older than with one pool. It waits 20 ms for a dead host.
Nobody elects a cell's keeper. All try the cell's hosts in one order, which alternates between zones, and accounts follow whichever the table's pool calls on.
Losing any one of three zones, with its keepers, refused none of 2,805 bystanders' requests in each of six runs. The longest wait for tokens was 45 ms.

Pools follow cells, but don't depend on them: a cell of 61 to 90 nodes has two, and a few hosts in each of several cells share one.

## Forming cells

- **Not by a hash of the addresses.** That would need no record, but a change in the number of cells would move most nodes, and their data. Stored numbers let new, empty nodes be the new cell.
- **Not from where the data is**, after an old catalog. That can't tell a node that has just changed cells from one that the catalog has wrong. Each node keeps its number and a version beside its list of nodes.
- **Partitions' homes aren't stored.** Each is where most of the replicas are, so a new control carries on from any half-finished move.
- **A table's size is counted in partitions**, and a busy one counts for more. They already split for both size and heat, and an announced event's keys get theirs ahead of the load.

On nine real nodes with cells of three, one key asked for three times the budget through the rearrangement and the loss of a zone. No bystander was throttled, and the peak was 100.2%.

Two mistakes, both found by tests:

- With a zone down, every partition has two replicas in one zone, and balancing may then look in any cell for a third. It also moved replicas there for weight alone, and they were brought home again, for ever.
- After an old catalog, homes were taken from its map, and replicas were moved back to where they had been. A home is now forgotten when the members turn out to be others, and a table isn't judged until all its leaders have been heard.

## Moving fewer replicas

At first every table was gathered. For 600 nodes and 100,000 partitions that took 241,000 moves of 300,000 replicas, or 108 TB. We had reasoned that 200,000 was near the least, since random placement leaves about one replica in three at home.
That is true, but it was the wrong question: a table of up to 16 partitions is on at most 48 hosts wherever it lies, so its pool gains nothing from a cell.

[The designs](../experiments/cells/rearranging.patch), on 600 nodes and 30,000 partitions, a sixth of them in wider tables:

| | replicas moved | a node's peers afterwards |
|---|--:|--:|
| A cluster that began with cells | 0 | 19 to 25 |
| Gather every table | 81% | 27 to 40 |
| The same, each in the cell that has most of its replicas | 76% | 28 to 40 |
| And make cells of nodes that already share partitions | 71% | 29 to 40 |
| Gather only wide tables | 14% | 41 to 49 |
| **The same, under repair's limit on peers** | **14%** | 34 to 42 |

The worry was that two webs of peers would use up the limit of 48, and leave balancing no new pair to make. So each cluster then lost a node, and was given 3 more and then 60.
The chosen design ended with 112 to 147 replicas on a node, against 121 to 147 when everything was gathered. At full size it takes 46,000 moves (`BenchmarkRearranging`, which now has a fifth of its partitions in wide tables).
The saving depends on that share: a cluster whose data is all in wide tables still moves three quarters of it.

What it costs: a small table stays scattered, so a node's failure is felt in other cells, and a table that splits past 16 partitions in a surge is gathered just then. Neither was measured.

## Control's plans

Routers' calls for maps wait while placement plans. We had timed only calm plans, and cured them by letting cells take turns at balancing. Timing other states (`BenchmarkPlanning`) showed far worse:
while a zone is dead, which can be hours, every plan listed and sorted all of its replicas. Now cells take turns at that too, if there are over 4,096 to move, and the review of homes looks at 25,000 partitions in a plan.

| ms for a plan: the median and the longest of 60 | 600 nodes, before | after | 1,200 nodes, before | after |
|---|--:|--:|--:|--:|
| calm (the review, in parts) | 5, 32 | 6, 9 | 12, 87 | 16, 20 |
| a zone is dead (turns at repair) | 80, 195 | 14, 29 | 123, 357 | 18, 33 |
| getting cells (fewer moves, and no sort) | 30, 129 | 10, 12 | 62, 461 | 16, 20 |

A status, or a scrape of control's metrics, also looked at every partition under that lock: 17 ms for 100,000 in a hundred tables (`BenchmarkCensus`). It now does so in parts of under 1 ms.

**Planning is still under the lock**, though we had meant to take it out. A call for maps waits for a commit, which follows a rest of up to 20 ms, so a plan now adds about what the call waits anyway, and only twice a second.
Taking it out needs more than a second lock. A commit follows a flush, which uses placement, so maps would need a proof of the term of their own. That is a second path for the promise that a deleted table is never handed out, and was only reasoned.

**It was taken out later, and that reasoning proved too gloomy.** A plan now begins in the same hold of the lock as a flush, and every call that could change anything waits for it. So there is nothing to flush meanwhile,
and the one loop that commits goes on proving the term for calls for maps and for watches. A test holds a plan up and gets a map. We didn't time it at full size: by the table, it spares a call up to 30 ms, twice a second.
A plan for each cell was not built. Cells already take turns at the costly parts, and a move between cells needs both.

Under the lock, and still growing with the cluster: the look at every partition for a node that asks whether it is replicated or being refilled, and for the history while a node is down.

## A router's start

By calculation, 200 cold routers at full load ask for 580,000 maps in their first second, and control gives 168,000. A router now loads every table before it reports ready, through the calls that there were.
On two shared cores, one real router loaded 10,000 tables in 1.0 s, and then held 130 MiB.

- **Only the busiest thousand** would be quicker, but by calculation two thirds of the first second's tables are outside them. They are loaded first instead.
- **One snapshot, encoded once for all routers**, would cost control less, but needs a new call and a cache that can be stale. It is the thing to try if all routers must start at once: 200 of them would each get only about 4,000 tables in 5 s, which was then [the longest that they stayed unready](full-size.md#restarted-routers-waited-for-maps).

## What else was weighed for 600 nodes

These come from a model fitted to the earlier runs and the simulation, at 1.5 million requests a second. Against real processes' packets it was 7% low to 24% high. Routers go on talking straight to leaders.

| | packets a request | added ms | verdict |
|---|--:|--:|---|
| As built | 6.1 | 0 | Suits good networks |
| 8 peers for a node, and sending in slots of 2 ms | 4.2 | 2 | The next thing to measure. A node's rebuild takes 35 minutes for 10, unless snapshots go faster |
| 4 peers, or fixed trios, with slots | 3.5, 3.1 | 2 | Hot pieces don't spread, and rebuilds are slowest |
| A gateway for each 60 nodes | 2.4 | 6 and a round trip | It needs 107,000 packets a second |
| Cells of 12, all of them gateways | 3.7 | 6 and a round trip | No gain |
| Endpoints for each cell | 2.7 | 4 | Clients would have to know; perhaps later |
| A mesh of routers, with slots of 2 or 10 ms | 3.9, 2.2 | 6 or 22, and a round trip | No gain, or too slow |
| Datagrams | 4.7 | 0 | Too little gain |
| Slots of 8 ms everywhere | 3.9 | 16 | Too slow |
| A fixed partner, with the third replica 30 ms behind | 3.4 | 2 | Slower failover |

## What is left

- Large items and pages are gathered straight from all hosts. On 600 hosts, a Scan that uses a whole budget of 850 would by calculation make its node send about 6,000 messages a second.
- A directory lists all of a table's hosts, and a divided one lists them twice. Each change is sent to each of them.
- Cells are evened out by weight. A table that fits its cell stays there though the cell's machines are slow, or the other cells are idle.

# Figures on the way to 0.5

What the manual said at `7c705abd`, kept for comparison. The figures came from over twenty commits, so no two tables described the same store. [Performance](../docs/performance.md) now has fewer, which can all be measured again in about half an hour.

These figures are from a 32-core AMD EPYC virtual machine that ran nothing else, with all processes on it, and with syncs, signatures and TLS between members on. Every answer was checked, and none was wrong. **Missed targets are in bold.** Such machines differ in speed by a quarter or more, so compare figures only within a table.

[Benchmarks](../docs/performance.md#running-the-benchmarks) explains the method, [scale](../docs/scale.md) covers large clusters, and the journal has [earlier and further runs](figures-on-the-way-to-0.3.md).

## Speed

```sh
heatsink bench peak --runs 1 --duration 4s --cores 9 --generator-cores 7
(cd experiments/etcd && go run . peak --runs 1 --duration 4s --cores 9 --generator-cores 7)
```

Each store keeps three replicas on nine cores, syncs writes on a majority, and reads linearizably. The load is 70% reads and 30% puts, over 100,000 items of 256 bytes, of which a few are far busier than the rest. The stores ran in turn, three times each.

| | requests a second at the peak | CPU for each at 5,000 a second, µs | p99 at that rate, ms |
|---|---|---|---|
| Heatsink, at `ce27a20c` | 111,175, 117,466, 111,381 | 491, 508, 503 | 2.8, 3.2, 3.1 |
| etcd 3.7.4 | 62,223, 64,530, 59,040 | 895, 860, 889 | 6.7, 6.4, 8.0 |
| Heatsink over etcd | **1.79, 1.82, 1.89** | **0.55, 0.59, 0.57** | 0.42, **0.50**, 0.39 |
| the target | 2.2 | 0.45 | 0.47 |

- Heatsink's figures include its router and control. At the peak a request costs the router 35 µs, and the three nodes 31. etcd runs without TLS or authentication.
- A refusal costs the router and the nodes together **33 to 34 µs**. The target is 25.
- With conditional updates in place of the puts (`--updates`), the peak is 92,000 to 99,000 a second. [Nothing but such updates, over TLS,](the-routers-path.md#outlines-of-expressions) cost about 2.7 times as much CPU as this mix, in rough runs on a busy machine.
- With the limits out of the way, the peak still brings refusals, as `unreachable` or `hot-key`: **91, 37 and 88** in about 460,000 requests. etcd refused none.
- In [an earlier set of runs](earlier-figures.md#speed-before-naps), MongoDB 8.3.7 peaked at a sixth of etcd's rate, since a linearizable read costs it a replicated write.

The journal says where the time goes, [in routers](the-routers-path.md) and [in nodes](a-third-off-the-nodes.md).

## Each call

```sh
go run ./cmd/heatsink-lab calls --binary ./heatsink --each 200ms
(cd experiments/mongodb && go run . calls --each 300ms)
```

One caller uses the AWS SDK for Go, with no limit in the way. A table has 20,000 items or 40 MB, whichever is less. Large items make for fewer in a call, since a query holds at most 1 MB, and the others 4 MB.

Times are in milliseconds, and are the medians of three runs at `866f7a12`. In brackets is the floor: the same call to a server that only hashes the request, syncs one copy of the change and repeats the answer. In the last four rows it is the time to write and sync the bytes.

| item size | 100 bytes | 4 KB | 400 KB | MongoDB, at those sizes |
|---|--:|--:|--:|--:|
| `GetItem`, strong | 1.5 (0.6) | 2.5 (1.0) | 6.1 (1.9) | 2.7, 2.9, 3.4 |
| `PutItem` | 2.8 (0.8) | 3.6 (1.2) | 12 (4.5) | 2.5, 2.6, 7.1 |
| with a global index | 3.4 (0.8) | 3.8 (1.0) | 12 (3.6) | 2.6, 2.3, 9.0 |
| `UpdateItem`, of one number | 3.0 (0.8) | 3.4 (0.9) | 7.0 (1.0) |  |
| `Query`, 100 items | 2.9 (1.1) | 7.8 (2.1) | 9.4 (3.3) |  |
| `BatchGetItem`, 100 | 4.3 (1.1) | 11 (2.6) | 29 (10) |  |
| `BatchWriteItem`, 25 | 6.6 (1.0) | 10 (1.6) | 75 (22) | 8.9, 11, 49 |
| `TransactWriteItems`, 2 | 4.6 (0.8) | 6.0 (1.4) | 27 (4.5) | 3.4, 2.9, 13 |
| `TransactWriteItems`, 100 | 12 (1.4) | 29 (4.4) | 90 (21) | 11, 17, 68 |
| `Scan` of the table | 148 (78) | 763 (321) | 453 (211) |  |
| Back it up | 172 (3.0) | 218 (22) | 173 (22) |  |
| Restore it | 275 (5.0) | 1,087 (67) | 601 (59) |  |
| `heatsink import` | 1,029 (4.0) | 1,836 (74) | 1,279 (65) |  |
| Add a global index | 2,087 (4.0) | 11,253 (65) | 1,974 (63) |  |

- `heatsink import` was timed on a table that existed. It now also creates the table and checks every item first, which took one rough run with 400 KB items to 3 s.
- [A large import](imports.md#every-core) loads **67 to 75 MB a second** into six nodes on 16 cores, against a target of 104.
- TLS to the router adds under 10% to a typical call.
- On a table ten times as large, calls for items take about as long, and the last five rows at most ten times as long.
- MongoDB is quicker at transactions and with large items, and a little quicker at a lone write.
- A backfill is furthest from its floor, because each node sends it in small portions, at most one every 10 ms. [Larger ones cost other requests more](cheaper-repairs.md#two-settings-undone).

The journal has [every run and the other calls](every-call.md).

## A hot key costs only itself

```sh
heatsink bench suite --runs=1 --with=--baseline-every=0 --with=--seed=71 openings
```

At `8388cd8`, one opening each with seeds 71, 72 and 73. **No bystander was refused in any.** The ratio is the bystanders' p99 in the surge to that in the calm, which is about 2 ms.
The targets are no refusal, a ratio of 1.1, and no wait of 50 ms. One opening's 95% interval is 35 to 50% either way, so **these runs can't tell 1.1 from 1.3**. With no surge at all the ratio was 1.11 to 1.13.

| opening | ratio | longest wait, ms | hot keys' longest, ms | their share of the room, % | Jain's index |
|---|---|--:|--:|--:|--:|
| `packed` | 1.05, 1.03, **1.12** | 6 | 37 | 99 | 1.00 |
| `twice` | **1.26**, **1.33**, **1.32** | 10 | 35 | 97 | 0.93 |
| `retries` | **1.79**, **1.67**, **1.85** | 17 | 38 | 96 | 0.95 |
| `warm,packed` | **1.11**, 0.94, 1.06 | 7 | **102** | 99 | 1.00 |
| `fixed,packed` | 1.02, 1.02, 1.03 | **72** | **369** | 98 | 0.91 |
| `small-table` | 1.09, **1.22**, **1.16** | 47 | **3,000** | 95 | **0.72** |
| `large-items,packed` | 1.02, 1.06, 0.99 | **171** | **1,714** | 98 | **0.56** |
| `huge-items` | **1.74**, **1.60**, **1.63** | 43 | **3,218** | **92** | **0.08** |
| `sudden` | **1.99**, **1.53**, **1.67** | 19 | **101** | 98 | 0.93 |
| `shifting` | **1.28**, **1.51**, **1.24** | **311** | **806** | 100 | **0.51** |
| `crammed` | **1.15**, **1.35**, **415** | **2,395** | **2,457** | 95 | 0.96 |
| `costly` | 1.10, **1.18**, 1.10 | 8 | **405** | 99 | 0.95 |

The last four columns give the worst run. Jain's index is 1 when hot keys get equal shares.

At `ce27a20c`, three runs of `heatsink bench tournament --preset quick,twice --openings 2 --surge 8s` had ratios of **1.27, 1.24 and 1.26**, and hot keys waited at most 40, 40 and **98 ms**. With `quick,retries`, at `c7c2b7fd`, the ratios were **1.65, 1.59 and 1.50**, from 2.6 to 2.8 ms in the calm to 4.1 to 4.3 in the surge, and hot keys waited at most **79**, 42 and **90 ms**. No bystander was refused in [any of these](the-routers-path.md#alone-on-an-idle-machine).

- Under `twice`, `sudden`, `retries` and `huge-items` a quiet table on the same machine slows about as much, and the extra time is mostly outside the nodes.
- The long waits come in the first seconds, while [hot keys can't yet be told from returning players](../docs/fairness.md#where-it-stops).

### Announced surges

`go run ./cmd/heatsink-lab scorecard --first 910001` plays 42 hard shapes of surge in the simulation, with five seeds each. These figures are from `6bc4a16b`.

| what is [announced](../docs/fairness.md#announcing-an-event) | bystanders' requests | refused | took over 1 s |
|---|--:|--:|--:|
| nothing | 718,910 | **151** | 4,148 |
| the hot keys, by a prefix | 718,891 | 0 | 619 |

About 615 of the long waits are in a shape with an outage. Most of the refusals are in one where twelve routers share full links.

With `--budget N --clients pooled --first 990001 --seeds 1`, the shapes are larger, and are sent through pools of 50 connections. These figures are from `fa4d771f`, and leave out faults and full links. [The journal](pools.md#results) has other seeds, and runs on real processes.

| budget | shapes | bystanders' requests | refused | took over 1 s |
|--:|---|--:|--:|--:|
| 2,000 | 40 | 439,124 | **27** | **3** |
| 2,000 | the 8 hardest, announced | 123,110 | 0 | 0 |
| 10,000 | 8 | 370,799 | **16** | **15** |
| 100,000 | 3 openings | 661,353 | 0 | 0 |

At 100,000, about 3% took over 100 ms in the two hard openings, as one node's thread for the table was saturated.

## A crowd on one key

These are the ranges of three runs of [`heatsink bench crowd --preset NAME`](benchmark-methods.md#crowd) at `b99e287`, with and without the [tags](../docs/reference.md#combined-writes) that combine writes and share reads. No other key was refused.

| preset | without the tags | with them | the crowd's p99 with them |
|---|--:|--:|--:|
| `sign-ups`, share that fail | 51 to 52% | 0 | 7 to 9 ms |
| `counter`, served a second | 514 to 520 | all 10,000 | 9 to 10 ms |
| `top-100`, served a second | 139 to 140 | all 10,000 | 18 ms |

In six later runs, bystanders' p99 rose **1.4 to 3.2 times** under `counter`, and 1.1 to **1.4 times** under `top-100`, against a target of 1.2. In one of them, **0.3% of the counter's writes were refused**.

## Transactions

In three short runs of [`heatsink bench transactions --preset latency`](benchmark-methods.md#transactions) at `740dc60`, a transaction of two items took 1.05 to 1.12 times as long as an `UpdateItem` within a partition, and 1.84 to 1.94 times across two. The targets are 1.2 and 2.5. With a token, as SDKs send, the first figure is **1.33 to 1.42**, in three runs at `35dfcd04`. [Larger ones](#each-call) are timed above.

Under `prize-pool`, 5,064 players paid into one item within 2 s. None was refused, and their p99 was 23 to **64 ms**. Bystanders' p99 rose **1.6 to 2.5 times**. The targets are 50 ms and 1.2. Two of these runs lost much CPU to the machine's host.

With `--preset hot-pool`, players keep paying into a pool that is ten times over its ceiling. The p99 of their own reads and writes was 1.4, 2.0 and 1.6 times the calm in three runs at `0c5aa25f`, against a target of 2.

## Global indexes

These are from [`heatsink bench index`](benchmark-methods.md#index) with three runs of each part: the first two at `c904a8f3`, and the others at `ce27a20c`. No ordinary request was refused.

| part | result | ordinary requests' p99 | target |
|---|---|---|--:|
| `calm` | The index is 10 ms behind at the median, and 17 ms at p99. | from 3.5 to 4.3 ms: **1.24 times**, and **1.58** in a later run | 1.1 |
| `leaderboard` | One index key takes 2,500 updates a second, and is at most 47 ms behind. | | |
| `flood` | A fifth of its 25,000 a second are served. | from 3.8–5.3 to 13–17 ms: **3.2 to 3.6 times**, and **4.1** in an earlier run | 1.2 |
| `backfill` | 300,000 small items take 14 to 15 s. | from 2.7 to 4.4–5.3 ms: 1.7 to 1.9 times. One run with a million, at `c904a8f3`, had **3.9** | 2 |

Most of a flood's cost is [in its refusals](bugs/f13-slowed-neighbours.md#the-refusals-are-the-cost), because a node must evaluate a write to learn its index key.

## Point-in-time recovery

These are from `heatsink bench recovery` on six nodes. [The journal](shipping-histories.md#measured) has the runs, and the sums for production's size.

| what | target | result |
|---|--:|---|
| The latest restorable time is behind by at most, with 300 tables that take 4,500 writes a second | 180 s | 67 s |
| Catching up after the store was down for 40 s, at that rate (one run) | 20 s | 7 s |
| Bystanders' p99 in a tournament's surge, over that without recovery | 1.1 | **1.13, 1.23, 1.18** |
| The same, in the calm | 1.1 | **1.53, 1.18**, 1.10 |
| In the surge, with the store down | 1.1 | 1.10 (1.01 to 1.18) |
| Objects written a second, for 30,000 tables on 600 nodes at a peak that lasts all day (calculated) | 150 | about 120 |

No bystander was refused. Idle tables with recovery, 50 for each node, cost a node under 1% of a core.

## A noisy table beside quiet ones

In three short runs of `heatsink bench neighbour --preset NAME` at `99f4aa9`, other requests' p99 rose **1.7 to 1.8 times** beside `batches`, and **2.1 to 2.2 times** beside `huge`. The target is 1.2. None of them was refused.

At `a6e4dc9`, single runs gave 1.05 beside `regulars`, **1.20** beside `scans,rich`, **1.69** beside `costly`, **1.85** beside `invalid`, and **1.94** beside a backup.

## Failover

These are three runs each of `heatsink bench failover --runs 1 --preset NAME` at `51c8855a`, with hot keys' clients retrying tenfold. No other key was refused.

| preset | served again after, ms | target | other partitions' p99, over that before |
|---|---|--:|---|
| `crash` | 126, 190, 70 | 300 | 1.08, 1.01, 1.08 |
| `pause` | **543**, **536**, 384 | 500 | 1.11, 1.06, 1.02 |

In nine shorter runs of `crash` at `ce27a20c`, partitions served again after 55 to 179 ms in eight, and after **341** in one. Other partitions' reads had 1.00 to 1.13 times their earlier p99, in the three where we recorded it.

A hot key's write that was with the failed leader waits for the next one. In three smaller runs of `crash`, on a busy machine, hot keys' longest wait was [59 to 107 ms](bugs/f10-hot-keys-wait.md#writes-that-are-in-doubt).

## Packets

At production's rate on each stream (`heatsink bench peak --preset streams`), a request takes **6.2** packets inside the cluster, against a target of 6. They were [counted on a busy machine](packets.md).

## Streams

A page has up to 1,000 records, and about 1 MB of items. A consumer that has caught up is answered at most every 20 ms.

Consumers get what a cluster can spare. While a router has calls for single items, it gives all streams together a sixteenth of its cores, or a quarter of one if that is more. With half a core at each of two routers, greedy consumers got 83,000 records a second in all. Access keys and tables take turns, and shards that have caught up don't wait behind backlogs. On a node, reading is [background work](../docs/operations.md#background-work). A consumer that wants more is slowed, and after a second refused. More routers raise the limit, and so do fewer and fuller pages.

`heatsink bench streams --preset quick` measured these, in three runs on an idle machine of 32 cores, with six nodes and two routers:

| | target | measured |
|---|--:|--:|
| From a write's answer to its record's, at p99: 500 writes a second, in one shard of nine partitions | 100 ms | 30 ms |
| The same at 20,000 writes a second (`--preset busy`) | 100 ms | 62 to 179 ms |
| Records of 1 KB a second, for one consumer of one shard's backlog | 20,000 | 36,000 to 39,000 |
| Bystanders refused in a tournament, beside five greedy consumers and a stalled one | 0 | 0 of 87,000 |
| Their p99, over that without a stream | 1.1 | **1.28 to 1.36** |
| The same with a stream that nobody reads | | 0.93 to 1.11 |

So greedy consumers get no bystander refused, but do add about a millisecond to a p99 of 3 or 4 ms. The first, third and last rows are from [an earlier build](reading-streams.md#measured), which gave streams a larger share of the routers.

## Overload

[`heatsink bench overload`](benchmark-methods.md#overload) ran three times at commit `9e488d2`, with 12 nodes and 16 routers on 8 cores. All 63 million answers were right, but **it missed several targets**:

- Recovery should take 5 s. In their worst runs, 62 of 90 cases met that, and 13 had not recovered after 15 s.
- A minute at two or three times capacity caused no election. But with CPU as the limit, half the runs had not recovered 15 s later.
- When hot keys were the excess, other keys were refused up to 32 times, and their p99 rose to between 0.4 and 1.6 s.

The journal has [every case](overload-rules.md#what-was-measured), and heavier overloads, which left up to 125 writes with unknown outcomes.

## Surges that were not announced

| the surge | unannounced |
|---|---|
| Stays within the budget and the ceilings | Nobody is refused. |
| Exceeds the budget within about 2 s, on up to 500 keys that each get 10 requests a second or more | With a budget of at least 2,000, no bystander waits a second. None is refused either, unless those keys are written in bursts, when up to 2 requests in 1,000 are, or 1 in 100 on real processes that were short of CPU. |
| Builds up over tens of seconds, on hundreds of keys | Those look like returning players. Up to 3 in 1,000 of the players' requests are refused with a budget of 2,000, and about 1 in 7,000 with 10,000. **Announce it**, or raise the budget above its peak. |
| Exceeds a budget of a few hundred | Up to 7 in 100 of the bystanders' requests are refused, and more wait for seconds. **Announce it**, or raise the budget. |

That is [simulated](#announced-surges), mostly with one seed for each surge, and with game servers that each send 900 requests a second through a pool of 50 connections. It assumes a [load balancer for TCP](../docs/fairness.md#connection-pools). Behind a proxy for HTTP, announce every surge on hundreds of keys that may exceed the budget.

With tens of thousands of requests a second on keys of one partition, list the keys, so that they are spread over the nodes beforehand.

## The checks

| run | commit | result |
|---|---|---|
| [121 scenarios on real processes](earlier-verdicts.md#at-0872dabc), with an independent checker and 2.8 million attempts | `0872dabc` | None lost data or returned a wrong item. Of the check's 120 detailed promises, 109 held, **8 broke** and 3 went unchecked. Each breach fits a known issue. The cores were about 70% busy, so its verdicts on time are rough. |
| [11,325 new seeds of the simulation](promises-and-their-tests.md#the-runs-on-the-way-to-03) | `66448c86` | There was no lost write, wrong item or crash, and at most 105.6% of a budget was admitted. **39 failed**, most for waits or refusals (F9). In 3, an old catalog described a table wrongly (D91). One check of linearizability timed out, and passed when its seed was replayed. |
| 37 planted bugs | `66448c86` | The simulation caught them all. |

The scenarios cover indexes, transactions, announcements, combined writes, cells, backups and upgrades. They don't cover most of security, or latency on idle machines. The journal has [earlier runs](promises-and-their-tests.md).

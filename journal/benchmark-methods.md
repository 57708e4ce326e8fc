# The benchmarks' workloads and targets

[Benchmarks](../docs/performance.md#running-the-benchmarks) says how to run them, and [measuring](measuring.md) why they are made this way. This entry defines each workload and target as it was in 0.3, so that its figures can be understood later.

## Reading a report

Progress goes to standard error. Standard output gets the tables, one line for each target, any warnings, and a last
line of `name=value` figures for scripts. The names on that line don't change; a figure that couldn't be measured is `NaN`,
and its target is never met. `--json` writes the same, with every second's figures. `--html` writes one page, which opens with the verdict and plots
of them, `--svg` draws the first plot of each run, and `--by-second` prints them.

A target is **met**, **missed**, or has **not enough data**, which a terminal shows as `?`.

A missed target is a result, and the exit status is 0. A wrong answer, or a member that crashed, gives 1, and a crashed
cluster's folder is kept for its logs.

**Read the warnings.** They say when the generators sent late, and when other programs were using the machine.

### Ratios and their intervals

A ratio is a p99 in the surge over the p99 in the calm before it, with all runs pooled. Each run is first put in terms of its own calm, so that one noisy calm
can't hide the others' slowdown. It comes with a 90% interval, and gets a verdict only if all of that lies on one side of the limit, and each p99 is of 1,000 requests or more.

The interval allows for which stalls happened to fall in a window (a bootstrap over quarter seconds), and for the machine's drift (Student's t over the runs).
After every two runs comes a *baseline*, in which the surge never arrives. Its ratio is shown under "with no surge", and the further it is from 1, the wider the interval.

On an idle 32-core virtual machine, one opening's ratio varies by 13 to 18% with no surge at all. That gives:

| openings | the interval is about | so it can show |
|--:|--:|---|
| 1 | ±50% | that 2 is a miss |
| 3 | ±17% | that 1.3 is a miss |
| 10 | ±8% | that 1.0 is met, and 1.2 a miss, if only just |
| 30 | ±4% | 1.05 from 1.15 |

Short openings are no noisier than long ones, so for a narrow interval use many: `--openings 30 --warm-up 2s --calm 3s --surge 7s`. So short a warm-up lowers ratios by about 3%.

A p99 of reads and writes together would be the writes' alone. *Levelled* means that each write's latency is first divided by the ratio of the two calm p99s.
That group has the most requests, and is the `ratio` of the last line.

### Where the time went

Measured requests [ask for their timing](../docs/reference.md#where-a-requests-time-went). A table gives the mean, by stage, of the slowest 1% in calm and in surge, and of the one slowest request.
Besides the stages that the store reports, there are three:

| stage | time spent |
|---|---|
| `generator` | between being due and being sent |
| `pool` | waiting for one of a game server's connections |
| `socket` | all the rest: the kernel, the wait until the router takes the request up, and the generator's wait to read the answer. With a build that reports no timing, it is the whole call |

### Game servers

By default each stream has all the connections that it needs, so a request that the store holds delays nobody else. Real clients aren't like that. With `--game-servers N`
(the preset `sdk` has 20) every request comes from one of so many clients, each with one pool of 50 connections for all its keys and tables. The wait for a connection counts as latency.

They retry as the AWS SDK for Go does: four attempts, random pauses of up to 1, 2 and 4 s after being throttled, `x-amz-retry-after`, and a quota that stops retries when few requests succeed.
Hot keys that are given `--retries` keep those instead. A refused attempt counts as a refusal even if a retry is served.

## How everything is measured

- **Open loop.** Requests are due at random times, fixed by `--seed`, whatever the store does. Latency runs from when a
  request was due, so a stall counts against every request that it holds up. The generator's own lag is part of that
  latency, and is also shown alone. Only `peak` uses a closed loop, and only to find the peak.
- **Refusals come first, and never enter a percentile.** They are quick, and would improve it. "Refused" means
  every way of not being served: a refusal, an unknown outcome, no answer, or a request more than 5 s late to be sent. Any of the last is also a missed target, since the store was spared it.
- **Percentiles are exact**, from a record of every attempt (64 bytes each, in memory).
- **Throughput is counted by when it was answered**, and units are worked out by the generator from the sizes of its
  items, not taken from the store. A write that is reported done twice under one ID counts once. The 10 s window slides in steps of 5 ms.
- **Every answer is checked.** Status, error type and headers must be one of the documented outcomes. A value names its table, key and
  version, and every other byte follows from those. A read must not return a write that was refused or not yet sent, nor one
  that had been replaced before the read began. That last check knows only the same generator process's writes; `heatsink-lab torture` makes the full one.
- **Fresh data.** Each run has new tables, and each run with a fault a new cluster. Values are random text.
- **The measured keys have a generator process to themselves**, and each stream has its own pacing, workers and connections.
  On Linux, with four cores or more, the cluster, that process and the other generators are pinned to separate cores (`--cores`,
  `--generator-cores`; `taskset` limits the whole). In `tournament`, `neighbour` and `failover`, routers and nodes also get separate cores, and so does control if the cluster has 16 (`--pin`).
  Twelve cores will do, except for the flood of `retries`. A stream has at most 4,096 attempts in flight in one process; beyond that they go out late.
- **CPU** is user and system time from `/proc`, so it is known only for processes on the same Linux machine.
- Signatures, mutual TLS between members, and syncs are all on. Clients speak plain HTTP, one request at a time on a connection, as the AWS SDKs do.

## tournament

An opening is 4 s of warm-up, 10 s of calm, and 12 s of surge that reaches its height in 2 s. By default the table
has 10,000 units a second and 40 partitions, and calm traffic uses 80% of that: 6,400 requests a second, 70% of them strong reads.

| stream | calm | surge | what it is |
|---|---|---|---|
| ordinary | 1,454 | the same | any of 12 million players, with items of 128 to 6,000 bytes. Reads go to players who have been written |
| bursts | 364 | the same | the same players, sending 8 requests 10 ms apart |
| steady | 102 | the same | 18 keys in the hot partitions, at 2, 5 and 10 a second |
| crowd | 4,480 | 0 | more ordinary players: the traffic that moves |
| hot | 0 | 4,480 | 300 keys of 1,000 bytes, the hottest with 16% of it |
| quiet | 600 | the same | another table on the same nodes, at half its budget |

So the total is the same in calm and surge. With `--overload` it grows instead: the measured players' rate is then 30% of the
surge's total from the start, and the crowd is only what brings the calm up to `--load`. Only hot keys' clients retry, unless they are all [game servers](#game-servers).

**Bystanders** are the ordinary, burst and steady keys that shared a partition with a hot key when the surge began. They are
found by hash, so a split doesn't change who they are. `--pack` takes the hot keys from a few partitions. That makes those
hotter and the bystanders fewer: with `--pack 4` they are a tenth of the players, so use about 25 `--openings` for a p99 of the first 2 s.

| target | how it is judged |
|---|---|
| No bystander is refused | in the calm or the surge of any opening. The same for the table's other keys and the quiet table |
| Their p99 rises at most 1.1 times | reads, writes, bursts and steady keys apart, and the quiet table too. Each is judged over the whole surge, and over its first 2 s. The worst opening is shown |
| None waits over 50 ms | the longest wait in any surge. The same for the quiet table |
| A hot key is answered within 50 ms | the longest that any attempt had a connection, whether it was served or not. A flood's generator can add to this, if it is short of cores |
| Hot keys get 95% of the room | in the worst opening, from the top of the ramp, or from 5 s if the table may split |
| They share it about equally | Jain's index is 0.9 or more, among keys under one limit (a ceiling, the read budget or the write budget) that got less than 90% of what they asked for. Keys with an equal chance of *m* answers each reach only *m*/(*m*+1), so above 0.9 times that there is not enough data |
| Hot keys have that room within 1 s | from when any partition's demand first passes its ceiling, to the first moment from which they get that over every span from 0.4 to 5 s |
| Splits are over within 5 s | partitions are described four times a second, so this is up to 0.25 s late |
| At most 110% of the budget | reads or writes, in the fullest 10 s of any opening |

**The room** is the most that the hot keys could have been served: no more than they asked for (a retry asks for nothing more), within
what the read and write budgets leave after all that other keys asked for, and within the ceilings. A table that may split is held to one
ceiling for each key. With `--reshape off` the ceilings are those of its partitions, less what their other keys asked for.

| preset | what is hard about it |
|---|---|
| `packed`, `fixed`, `crammed` | The hot keys are in four partitions; partitions may not split; all 300 are in one that may not |
| `twice`, `retries` | Traffic grows to twice the budget; and hot keys' clients also try ten times |
| `warm`, `slow` | The hot keys were busy before, or heat up slowly |
| `small-table` | A hot key's fair share looks like one player's burst |
| `announced` | The hot keys are [announced](../docs/fairness.md#announcing-an-event) ahead, as a list. Add it to any other preset |
| `large-items`, `huge-items` | Hot items of 32 KB and of 300 KB. The latter take 25 s to fill |
| `sudden` | Twice the budget with no ramp, through 20 routers |
| `shifting` | Twice the budget, on 300 other keys every 3 s. Room and fairness are worked out for each set |
| `costly` | 30 hot keys, whose updates have conditions that walk a list of 7,900 elements 36 times |

## neighbour

Twelve quiet tables take 3,000 requests a second, on three nodes. After 4 s of calm another table misbehaves for 6 s. The quiet tables must be refused nothing, and their p99 may rise at most 1.2 times.

| preset | the noisy table is sent | and must itself |
|---|---|---|
| `over-budget`, `regulars` | puts at three times its budget, spread evenly over 12 million keys or over 5,000 | from 2 s on, get 95% of its budget, with a p99 within 1.2 times of what it had at half its budget, and be refused the rest within 50 ms |
| `burst` | half a second's worth of its budget of 50, within 50 ms, every 2 s | be refused nothing |
| `costly`, `invalid` | updates whose conditions walk a list of 100,000 elements 36 times, and then succeed or turn out invalid | |
| `huge` | deletes with 2 MB of values in their conditions | |
| `batches`, `scans` | batches of 100 keys; strong scans | |

The last three rows come from 32 to 512 callers in a closed loop, against a budget of 200, or of 10,000 with `rich`. Of their answers only the outcome is checked.

## shared

On a table that [shares reads](../docs/reference.md#shared-reads), one key is read strongly 50,000 times a second and written 100 times, after a calm in which it isn't used. Throughout, other keys
of its partition get 100 requests a second, and the whole table 2,000. It needs about 24 cores, and with `many-routers` it needs [several machines](../docs/performance.md#running-the-benchmarks): 32 cores can't run 200 routers at this rate.

| target | how it is judged |
|---|---|
| 99% of the readers are served, and of the writes | In the worst run, from the start of the ramp. With `thrice`, readers must get 95% of what others leave of the budget. |
| Their p99 is within 3 times calm | Against the strong reads of the table's other keys, before the surge. |
| The leader uses under one core for it | The busiest node's CPU time at the surge's height, less the busiest's in the calm. Both are shown. |
| Bystanders keep their results, and the budget holds | As in a tournament. |

`--eventual` makes the readers eventually consistent, and `--share=off` shows the same load without the tag.

## crowd

On a table that [combines writes](../docs/reference.md#combined-writes) and [shares reads](../docs/reference.md#shared-reads), one key gets a crowd all at once, with no ramp and no announcement. The other keys get what they do in `shared`, and the budgets are 1.5 times what is asked.

| preset | the crowd |
|---|---|
| `sign-ups` | 5,000 players each take a seat number within 2 s, through 50 clients that retry as the AWS SDK for Go does. [The example](../examples/tournament/main.go) does the same with the SDK itself. |
| `counter` | 10,000 such conditional adds a second, with no retries. |
| `top-100` | 10,000 strong queries a second of a key's top 100 items, while 100 new ones a second are written. |

The targets are that none of the crowd fails, that its p99 is at most 50 ms, and that bystanders are never refused and keep their p99 within 1.2 times calm. `--tags=off` shows the same load without the tags.
Every answer is checked. Seats must all differ, and follow the order in time. A page must hold every score that was acknowledged before it was asked for, and none that was refused or not yet sent.

## transactions

Each transaction moves gold from one item to others. After a run the table is scanned, and every item's balance must follow from the answers that the clients got. Other keys get the same traffic as in `crowd`.

| preset | the load | the targets |
|---|---|---|
| `latency` | 50 a second of each: `UpdateItem`s, transactions of two items in one partition, and transactions of two items in two partitions | The transactions' medians are at most 1.2 and 2.5 times the update's. |
| `latency,100-items` and `latency,4-mb` | The same with the largest transactions, less often, and under a ceiling that is not reached | None is refused. |
| `prize-pool` | About 5,000 players each pay into one item within 2 s, on a table that combines writes, through 50 clients that retry as the AWS SDK for Go does | Those of `crowd`. |
| `hot-pool` | 250 players take turns to pay into one item, 2,500 times a second, on a table that doesn't combine writes. Throughout, they read and update their own items 500 times a second | The p99 of those reads and updates at most doubles. Most entries must fail. |

To see whether a build has made calls for single items slower, run [`peak`](#peak) with each build as its `--binary`.

## index

Small items each have an entry in a [global index](../docs/indexes.md) that projects everything, and every write moves that entry. Ordinary writes come at 2,000 a second, over 5,000 index keys.
There are four parts, and a preset of the same name runs one of them.

| part | what happens after the calm | targets |
|---|---|---|
| `calm` | The same writes turn from a table with no index to one with an index. | The index is at most 50 ms behind at p99, and the writes' p99 stays within 1.1 times. |
| `leaderboard` | One index key takes 2,500 updates a second, at a ceiling of 500. | All are served, and the key is at most 1 s behind. |
| `flood` | That key is offered ten times as many. | No ordinary write is refused, and their p99 stays within 1.2 times. |
| `backfill` | An index is added to a million items that are being read and written. | No request is refused, their p99 stays within twice, and the nodes' heaps together grow by at most 15 MB from the backfill's first half to its second. |

Lag is measured as a client sees it. A probe writes a new item, and queries the index until that shows, so the figure includes one read.
After each run the whole index is compared with its table, and a difference fails the benchmark.

## season

A hundred openings on one table, each with new hot keys packed into two partitions, on a cluster whose `--merge-after` is 2 s. After each surge the calm traffic returns
for `--cooling`, and the pieces merge under it. The next opening waits until they have, or for a minute. It takes 35 minutes; `--preset short` has ten openings.
The season is cut into five parts, so that each has enough requests for a p99.

| target | how it is measured |
|---|---|
| The last openings are as good as the first | hot keys' share of the room, and bystanders' p99 in the surge, in the last part against the first |
| The table returns to within 1.2 times its partitions | after every opening |
| Bystanders stay within 1.1 times through merges and moves | the keys of the partitions that split, from the first change of the map after the surge to the last, against the same opening's calm |
| Memory and the catalog stay flat | the last part against the middle one, within 1.2 times. Before that caches are still filling: `--preset no-surge` shows by how much |

## budget

Puts, spread evenly over 12 million keys, are offered at `--overload` times the write budget. From the first request, no 10 s may
admit more than 110% of the budget. After a warm-up of 2 s, every 10 s must admit at least 95%, unless there is a fault. With several
tables the worst one counts. If the generators fail to offer 90% of the load that was meant, that is a missed target too.

Presets add idleness, a crash or a pause of the node that holds the table's pool, tiny updates to large items, and a ceiling below the
budget. `even` offers 80% of the budget, of which nothing may be refused. `wide` is 200 routers and 100,000 writes a second; its
300,000 requests a second need about 20 cores for generators and routers alone, or [several machines](../docs/performance.md#running-the-benchmarks).

## failover

An opening with all hot keys in one partition, which may not split. Their clients try ten times: 2 ms after a refusal, and after 100 ms
without an answer. Ten seconds into the surge the partition's leader is killed (`crash`), frozen (`pause`) or cut off (`cut`; on
Linux, with every link through a relay for the whole run). It stays so. With `no-fault` it is left alone, so the ratios show what the machine and the store's own chores make of the same two windows.

| target | how it is judged |
|---|---|
| Served again within 300 ms of a crash, 1.5 s otherwise | in the worst run, the longer of two: the longest wait of any measured key that the victim led, and the time until the hot partition first served a bystander who asked after the fault |
| None of them is refused | nor any measured key elsewhere |
| Elsewhere the p99 rises at most 1.2 times | in partitions that the victim didn't lead, and apart in those led by the node that took over. The surge after the fault is set against the surge before it, as a whole and for the first 2 s |
| Meanwhile a hot key is answered within 50 ms | every attempt at the victim's partitions that was under way between the fault and their serving again |

Since the partition is far over its ceiling, those retries are at full strength before the fault as well. With `sudden`, clients retry only what
goes unanswered, so the storm starts with the fault and isn't in the p99 that it is compared with. `rebuild` stores 600 MB first, and also judges the time from the first replaced replica to the last. `pool` strikes the node that holds the
table's pool, after the splits and with the budget used up. With `sdk` all clients are [game servers](#game-servers), and the SDK's retries take the place of the ten tries.

With `alone` there is one hot key, with a partition to itself, and three of the four routers are sent nothing else. So they have only its requests from which to learn that its leader is gone.
It must be served again, through every router, within 50 ms of the keys that aren't hot. Combine it with a fault: `--preset alone,pause`.

To use a running cluster, give `--victim ADDRESS --runs 1`. The hot keys then go on that node, and the benchmark prints when you must make it fail.

## peak

Three nodes and one router, with budgets and ceiling out of the way; 100,000 items of 256 bytes, Zipf 0.99, 70% strong reads. Figures are medians of three runs.

| part | traffic | gives |
|---|---|---|
| `peak` | 2,048 callers in a closed loop | requests served a second, and CPU for each, by role |
| `rate` | 5,000 a second, open loop | p50, p99 and CPU for each |
| `refusal` | the same callers on one key of a tiny table | CPU for each refusal, by role |

Each part also gives the **packets** sent inside the cluster and the **wake-ups** of threads, for each answer and by role. They are the kernel's counts
(`TCP_INFO` of every socket, and voluntary context switches), so they can be had of any build. They need Linux, and the right to trace the processes.

Three nodes and one router batch far more than production can, where a node's 2,500 requests a second come over 200 streams and go to 24 peers. Two presets have its rates:

| preset | cluster | as in production |
|---|---|---|
| `streams` | 6 nodes, 33 routers, 2,475 a second | The rate on each router's stream, between each pair of peers and on each partition. Count packets here. |
| `nodes` | 3 nodes, 200 routers, 7,500 a second | The rate on each node, router's stream and partition. Peers' streams are twelve times as busy. Six cores are too few for it. |

[experiments/etcd](../experiments/etcd) runs `peak` and `tournament` against a three-member etcd, through the same code:

```sh
heatsink bench peak --cores 9
(cd experiments/etcd && go run . peak --cores 9)
```

To compare two builds of Heatsink, let one measure both: `--binary` names the build that the cluster runs.

## disk

Three nodes are loaded with items of 1 to 4 KB, in four tables and 480 partitions, until each holds `--times` its `--memory`: by default ten times 512 MiB, which needs about 25 GB of disk in all.
`--mb` gives the amount outright. The items are random text, which the store can't compress. Each node gets half of `--memory` as its `--cache`. Four times a second the benchmark drops the nodes' finished files
from the kernel's cache, so that a large machine doesn't hide the disk. It needs Linux and a cluster of its own, which `--binary` can run from another build.

| part | what happens | gives |
|---|---|---|
| load (always) | 128 callers for each table put its items | MB of items a second |
| `overwrite` | They replace items at random, `--overwrite` times the data in all. Only the second half is measured, with the compactions that it leaves behind | bytes written to the disk for each byte that a replica stores, and the files' size over the items' |
| `reads` | Strong reads of random keys, and nothing else | blocks missed in the cache, and KB read from the disk, for each |
| `tournament` | 300 of the stored keys get twice the ordinary traffic on top of it | the other keys' p99, over that of a calm just before |
| `large` | One key of the same table is written 25 times a second, with 390 KB | the same, and how many of its writes are served |
| `census` | Time to live is turned on for every table, so that every leader reads all its items | the same, and the time until the disks are quiet |
| `backup` | One table is being backed up | the same, and MB a second |
| `backfill` | The first table gets a global index of its keys. The index is then compared with the table | the same while that lasts, and entries a second |
| `restore` | A backup of that table is restored, with the index. Every item and entry is then compared with the source | the same while that lasts, and MB a second until both are active |
| `refill` | A node returns with an empty disk | the same, and MB a second: under that traffic, and for the whole refill, whose end may have none |
| `restart` | A node is killed after 10 s of overwriting, and started again | seconds until it is ready |
| scan (always) | Every table is scanned, in eight segments at once | MB a second |

Ordinary traffic is `--rate` requests a second to random keys, 70% of them strong reads. The report also gives the most memory that any node held.
Each read, and each item of the last scan, is checked against all the writes of the whole run, so an item that is lost or goes back is a wrong answer.

```sh
heatsink bench disk --mb 1000 --parts overwrite,census --binary old/heatsink
```

## scale

It creates a tenth of `--tables` and then the rest, timing that, and measures their memory and CPU at rest. Memory is the growth of the nodes' resident
size, for each replica. It restarts a node, and writes one key once a second in a table of 3,000 partitions. Then it starts skewed traffic to all the
tables, and runs openings among it. Last, under that traffic, it restarts every router at once, kills `--lose` nodes of one zone, and goes on while they are rebuilt.
With `--flood` it ends by overloading the machine for 18 s, evenly over the tables, and shows what is served meanwhile and how soon it recovers.
For each stage it gives what the members did for each other, from their `/metrics`. Control's CPU is that of all its processes together.

Its default is a twentieth of `--preset production`; set `--rate` to about half of what the machine can serve in the shape that you choose.
[The journal](scale.md#earlier-results) has the results.

## fleet

One long opening on a running cluster, among the many tables of [`scale`](#scale), with load from [several machines](../docs/performance.md#running-the-benchmarks). Hot keys' clients try ten times.
The many tables' traffic grows through three quarters of the 40 s warm-up, so `--by-second` shows the rate at which a cluster gives way. You make the faults, and name their times, counted from
the surge's start, with `--event`; the report has a table for each. The benchmark prints the hottest key, whose leader `heatsink locate` finds.

```sh
heatsink bench fleet --preset production --create --endpoints "$ROUTERS"        # once
heatsink bench fleet --preset production --overload 2 --endpoints "$NEAR" --spares "$FAR" \
  --event machine=12s --event routers=24s --event zone=58s \
  --machines 100 --machine $I --start-at $START --record $I.rec                 # on each machine
heatsink bench merge *.rec --by-second
```

- `--flood` raises the many tables' rate through the first third of the surge, holds it for the second, and then drops it. Name those times with `--event` to see the plateau and the recovery apart.
- With `--spares` a generator acts as a load balancer. A request whose connection fails, or whose router says that it is stopping, goes to another router, and the time of both tries counts. No other refusal is tried again.
- Each machine checks every answer, and then keeps only a histogram for each group and second. So percentiles are up to 2% high, ratios have no interval and no verdict, and the budget's 10 s slide in steps of 1 s.

[Scale](../docs/scale.md) has the results.

## overload

```sh
heatsink bench overload capacity                                  # prints capacity=N
heatsink bench overload squeeze --capacity N --for 3s --runs 3 --svg squeeze.svg
heatsink bench overload blackout --capacity N --for 30s --preset retries --by-second
heatsink bench overload plateau --limit cpu --times 10            # finds the capacity first
heatsink bench overload squeeze --preset tiny --capacity 45 --binary old/heatsink
```

Twelve nodes run on six *storage machines*, each a network namespace behind a capped link. Sixteen routers, control and the generators are outside them. Traffic goes to
600 tables, each with 1/rank of it: 70% strong reads, and puts of new items. Budgets are twice the highest rate and the ceiling is 10,000, so neither is a reason to refuse anything.

It needs Linux, iproute2 and user namespaces, but no root. Each invocation has a network of its own, so several can run side by side under `taskset`. Give it 8 cores, or 16 for retries or ten times capacity.
With `TMPDIR=/dev/shm` the disk plays no part.

| `--limit` | what runs out | a squeeze |
|---|---|---|
| `packets` | 2,500 a second, each way, on each link (`--packets`). A packet holds at most 1,500 bytes | lowers the rate. The queue, 100 ms at the full rate (`--queue`), keeps its size, so a link at a tenth is also up to 1 s late |
| `bytes` | 10 Mbit/s, likewise (`--mbits`) | the same |
| `cpu` | one core that all the nodes share, and nothing else uses (`--node-cores`) | stops the nodes for part of every 20 ms |

A request is **served in time** if its first attempt is done within 1 s of when it was due (`--within`). The search for **capacity** takes the highest throughput of any 3 s in which 99% are, while the rate doubles every 12 s.
That is then lowered by 15% at a time until it can be held for 40 s (`--hold`), since a ramp is over before flushes and compactions fall due.
Throughput is counted by when requests were answered, so a growing queue adds nothing to it. Capacity belongs to a build and a limit: find it again when either changes.

Every other case runs at 70% of capacity (`--load`): 3 s to settle, 4 s of calm, the trigger (`--for`), and 15 s more (`--after`).

| case | the trigger | by default |
|---|---|---|
| `squeeze` | Every storage machine is left a `--share` of its limit | a tenth, for 5 s |
| `slow-machine` | One of them is | the same |
| `delay` | All that they send is late by `--delay`. The benchmark holds the packets itself, which needs `/dev/net/tun` | 600 ms, for 5 s |
| `blackout` | Every packet to or from them is dropped | 5 s |
| `burst` | The load is so many `--times` the calm | 3, for 5 s |
| `plateau` | The load is so many `--times` capacity | 3, for 60 s |
| `hot-keys` | The same, but all the excess goes to 300 keys of one table, which also has a fifth of the ordinary traffic | 3, for 20 s |

With `--preset retries` every client tries ten times: 2 ms after a refusal, and after 1 s without an answer.

| target | how it is judged, in the worst run |
|---|---|
| Recovery within 5 s (every case) | whole seconds from the trigger's end, until 99% of each second's requests are served in time to the end of the run. That must be 5 s or more. The figure `recovery_however_late_s` is the same without the limit of 1 s |
| A slow machine harms little | 99% are served in time from 5 s into the trigger, if it is longer than that |
| A plateau serves 90% of capacity | over its whole length |
| The rest is refused explicitly | no outcome is unknown, and no answer is missing or takes over 5 s |
| Memory levels off | the nodes' resident memory, and the routers': the most in the plateau's last third is within 1.2 times the most in its middle one. Caches that are still filling count too, so the benchmark's own nodes have `--cache=64` |
| There is no election | in the plateau. A leader's handing over counts as one, and the report says how many those were |
| Hot keys pay | no ordinary request is refused at its first attempt, in their table or in the others |

Every answer is [checked](#how-everything-is-measured). Reads go to keys that were sent a write, whatever came of it, so they would show a refused write that had an effect. As in `fleet`, percentiles are up to 2% high.
The generators hold at most 32,768 attempts in flight. Beyond that they send late, which the report says, and their backlog prolongs the trigger by up to 5 s.

**To see why.** `--by-second` prints one row a second: outcomes, latency, packets and drops, probes, the pool's messages, elections, and each role's CPU and memory. `--metric SERIES` adds any series of `/metrics`,
and `--dir` keeps the members' logs. While it runs, the benchmark prints an `nsenter` command that reaches the members' metrics, by links that are never capped.

**On separate machines.** With `--endpoints` nothing is capped, and you make the fault, from 7 s after `--start-at`. The load, the checks and the report are the same, and [several machines](../docs/performance.md#running-the-benchmarks) can share it.
`--watch` names members whose metrics a machine reads, for elections, CPU and memory. Give `capacity` its `--from` and `--up-to`, since one machine can't tell when the cluster has given way.

```sh
heatsink bench overload delay --capacity 60000 --endpoints "$NEAR" --ceiling 10000 --watch "$METRICS" \
  --machines 9 --machine $I --start-at $START --record $I.rec      # on each machine
heatsink bench merge *.rec --by-second --svg delay.svg
```

## suite

```sh
heatsink bench suite                                   # the hard openings, with connections of their own and from game servers
heatsink bench suite neighbours failovers --reports out
heatsink bench suite twice large-items+packed neighbour/huge --runs 10 --with='--binary=old/heatsink'
```

It runs each case on a new cluster, prints its report, and ends with one line for each. `!` marks a missed target and `?` one with not enough data.
The last number counts all the missed targets, some of which have no column. `where` is the [stage](#where-the-time-went) in which slow requests gained the most time.

```
# tournament: refused calm-p99 ratio first-2s quiet wait where hot-wait room jain missed
retries+sdk 0 2.4 4.59±.89! 3.27! 5.41! 65! socket 93! 97 0.95 12
```

Tournaments have the timing of the preset `quick`, unless `--full` is given. With `--with=--baseline-every=0` the default list takes about 27 minutes. `--parts` and `--part` divide it among machines.

# Where the time goes at full size

**Result.** 600 nodes and 200 routers serve 96 to 99% of 1.5 million requests a second through a tournament, and 90 to 97% through its faults, with no wrong answer. But they are slow, and refuse up to 8 bystanders' requests in 1,000. Requests mostly wait, and most misses are on machines whose hosts withhold their CPU. [The fifth run](#the-fifth-run) has the current table, and [what still stands in the way](#what-still-stands-in-the-way) comes last.

## The questions

One machine serves about 10,000 requests a second in production's shape, and has no network. So these need separate machines:

1. At 1.5 million requests a second, where does a request's time go, how much of the machines' time is computing, sending, disk and waiting, and why are the slowest the slowest?
2. Did the changes to routers' ranks, their start and the loops' sleep remove what [the last run](full-size.md) ran into? Both builds must run on the same machines, since different sets can't be compared.
3. Before those: can machines of eight cores carry four nodes or two routers each? Half as many machines start in half the time. A tenth of the size gives each machine its true rate, so it answers that.

## How it was run

[One script](../experiments/full-size) ran on 253 virtual machines of eight cores: 150 with four nodes each, 100 with two routers and their load generators, and three for control. The load is `bench fleet --preset production --overload 2`: 30,000 tables at 1.4 million requests a second, and a tournament's table at 100,000. Each machine records its kernel's counters every second, and times bare datagrams to random storage machines.

The tenth came first, and took 12 core-hours. Eight cores did: it served its 151,000 a second with no refusal in the calm or the surge, and bystanders' reads took 20 ms, or 74 at p99, where a bare round trip took 7.5 and 45.

Then two builds ran on the same 253 machines, once each, for 378 core-hours. *Before* is `af5ca1a1`, without faults. *After* is `2f683d78`, which adds the routers' snapshot, their lock, the ration of ranks, sorted runs and briefer lines, and none of the nodes' changes.

**These machines were much worse than the tenth's.** Their hosts withheld 1.7 of a storage machine's eight cores on average, 4.2 from the worst tenth, and 5.5 from the worst. A bare round trip took 3.4 ms when idle, and **31 ms under load, or 184 at p99**.

## The first table

| | the limit, and how it is counted | before | after |
|---|---|--:|--:|
| Served a second, in the calm | 1,503,000 were offered | 1,224,000 | **1,429,000** |
| Wrong answers | 0 | 0 in 85 million | 0 in 270 million |
| Bystanders refused: calm, tournament | 0 | 9.4%, 2.2% | **15%, 8.0%** |
| Other ordinary requests refused in the calm, and never sent | 0 | 0.7%, 18% | 2.4%, 1.9% |
| Bystanders' reads in the calm: typical, slowest 1% (ms) | Two bare round trips: 7 idle, and 62 under this load | 693, 3,659 | 290, 2,230 |
| The same in the tournament | | 628, 4,040 | 368, 3,517 |
| CPU for a request: router and nodes (µs) | 335. A skeleton that only sends the packets, wakes the threads and syncs took 251 to 303 for an unbatched read and 412 to 528 for a write, on a better host | 168 and 369 | 152 and 336 |

So CPU is within 1.5 times its limit, and latency is five times the loaded network's. **More bystanders were refused after than before.** The old routers held a fifth of the load back at the clients, and the new ones let it through and refuse sooner. One run of each can't divide the blame between those.

| phase, in seconds (after) | the limit | half had finished | 90% | the last |
|---|---|--:|--:|--:|
| 600 nodes start | | 2.4 | 3.2 | 4.6 |
| 30,000 tables are created | Not worked out. It is off the critical path | 27.7 | 28.0 | 28.1 |
| 200 routers start at once, and load every map | 1.2, as on one machine with no network | 3.9 | 4.1 | 4.8 |
| The same before, by reading from every table | | 58 | 61 | 63 |
| A router is stopped under load, and is ready again | 0.6, as on one machine | 8.1 | 11.8 | 22.4 |

| cores of eight, in the calm (after) | routers' machines | storage machines |
|---|--:|--:|
| Computing: Heatsink, with its system calls | 2.2 | 3.2 |
| Computing: the load generators | 1.5 | |
| Sending: the tunnel, and the machine's own service and kernel workers | 1.5 | 1.8 |
| Idle while a disk works | 0 | 0.4 |
| Idle | 1.7 | 1.35 |
| Withheld by the host | 1.5 | 1.7 |

The rows overlap a little, since time that is withheld from a running program counts for both. Control used 0.9 cores.

| where a served bystander's time went, mean ms | in its router | to the node and back | the node's queues and work | replication | sockets and generator |
|---|--:|--:|--:|--:|--:|
| A tenth of the size, before | 0.7 | 7.9 | 2.6 | 11.2 | 1.7 |
| Full size, before | 602 | 76 | 22 | 62 | 82 |
| Full size, after | 244 | 81 | 27 | 82 | 17 |

**Requests mostly waited**, and more than half of that was in their router.

**Why the last were last.** The slowest routers were on the poorest hosts. The best machine's bystanders took 191 ms, with 0.6 cores withheld. The last five took 515 to 1,184 ms, with 2.4 to 4.1. A router's lock was held for 26% of the time on a good host, and up to 83% on others, where a holder is descheduled. But even the best machine refused 5% of its bystanders' reads, so the tail is the smaller problem.

## Why bystanders were refused

Nearly every refusal was a router's `busy`, from a full window. The 13 nodes that we sampled refused next to nothing, and their own queues were empty.

A window lets a router have as much under way on a node as that answers in 175 ms. Here a request took 190 ms from its router on average, and far longer on the poorer hosts. So those windows shrank toward their two spare places. A node that leads one of the tournament's 32 partitions gets about 28 requests a second from each router, against 12 for others, and the busiest table in a line is the one that is refused. The quiet table lost nothing.

**Shrinking the windows probably relieved nobody.** Hosts withheld about as much at a tenth of the load as at all of it (a median of 1.4 cores against 1.7), and refusals began at a fifth of the load. In [a model](../internal/router/routing/thin_streams_test.go) whose node has room for any load and answers in 250 ms, a quarter of those 28 requests are refused, and at 350 ms nearly two thirds. That is [F11](bugs/f11-a-delay-that-fills-nothing.md). We can't show that it is all: the windows' sizes weren't recorded, and the worst hosts' nodes were really short of CPU. Nodes called themselves slow 310 times, and handed over what they led.

A router can't tell such a delay from a queue except by trying more load, and a stream of 28 requests a second is too thin to show what a try gained. **The node could make that trial**, with 200 times the evidence, and tell all routers what delay to tolerate. It was not built, and [the second run](#the-second-run) lowered its priority.

## The faults

The tournament went on through them, on a cluster that was already refusing.

| after | bystanders refused | other ordinary requests: refused, never sent |
|---|--:|--:|
| The hottest key's leader's machine is frozen | 7.7% | 1.4%, 5.1% |
| All routers restart, a tenth every 2.5 s | 6.3% | 1.6%, 17% |
| A zone's nodes are frozen | 32% | 7.4%, 20% |

Restarted routers refused 0.2% as `unreachable`, where the last full-size run's refused 3.7% for want of maps. Control stayed elected throughout.

## The nodes' changes, on one cell

Sleeping in the kernel once lost a tournament at full size, on hosts like these, and one machine has no host that withholds its cores. So: with naps, huge pages and gathered writes, does a cell on such machines cost less, and are its bystanders no worse off? A tenth of the size answers that.

`2f683d78` and `e15bceb7` ran in turn on the same 28 machines, three times each, for 33 core-hours. These hosts withheld 1.3 to 1.8 cores, and a bare round trip took 9 to 11 ms. Every answer was right.

| | without | with |
|---|---|---|
| A storage machine's nodes, cores | 3.40, 3.42, 3.42 | 3.21, 3.18, 3.16 |
| Two routers, cores | 1.82, 1.87, 1.84 | 1.73, 1.72, 1.72 |
| Bystanders' reads in the calm, p50 (ms) | 45, 36, 44 | 43, 43, 30 |
| p99 | 220, 1,160, 273 | **375, 1,387, 279** |
| In the tournament, p50 | 73, 54, 61 | 54, 52, 36 |
| p99 | 320, 536, 268 | 238, 279, 170 |
| Bystanders refused, of 267,000 | 40, 1,827, 0 | 564, 693, 0 |

So they save 7% here, far less than on one machine, and the machines' switches between threads didn't fall. Most of those belong to the tunnel and the disk. The refusals and the calm's p99 follow the hosts' bad spells more than the build. Nothing collapsed, so naps stay.

## The second run

Two questions need the full size again, since a tenth of it didn't refuse. Where does the time go with all of this release's changes? And is the window really what refuses bystanders? If it is, a build whose windows [aim at 700 ms](../experiments/full-size/wide-window.patch) will refuse far fewer, and serve no less. If the machines are simply full, it will only queue for longer.

`10f32304` and then its wide twin ran on another set of 253 machines, once each, for 335 core-hours. These hosts withheld half as much from the storage machines, so **this table can't be compared with the first**. Two front machines' archives were too large to fetch, so the counts are of 196 generators of the 200.

| | the limit | `10f32304` | with wide windows |
|---|---|--:|--:|
| Served in the calm, of what was offered | all | 99.3% | 99.6% |
| Wrong answers | 0 | 0 in 291 million | 0 in 291 million |
| Bystanders refused: calm, tournament | 0 | 0.53%, 0.34% | 0.96%, 0.33% |
| Then a machine is frozen, routers restart, a zone is frozen | 0 | 0.31%, 0.47%, 3.3% | 0.27%, 0.90%, 5.3% |
| Bystanders' reads in the calm: typical, slowest 1% (ms) | Two bare round trips: 37 under this load, and 7 idle | 92, 1,307 | 90, 1,281 |
| The same in the tournament | | 110, 1,414 | 119, 1,690 |
| CPU for a request: router and nodes (µs) | 335 together | 126 and 296 | 125 and 283 |

| phase, in seconds | half had finished | 90% | the last |
|---|--:|--:|--:|
| 600 nodes start | 1.9 | 2.6 | 3.2 |
| 30,000 tables are created | 22.4 | 22.4 | 22.5 |
| 200 routers start at once, and load every map | 2.5 | 2.7 | 3.7 |
| A router is stopped under load, and is ready again | 5.3 | 8.0 | 13.9 |

| cores of eight, in the calm | routers' machines | storage machines |
|---|--:|--:|
| Computing: Heatsink, with its system calls | 1.9 | 2.9 |
| Computing: the load generators | 1.5 | |
| Sending: the tunnel, and the machine's own service and kernel workers | 1.6 | 2.1 |
| Idle while a disk works | 0 | 0.5 |
| Idle | 2.3 | 1.9 |
| Withheld by the host: the mean, and the worst | 1.2, 5.0 | 0.8, 5.0 |

A served bystander spent on average 63 ms in its router, 51 going to the node and back, 46 on replication, 7 in the node's queues and work, and 11 in sockets and its generator.

**This comparison was void**, as [we found later](starved-routers.md): one slow round trip on any link replaced every window's aim, the wide one's too. What we made of it at the time follows.

**The guess about windows was not confirmed.** Four times the aim refused no fewer, and more once a zone was lost. These machines answered well within the old aim, so the run doesn't refute it for the first set's either. But it shows that F11 is not what remains on hosts like these, and that a wider aim is no free gain.

**Here the problem is the tail.** The median front machine refused no bystander in the calm or the tournament, and its reads took 66 ms. The last five machines of 98 refused two thirds of all the reads that were refused in the calm, and took 154 to 1,115 ms. Their hosts withheld 2.7 to 5.0 cores. A router that is short of CPU reads its answers late, so to it every node looks slow, and its windows close (reasoned from the first run's gauges).

**Hot keys got almost nothing:** 1,400 of their 208,000 requests a second, while a fifth of the budget went unused. A node that is late refuses them whatever the budget, and on these machines every node is always late.

### The lost zone and the restarts, from the same records

With the zone frozen, refusals held steady for the 20 s, at about 3,000 a second, and 4,500 with wide windows. Even routers on good hosts refused 2.3 to 2.8%. One of the table's 32 partitions gets 2,700 bystanders' requests a second, so that is what one or two partitions would lose if they served next to nothing.

Three of the 100 surviving storage machines had 3.5 to 4.9 cores withheld in that period, and four had 3.0 to 4.7 in the other run. They sent a third to a half of the others' packets. With three replicas, a slow node hands over what it leads and the other two make the majority. With two, every write and strong read waits for it, and 6 to 8% of partitions had such a member. **So this is probably the machines**, though the records don't say where those partitions lay.

We had guessed that inquiries about throttled writes filled the tournament's leaders, since routers made 570,000 a second. But no storage machine sent more than 37,000 packets a second in any period, against a usual 27,000, because nodes pace their batches.

A restart's 5 s include waiting for the requests in hand, of which the slowest 1% took over 5 s on these machines. The two parts were not timed apart.

The sampled routers held their lock for 50 to 90% of the time, yet only 16% of one's CPU profile lay under it. So its holder was mostly not running.

## Starved routers and ambient lateness, on one cell

[Two](starved-routers.md) [fixes](ambient-lateness.md) rest on a model of crowded hosts. Do hot keys now get the budget's room on real ones, at no cost to bystanders? And at what share of the rate does a cell on such hosts refuse nobody? A tenth of the size answers both. Only if the first holds is the full size run again.

`aec8214f` and `d2f0ae0d` ran on the same 28 machines, once each, and then the latter at four tenths of the rate, for 25 core-hours. Hosts withheld 0.6 to 0.8 cores. Every answer was right, and nobody but hot keys was refused in the calm or the tournament.

| | before | after | after, at 0.4 of the rate |
|---|--:|--:|--:|
| A bare round trip in the calm: p50, p99 (ms) | 6.6, 29 | 7.0, 36 | 2.7, 25 |
| Bystanders' reads in the calm | 20, 119 | 17, 54 | 5.6, 29 |
| In the tournament | 36, 151 | 20, 76 | 13, 34 |
| Hot keys' requests served a second | 5,142 | 5,215 | 2,081 |
| The most of the budget that was used | 103% | 103% | 104% |
| Cores of a storage machine's nodes, and of two routers | 3.17, 1.56 | 3.00, 1.44 | 2.03, 0.79 |

**Hot keys got their room, but so they did before.** These nodes were 3 ms late, and the full size's 12 to 35, so this shows only that the fix does no harm. No smaller cluster has shown the fault, which leaves the full size to answer that.

The newer build then met the faults. Losing the hottest leader's machine refused nobody, and the longest answer took 2.4 s. While routers restarted, no bystander was refused before the last second, whose requests met the next fault. The generators of one starved machine fell 5 s behind. **The loss of a zone was void, by our mistake:** the lost machine was still frozen, and in another zone, so a fifth of all partitions had no majority, and three quarters of the bystanders were refused. In both earlier runs at full size it had happened to lie in the lost zone. The script now wakes it first.

## The third run

Where does the time go at full size with the router's new path and the cheaper nodes? Do hot keys get their room there, and do starved routers stand aside? There is budget for one run, with at most the loss of a zone.

`cb2f5541` ran once, without faults, on a third set of 253 machines, for 189 core-hours. Their hosts were about as bad as the second set's, but **it is another set, so the last column is no fair comparison**. The generators now passed over a router whose `/readyz` failed.

| | the limit | `cb2f5541` | the second run |
|---|---|--:|--:|
| Served in the calm, and in the tournament, of the ordinary requests offered | all | **97.3%, 92.7%** | 99.3%, 99.1% |
| Wrong answers | 0 | 0 in 91 million | 0 |
| Bystanders refused: calm, tournament | 0 | 0.06%, 0.14% | 0.53%, 0.34% |
| Bystanders' reads in the calm: typical, slowest 1% (ms) | Two bare round trips: 46 under this load, and 6 idle | 100, **3,249** | 92, 1,307 |
| The same in the tournament | | 119, **3,961** | 110, 1,414 |
| Hot keys' requests served a second, and the most of the budget used | about 50,000, as on one cell | 43,459, 99% | 1,431, 79% |
| CPU for a request: router and nodes (µs) | 335 together | 125 and 304 | 126 and 296 |

| phase, in seconds | half had finished | 90% | the last |
|---|--:|--:|--:|
| 600 nodes start | 2.1 | 2.2 | 2.4 |
| 30,000 tables are created | 24.6 | 24.6 | 24.6 |
| 200 routers start at once, and load every map | 2.9 | 3.1 | 4.0 |

| cores of eight, in the calm | routers' machines | storage machines |
|---|--:|--:|
| Computing: Heatsink, with its system calls | 1.8 | 3.0 |
| Computing: the load generators | 1.5 | |
| Sending: the tunnel, and the machine's own service and kernel workers | 1.75 | 2.15 |
| Idle while a disk works | 0 | 0.5 |
| Idle | 2.2 | 1.9 |
| Withheld by the host: the mean, and the worst | 1.1, 4.7 | 0.9, 5.0 |

**Hot keys now get their room.** Nodes were 16 ms late and tolerated 27. They served 65,000 a second at first, and 30,000 at the worst.

**The work on the peak bought nothing here.** Nothing batches at this shape, so CPU is where it was, at 1.3 times its limit.

**Why the last were last.** A fifth of the routers stood aside at any time, which is the most that control allows. They were on 28 machines.

| generators on machines whose routers | were always ready (72) | stood aside (28) |
|---|--:|--:|
| Bystanders refused: calm, tournament | 0.009%, 0.002% | 0.18%, 0.51% |
| Other ordinary requests refused, or never sent | 0.009%, 0.03% | 10%, 27% |
| Bystanders' reads in the calm: p50, p99, longest (ms) | 82, 449, 2,489 | 243, 7,175, 21,473 |
| In the tournament | 102, 536, 2,998 | 238, 7,318, 14,605 |
| Mean ms in the calm: router, to the node and back, replication | 14, 35, 44 | 41, 84, 44 |
| And between the generator and its router | 3 | **448** |

**So this run can't show that standing aside helps, and it may have made things worse.** A generator shares its router's machine. When the router stands aside, the generator is just as starved, and must now send through that machine's tunnel, and not loopback, on thousands of new connections. That is where its time went. A real client is on another machine (reasoned: no run had that, or ignored `/readyz` on these hosts). The other 72 machines' routers took on that load, and still refused next to nothing.

### One cell through the faults

With the script mended, the same build ran a tenth of the size once, for 12 core-hours. These hosts withheld 0.7 to 1.0 cores, and three from the worst. Every answer of 29 million was right.

| | bystanders refused | their reads: p50, p99 (ms) | other ordinary requests refused, or never sent |
|---|--:|--:|--:|
| Calm | 1 of 134,156 | 25, 952 | 0.07% |
| The tournament | 0 | 32, 467 | 0.006% |
| The hottest leader's machine is frozen | 0 | 46, 449 | 0 |
| All routers restart | 0 | 39, 340 | 0.08% |
| A zone is frozen | 0 | 55, 952 | 0.08% |

No bystander waited over 3.4 s. The calm's refusals all came within seven seconds, and were not traced.

## The fourth run

One cell has shown that [standing aside helps, and that these machines' tunnels can't carry clients elsewhere at the whole rate](starved-routers.md#standing-aside-with-clients-on-other-machines). So the generators stay beside their routers, and ignore `/readyz`. Three questions are left that only the full size answers:

1. What do the faults cost at the whole rate, now that windows allow for a starved router?
2. At what rate do these machines meet the other targets?
3. Every router now reports the usage of about 20,000 tables each ten seconds. Does that slow routers, or control?

`996d24ad`, with four changes to hot keys' failovers that landed just after it, ran twice on a fourth set of 253 machines, for 358 core-hours. **We lost 18 of the 200 generators' records**: those machines also kept profiles, and their archives were too large to fetch. They are every twelfth machine, so the shares should stand, and the rates are scaled up.

| | the limit | the whole rate | a third of it |
|---|---|--:|--:|
| Served of the ordinary requests offered: calm, tournament | all | 99.2%, 98.2% | all, and all but 12 |
| Then a machine is frozen, routers restart, a zone is frozen | all | 96.8%, 92.0%, 93.2% | 99.999%, 99.8%, 99.4% |
| Wrong answers | 0 | 0 in 262 million | 0 in 86 million |
| Bystanders refused: calm, tournament | 0 | **0.57%**, 4 of 1,219,000 | 0, 11 of 403,000 |
| In the three faults | 0 | 0.04%, 0.39%, 0.05% | 0, 0.03%, 0.01% |
| Bystanders' reads in the calm: typical, slowest 1% (ms) | Two bare round trips: 40 and 10 under these loads, and 6 idle | 102, 1,138 | 15, 160 |
| The same in the tournament | | 121, 781 | **57, 1,030** |
| Hot keys' requests served a second | about 50,000 and 16,000 | 44,000 | 14,800 |
| CPU for a request: router and nodes (µs) | 335 together | 130 and 297 | 186 and 567 |

| phase, in seconds | half had finished | 90% | the last |
|---|--:|--:|--:|
| 600 nodes start | 2.1 | 2.2 | 2.8 |
| 30,000 tables are created | 22.5 | 22.5 | 22.6 |
| 200 routers start at once, and load every map | 2.5 | 2.6 | 3.5 |
| A router is stopped under load, and is ready again | 8.0 | 10.8 | 27.3 |

| cores of eight, in the calm at the whole rate | routers' machines | storage machines |
|---|--:|--:|
| Computing: Heatsink, with its system calls | 1.95 | 3.0 |
| Computing: the load generators | 1.5 | |
| Sending: the tunnel, and the machine's own service and kernel workers | 1.65 | 2.1 |
| Idle while a disk works | 0 | 0.5 |
| Idle | 2.2 | 1.85 |
| Withheld by the host: the mean, and the worst | 1.05, 5.2 | 0.9, 4.2 |

A served bystander spent on average 35 ms in its router, 60 going to the node and back, 51 on replication, 12 in the node's queues and work, and 11 in sockets and its generator.

**The faults cost less than in the second run**, which refused 0.31%, 0.47% and 3.3% of bystanders in them. That was another set of machines, so only the lost zone's sixtyfold is likely to be real.

**Usage shows no cost.** The elected control process took 0.8 cores, against 0.9 in the first run, and a router 130 µs, against 125 on other machines. Nobody read the ledger back at this size.

**Why the last were last.** The 20 routers' machines of 91 that lost a core or more to their hosts made 83% of the requests that were never sent. The other 71 refused no bystander in the tournament, 9 when a machine was frozen, and 0.12% and 0.01% in the other faults. While routers restarted, about three in ten were out at once, and their machines had 1.25 cores idle on average. Hot keys paid first, as they should: they fell from 44,000 a second to 1,000, and were rising again when the run ended.

**The calm's refusals were not the routers' machines.** They fell evenly on all generators, as `busy`, and nine tenths within four seconds of the calm's start, at the end of an episode that began as the load reached its top. That fits one busy partition whose leader was short of CPU until it handed over (F109). The records don't say where the partitions lay, so it is not proved.

**At a third of the rate, a cost of our own shows.** The tournament took bystanders' median from 15 ms to 57, while other tables' went from 12 to 14. Six storage machines received 12,000 to 39,000 more packets a second, and a bare round trip to them went from 3 to 8 ms to 15 to 25. The median machine's didn't move. All of them together sent 276,000 more a second. Hot keys' served requests explain about 65,000 of those (calculated). The rest fits the 150,000 throttled writes a second that [routers ask their leaders about](checking-every-throttle.md): 200 routers each have too few for one node to batch them. In the second run we had looked for this and cleared it, since those nodes were late already, and so paced their batches.

## What stands in the way

This is how it stood after the fourth run.

CPU is within 1.3 times its limit, and the typical request within 2.5 times the loaded network's. In order:

1. **The machines.** A bare round trip takes seven times as long under load as idle, and carrying the packets takes 1.65 to 2.1 cores beside Heatsink's 1.95 to 3.0. Even at a third of the rate, hosts withheld up to 4.9 cores, and the calm's p99 was 160 ms. No rate that we tried meets every target.
2. **Asking about each throttled write.** It puts a packet for nearly every refused write on the tournament's leaders, and their bystanders wait behind those. Longer gaps between the questions [starve small pools](checking-every-throttle.md#what-it-costs). The cure is for leaders to log denials by lot ahead of time, so that a router needs no question. That is a redesign, and was not begun.
3. **Packets for each request.** Sockets, syncs and waking threads are [60% of the nodes' CPU](a-third-off-the-nodes.md). A third of the requests take 63% of the CPU and 68% of the packets, since fewer share a batch.

## A tournament on one machine

`bench tournament --preset quick --runs 1` ran on an idle machine, on `af5ca1a1` and `0de87c42` in turn, with seeds 71 to 73. No bystander was refused, and no answer was wrong. The old build missed one of the benchmark's own targets once.

| bystanders' p99, ms | before | after |
|---|---|---|
| Reads in the calm | 2.66, 2.64, 2.40 | 2.01, 2.04, **2.57** |
| Reads in the surge | 2.75, 2.58, 2.87 | 2.18, 2.24, 2.28 |
| Writes in the calm | 4.48, 4.21, 3.97 | 3.22, **4.37**, 3.90 |
| Writes in the surge | 4.63, 3.60, 4.55 | 3.44, 3.05, 3.61 |

## One cell with 200 routers

One machine's rig has no real network, and can't hold 200 routers. So: on one cell of 60 nodes behind 200 routers, does a tournament slow bystanders as it did at full size, and what do bans and the ration each take off that? A tenth of the load gives each hot leader its true rate, and each router its true share of it. The full size is run only if this passes.

Bans and the ration left the median at 1.7 times the calm's. So a second question: what do the hot leaders then spend their time on, and how much of that rise comes with no throttle at all, from the hot requests that are served?

The cell had 15 storage machines, and 20 with ten routers each, at a third of the rate. Three sets of machines took about 90 core-hours. Cells give bystanders' reads in the calm and then in the surge. Every answer was right, and no bystander was refused in any surge.

| | set | median, ms | its rise | other tables' | p99, ms |
|---|--:|---|--:|--:|---|
| Before | 1 | 9.3, 15.8 | 1.71 | 1.04 | 32, 55 |
| | 3 | 23.5, 108 | 4.59 | 1.08 | 188, 693 |
| | 3 | 7.9, 16.4 | 2.08 | 1.02 | 68, 177 |
| [Bans](bans.md) | 1 | 6.2, 10.2 | 1.64 | 0.98 | 23, 39 |
| [The ration](rationed-inquiries.md) | 1 | 7.9, 14.9 | 1.89 | 1.04 | 24, 55 |
| Both | 1 | 4.7, 8.1 | 1.71 | 1.12 | 30, 29 |
| | 2 | 11.7, 13.2 | 1.13 | 0.94 | 188, 320 |
| The ration and [thin keys](thin-keys.md) | 3 | 25.9, 32.9 | 1.27 | 0.91 | 114, 121 |
| | 3 | 11.7, 14.0 | 1.20 | 1.00 | 44, 52 |
| All three | 3 | 16.1, 16.1 | 1.00 | 0.76 | 216, 195 |
| | 3 | 15.2, 18.1 | 1.19 | 0.85 | 87, 73 |
| SDKs' IDs and three attempts: before | 1 | 5.3, 6.1 | 1.15 | 1.08 | 13, 18 |
| The same with bans | 1 | 4.7, 6.0 | 1.27 | 1.02 | 12, 20 |
| Both, within the budget, so next to no throttles | 2 | 7.3, 10.0 | 1.37 | 0.94 | 398, 163 |

- **Packets are the clear result.** On the first set, the two machines that gained most took 27,400 more a second before, 8,500 with bans, 12,500 with the ration, and 7,400 with both.
- **Latency follows the hosts more than the build.** The first set showed no gain, and the third a large one. These runs can't rank bans, the ration and thin keys.
- **Served load alone slows bystanders here.** In the last row the table's load triples, and their median rose by a third.
- With both, a hot leader still took a quarter of a core more in the surge. Replies were the largest part of that, and the two leaders refused 4,000 forwarded requests a second, beside the 1,700 that they served.

A third question comes before the full size: do the changes to windows and slow nodes, which have met only models, hold on real machines at the whole rate, and through the faults? One cell with 20 routers answers that. It refused no bystander, in the calm, the tournament or any fault, and 376 of 13 million other ordinary requests, 344 of them while a machine was frozen. The tournament took bystanders' reads from 16 and 43 ms to 21 and 58. That build had the patch for thin keys.

## The fifth run

Only the full size has shown bystanders refused in the calm, and has 32 hot leaders on hosts of every quality. So: on the same 253 machines, what does a tournament cost bystanders in 0.5 and in this release, at a third of the rate and at all of it? And which nodes and causes lie behind the refusals that remain?

`be649a7d` (0.5) and `87377e5e` each ran once at each rate, on a fifth set of 253 machines, for 480 core-hours. All 200 records were fetched each time. **These hosts were the worst since the first set:** they withheld 1.3 to 1.6 cores of a storage machine on average, and six from the worst. One run of each can't separate a build from its hosts' spells. No answer of 635 million was wrong.

| a third of the rate | the limit, or the target | 0.5 | now |
|---|---|--:|--:|
| A bare round trip in the calm: p50, p90 (ms) | 4, 9 when idle | 6.5, 27 | 7.6, 42 |
| Bystanders' reads, median: calm, tournament (ms) | Two bare round trips | 23, 71 | 15, 26 |
| Its rise | 1.2 | 3.1 | **1.7** |
| Their p99: calm, tournament | | 302, 536 | **693**, 580 |
| Its rise | 1.5 | 1.8 | 0.84, only since the calm's was so bad |
| Bystanders refused: calm, tournament | 0 | 0.03%, 2 requests | **0.07%, 0.02%** |
| Other ordinary requests refused or never sent | 0 | 0.15%, 0.12% | 0.02%, 0.13% |
| Hot keys' requests served a second | about 16,000 | 14,600 | 16,400 |
| Nine routers' throttled writes: asked about, banned, given a 503 | | 83,500, 0, 0 | 17,600, 63,600, 0 |
| Mean ms in the tournament: router, to the node and back, replication | | 11, 31, 39 | 10, 23, 19 |

| the whole rate | the limit, or the target | 0.5 | now |
|---|---|--:|--:|
| Served of the ordinary requests offered: calm, tournament | all | 98.9%, 98.2% | 98.7%, **95.6%** |
| Then a machine is frozen, routers restart, a zone is frozen | all | 97.6%, 91.2%, 90.7% | 96.6%, 89.7%, 90.1% |
| Bystanders refused: calm, tournament | 0.01% | 1.47%, 0.018% | **0.19%**, 0.004% |
| In the three faults | 0.05% | 0.003%, 1.28%, 3.0% | **0.08%, 0.84%, 0.51%** |
| Bystanders' reads in the calm: typical, slowest 1% (ms) | Two bare round trips: 48 under this load | 134, 1,501 | 134, **1,981** |
| The same in the tournament | | 131, 1,010 | **173, 1,307** |
| Hot keys' requests served a second | about 50,000 | 41,600 | **23,900** |
| CPU for a request: router and nodes (µs) | 335 together | 143 and 315 | 146 and 324 |

| phase, in seconds (now) | half had finished | 90% | the last |
|---|--:|--:|--:|
| 600 nodes start | 1.8 | 2.0 | 2.9 |
| 30,000 tables are created | 21.5 | 21.5 | 21.6 |
| 200 routers start at once, and load every map | 2.5 | 2.8 | 3.3 |
| A router is stopped under load, and is ready again | 6.1 | 11.3 | 30.6 |

| cores of eight, in the calm at the whole rate (now) | routers' machines | storage machines |
|---|--:|--:|
| Computing: Heatsink, with its system calls | 2.2 | 3.2 |
| Computing: the load generators | 1.5 | |
| Sending: the tunnel, and the machine's own service and kernel workers | 1.6 | 1.8 |
| Idle while a disk works | 0 | 0.2 |
| Idle | 2.0 | 1.9 |
| Withheld by the host: the mean, and the worst | 1.1, 4.5 | 1.3, 5.9 |

A served bystander spent on average 86 ms in its router, 82 going to the node and back, 66 on replication, 20 in the node's queues and work, and 13 in sockets and its generator.

**Refusals became waits.** The calm refused an eighth as many bystanders, and 688 other requests as `busy` where 0.5 refused 89,195. But requests spent longer in routers: 81 ms against 34 in the tournament. More were never sent, and hot keys got about half as much. That fits [routers that wait for a node which has fallen behind](outliers.md), and waiting requests that hold the generators' connections. Hosts also withheld a quarter more in that period, so it isn't proved.

**Why the last were last.** The five generators' machines with the worst p99 lost 1.6 to 4.5 cores to their hosts. The median one refused no bystander.

**Where the refusals were**, by the routers' own lines, which name each second's worst five:

| period | where | cause |
|---|---|---|
| Calm | One node had 2,600 of about 3,300. Its host withheld 2.2 cores | Its line stood, was cut, or outlasted deadlines. The refusals were all of one table, and match the bystanders' 2,477. Control had moved eight leaderships off it during the warm-up, and none of the tournament's. It still had one of the longest lines 30 s later |
| A machine is frozen, and routers restart | A peer of the frozen machine had 3,695 of 5,200, and then 14,600. In a sample, 98% of those were of one key | Writes whose throttle couldn't be checked, and the node's own refusals. That is probably the hottest key, which those routers didn't know as hot. The restarts' other 9,000 were spread over many nodes' lines |
| A zone is frozen | Two nodes had 78,000 of about 153,000. Their hosts withheld under half a core | The node's own refusals, and no leader. Probably their one remaining peer was starved |

## One machine, against 0.5

`bench tournament --preset quick,NAME --openings 2` ran in turn on `be649a7d` and `87377e5e`, on an otherwise idle machine. Its host withheld CPU from the first pair. No bystander was refused. We had allowed too little time for more, so `retries` (one opening) and `bench peak` ran later, on `a21602d3`.

| | 0.5 | now |
|---|---|---|
| `twice`: bystanders' p99 over the calm | 1.55, 1.24, 1.28 | 1.37, **1.27, 1.34** |
| Their reads' p99 in the calm, ms | 7.6, 2.8, 2.6 | 3.1, 2.7, 2.4 |
| In the surge | 8.3, 3.5, 3.2 | 4.3, 3.5, 3.2 |
| `write-storm`: over the calm | 2.46, 1.45, 1.78 | 1.67, 1.38, 1.48 |
| In the calm | 3.3, 2.9, 2.4 | 2.8, 2.6, 2.5 |
| In the surge | 6.9, 4.2, 4.4 | 4.6, 3.7, 3.7 |
| `retries`: over the calm | 1.80, 1.64, 1.72 | 1.61, **1.72**, 1.67 |
| In the calm | 2.7, 2.5, 2.2 | 2.7, 2.3, 2.2 |
| In the surge | 4.7, 3.8, 3.9 | 4.3, **4.0**, 3.8 |
| The peak, thousands a second | 104, 126, 119 | 113, **125**, 127 |
| p99 at 5,000 a second, ms | 3.9, 3.0, 2.8 | 2.9, **3.1**, 2.6 |
| CPU for a refusal at the nodes, and at the router, µs | 7.3, 5.8, 5.7, and 26 to 30 | 1.8, 1.7, 1.3, and 23 to 28 |

So `twice` and `retries` have gained nothing in milliseconds, and `write-storm` about a seventh. The calm and the peak are as they were. A refusal costs nodes a quarter of what it did.

## What still stands in the way

| target | needed | measured | what stands in the way |
|---|--:|--:|---|
| The hottest leader's packets over a build that never asks: SDKs; ten attempts | 1.2; 1.6 | 1.09, in one run; 1.4 to 1.6 | Met, on early builds |
| A first attempt's throttle, ms | 2 | 0.4 to 1.2 | Met, while a ban covers it |
| One machine, p99 over the calm: `twice`; `write-storm`; `retries` | 1.2; 1.25; 1.35 | 1.34; 1.48; 1.67 | Not the questions: [a build that never asks](bans.md#what-it-gained) gets 1.24, 1.37 and 1.51. A quiet table on the same machine slows as much as the bystanders do, so it is the shared cores' load |
| A third of the rate, over the calm: median; p99 | 1.2; 1.5 | 1.7; not measurable | The hot leaders' machines still take up to 15,000 more packets a second, though four questions in five are gone. The hot requests that are served, and those that are [let through only to be refused](thin-keys.md), remain. The p99 belongs to the hosts |
| The whole rate, bystanders refused: calm; the worst fault | 0.01%; 0.05% | 0.19%; 0.84% | In the calm, one node that was short of CPU and kept its load. In the restarts, routers' machines with 1.2 idle cores on average, whose lines outlasted deadlines |

CPU is within 1.4 times its limit, and the typical request within 2.8 times the loaded network's.

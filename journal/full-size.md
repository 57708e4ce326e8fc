# The full size, with cells

**Result.** 600 nodes and 197 routers served 1.38 million requests a second of the 1.5 million offered, gave no wrong answer, and did not collapse. The routers were the limit. One cause of that is mended, and the run has not been repeated.

## The questions

[One cell](one-cell.md) has run at its share of production's load. But routers and control are shared by all cells, and the only run with 600 nodes [collapsed](scale.md#what-gave-way) at a third of the load.
One machine of 32 cores serves about 10,000 requests a second in that shape, and the simulation has no limit on CPU or packets. So these need the whole size, on separate machines:

1. Do 600 nodes and 200 routers serve 1.5 million requests a second from 30,000 tables, with every answer right?
2. Offered more than the machines can carry, do they hold a plateau and recover, or collapse again?
3. What do a tournament, the loss of its hottest leader's machine, a restart of the routers and the loss of a zone cost bystanders, at a rate that the machines can carry?
4. How much CPU does control take, and what is the most that any node sends?

A smaller cluster can't say, since what is in doubt is a router with 600 streams, tables that span cells, and control with all of them. Two cores for each node and four for each router and its load were barely enough for one cell, so it takes 2,024 cores.

## How it was run

We could afford one attempt, of 17 minutes, six of which went on starting the machines. It took 569 core-hours. We were refused 503 machines and given 500, so there were 197 routers. The store was `f29d5ffe`.
[The results](../docs/scale.md#what-was-measured) come from three runs of `heatsink bench fleet`, 12 s apart on one cluster, each with a record of its own, so that running out of time would lose only the last.

| run | flags, besides `--preset production` |
|---|---|
| The full rate | `--overload 2 --warm-up 40s --calm 35s --surge 12s` |
| The overload | `--seed 2 --rate 840000 --budget 96000 --hot-keys 0 --ramp 0s --flood 2200000 --warm-up 8s --calm 4s --surge 45s` |
| The faults | `--seed 3 --rate 840000 --budget 96000 --overload 2 --warm-up 18s --calm 15s --surge 100s`, six `--spares`, and events at 15, 27, 63 and 85 s |

Reading the benchmark for what would break only at this size led to [a patch](../experiments/cells/full-size.patch):

- After a run it locates every measured key, and each `LocateKeys` asks all of the table's leaders. That is 9,000 such surveys, and a cluster that had collapsed would have left no record. The patch hashes the keys itself.
- Creating would have had all 30,000 tables in flight, each polled 20 times a second. The patch allows 2,000.
- One late machine would have left hot keys unfilled, which counts as wrong answers, and one missing record would have stopped the report.
- A router then stopped loading maps after 5 s. So each first read from every table, which took 75 s for 5.9 million maps.

We lost the zone's routers 22 s after its nodes, to tell their effects apart. A real zone takes both at once. Of the 194 million reads that were served, 96% found an item.

## The routers were the limit

We had expected full storage machines, and refusals. Instead almost nothing was refused, and requests queued inside the routers. On the first ramp:

| offered, thousands a second | 500 | 780 | 960 | 1,060 | 1,150 | 1,340 | 1,500 | 10 s later | 34 s later |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| served | 497 | 778 | 949 | 984 | 1,065 | 1,010 | 1,193 | 1,303 | 1,403 |
| bystanders' reads, p50 in ms | 12 | 22 | 32 | 48 | 71 | 616 | 751 | 680 | 641 |

At full load a request spent 531 ms in its router, 26 in the socket before it, 40 in the network and 57 on the nodes. A router had about 670 requests out at the nodes, of some 4,000 that its clients had sent.
It used 1.12 cores, its generator 0.61 and the tunnel 0.47, and 1.03 were idle. Its three event loops never slept, to judge by four profiles.
[An earlier trial](cheaper-nodes.md#the-cell) had shown the same 1.1 cores and 260 ms in the router, and we had put that down to the machine alone. That was probably wrong.

**Every router hears every node's ranks.** While requests wait at routers, a leader tells them which keys have come back quickly, so that those give way. That is work for each router which grows with the whole cluster's rate, and lateness brings more of it.
The simulation missed it, because we had counted packets, and ranks ride on replies. Hearing them took 15% of a router's CPU at full load and 24% in the overload, all under the dispatcher's lock.
The benchmark makes it worse early in a run, when its reads go to the few keys that it has written. That would explain why throughput rose as the run went on, and why the second run served only 600,000 to 730,000 of 900,000 just after its quick ramp. We have no profile of those seconds.

Two thirds of that time went on sweeping a stripe of up to 64 old ranks for each new one. A stripe is now swept once a second. In `BenchmarkHearingRanks`, run alternately on a busy machine, a rank took 1,111, 995 and 1,127 ns before, and 231, 230 and 201 after.
**What that gains a cluster has not been measured.** By the profiles it is 9 to 17% of a saturated router's CPU, and a third or more of its work under the lock.

**We don't know why a core stayed idle.** Our guess is that the loops queued for that lock. One spins for about 20 µs and then parks, a batch of ranks could hold the lock for far longer, and waking a thread is slow on these machines. A profile of CPU can't show that, and we took none of locks.
The next things to try are a profile of locks, hearing ranks outside the lock, and sending them only to routers whose requests wait.

We read the profiles again for other work under that lock. Each column sums four routers' profiles, 20 s in all.

| CPU under the dispatcher's lock, in seconds | full load | overload | grows with |
|---|--:|--:|---|
| Sweeping old ranks, since mended | 2.04 | 3.73 | the cluster's rate |
| The rest of hearing ranks | 1.25 | 1.56 | the cluster's rate |
| Looking at each busy node, on every beat | 0.85 | 0.61 | the nodes |
| Sending requests, packing them, and taking replies | 1.88 | 1.63 | the router's own rate |
| All of these, as a share of the time | 30% | 38% | |

Getting the lock took another 1.0 s in each. So work alone didn't fill the lock, and if it was the limit, that was through long single holds, or holders and waiters that were off their cores.
We found no second sweep, and changed nothing. What remains of a rank is a stripe's lock and a map's entry. The beat decides when a node is pinged or suspected, so looking at fewer nodes would change behaviour.
Ranks have locks of their own and could be heard before the dispatcher's is taken. But two streams' hints could then be stored out of order, and a closed stream's would count. That saves no CPU, so it needs a cluster to show a gain.

The nodes had little room either: 0.66 of a storage machine's four cores were idle, and nodes were 10 ms late on average. Eleven of the 300 had over a core withheld.

## Restarted routers waited for maps

Twenty routers every 3 s want 200,000 maps a second. Control had given 85,000 at the start, in 56 MB a second and on 2.9 of its eight cores. During the restarts it sent as many bytes, but only 44,000 maps, since each router begins with the largest tables.
We can't say whether its lock or its machine's network was the limit.

No router finished loading: all reported ready after 5.3 to 6.5 s, which was the time limit. The first three tenths refused 25,000 requests as `unreachable` in all, and each later tenth 80,000 to 180,000. When the elected control process was frozen, 80,000 a second were still being refused.
Another was elected after 3 s, and those refusals ended 9 s after the fault. They came to 1.5 million.

Our generators sent to a router as soon as it listened, and we didn't wait for one tenth to be ready before the next. Following `/readyz` would have halved the pace, which by these figures is still too fast. This is F60.

**A router now stays unready while maps keep coming.** It gives up after 5 s without one, so a control that is down delays it no more than before, or after 30 s in all. A rolling restart that waits for `/readyz` therefore goes at control's pace: at the rates above, 20 routers need 7 to 14 s.
`TestARouterStaysUnreadyWhileMapsKeepComing` shows this against a slow fake of control. It has not run on a cluster.

The 30 s are a compromise. With no limit, a cluster that starts all 200 routers at once would have none ready for 70 to 140 s. Now it has none for 30 s, where it was 5, and they then still lack over half of their maps. That part of F60 stays open.
[One snapshot for all routers](cells.md#a-routers-start) would save the encoding, which was 30% of control's CPU. It was not built.

## Control advised a rebuild for nothing

Control warned several times that no node confirmed a report, and suggested `rebuild-map`, though nothing was lost. It did so the first time that [a call back](false-reports.md) failed to confirm a report. But a true report fails too if the question is lost, or if the replica has left the node since, which then has nothing to say.

The part of the log that we kept has seven warnings. Five name a node from which a replica of that table had been told to move, 2 to 27 s before. One more was for the tournament's table, whose replicas were moving too, and the last came 3 s after control's election, with a zone frozen. None is repeated there, as it would be every 5 s for a map that stayed wrong.
So moves are the likely cause, but the log has neither the partition nor the answer, and doesn't prove it. Both causes gave the advice in `TestNoRebuildIsAdvisedForAMapThatMendsItself`.

Control now gives it only if the partition's record has stood still for 30 s since a report on it first went unconfirmed, and the reporter is within reach. Until then it logs a line at `INFO`, which still leaves a trace of a forged report. What control believes, and whom it asks, are unchanged.

## What was the machines'

In the calm at 900,000, all ten refused bystanders came through two routers, whose hosts withheld 1.1 and 0.4 of a core. After the machine's loss, all 271 came through two that lacked 2.5 and 2.0.
Once a zone's routers were gone, the others had 6,900 requests a second each besides the retries, a third of them over the tunnel. That is more than they had managed without a fault.

Reading control's metrics each second took 0.47 of its 1.4 cores, since each reading counts all partitions.

## The cell's 5% after a zone's loss

[One cell](cheaper-nodes.md#the-cell) had refused 5% of bystanders once a zone was lost, where an earlier build on other machines refused 0.3%. We went back to that trial's records, machine by machine. All routers used the same nodes, so a fault of the nodes would have hit them alike.

| the requests' router was on a machine with | machines | requests refused, of keys that aren't hot |
|---|--:|---|
| 0.95 of a core idle, or more | 9 | 0.06 to 0.49% |
| 0.55 to 0.95 | 15 | 0.4 to 3.0% |
| less | 9 | 1.6 to 5.7% |
| any, and the requests came over the network from the lost zone | 17 | 5 to 13% |

So it was the routers' machines. That trial had four routers on each of 50 slower machines, and the earlier one three on each of 67. Where there was room, it refused what the earlier one had. At 60% of the load, only the fullest of the 33 surviving machines refused any of its own generator's requests.
The full size agrees: 0.1% without a zone's nodes, and 1.6% without its routers too. The two builds never ran on the same machines, so a small regression could still hide in this.

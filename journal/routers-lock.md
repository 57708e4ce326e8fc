# A router's queues, its lock and its ranks

## The problem

In [the full-size run](full-size.md#the-routers-were-the-limit) a router fell behind with a core idle. `heatsink-lab scale router` shows the same on one machine, with [a build whose threads wake late](../experiments/poor-host) and nodes that offer 500,000 ranks a second.
A batch of ranks was heard under the dispatcher's lock, and outlasted the 20 µs for which the other loops spun. They parked, woke milliseconds later, and finished answers piled up meanwhile.

At the peak of a small cluster, the same spinning and the fair queue's B-tree each took about a twentieth of the CPU.

## Sorted runs

A flow's entries arrive in order, and most queues have one or two flows. So an entry goes at the end of the first of four runs that it can extend, and only otherwise into the tree. The first two flows need no map. The order in which entries leave is unchanged, which a test checks against one sorted list.

A list for each flow under a heap would be the textbook design. But `Charge` can move a flow's clock back, and its entries are then out of order, so that design would have changed who is served.

## Events are left to the lock's holder

A loop that finds the router taken [leaves its event](../internal/router/dispatch/lock.go) in a list, and goes on with other sockets. That covers requests, batches of replies and the clock. A stream's sender needs its batch back, so its task sleeps, and its loop does other work. Only rare callers, such as a reading of the metrics, still block.

The holder runs what was left for at most 200 µs. The next caller, or else a new goroutine, does the rest. A prototype left only requests, had no such bound, and still spun and parked for the others.

## A ration of ranks

Ranks are heard before the lock is taken, since the shedder has locks of its own. That frees the lock, but every router would still pay for the whole cluster's ranks. It has room to remember only 11,000 a second, so at 500,000 nearly all were decoded and thrown away.

So a router that hears over 22,000 a second [rations them](../internal/fairness/heat/ration.go). Its batches say how many ranks each request or notice earns, and it adjusts that figure four times a second. A node that has too little credit sends the same part of each table's ranks, busiest keys first. Below that rate nothing is sent, and nothing changes. Nodes of 0.4 ignore the field, so the bound holds once they are upgraded.

| other ways, only reasoned | why not |
|---|---|
| An equal part for each node | With 600 nodes that is 36 a second, where a tournament's leader has up to 1,000 to tell. Credit by requests gives the most to the node that the router needs most. |
| A fixed number for each request | A router sends a node 12 requests a second, so a lone tournament needs 80 for each. At 15,000 requests a second that would allow 1.2 million. |
| A rank only in answer to a notice | It wastes nothing, and may be the right design. But every busy key's request would wait a round trip among the ordinary ones, which changes each figure of [the lines](bugs/f1-crowd-fills-the-links.md). |

**What is not bounded.** Hints of hot keys aren't rationed, since a router sheds by them. Each hot key in the cluster costs each router one a second, now outside the lock. And no run shows what a cluster's bystanders lose when ranks are left out: the simulation's clusters are too small to reach the ration.

## Results

Three rounds, with the builds in turn, on a virtual machine of 32 cores (AMD EPYC). **Its host was busy**, and the benchmarks below ran side by side on separate cores, so only large differences count. No answer was wrong.

`heatsink bench peak --runs 1 --duration 5s --cores 9 --generator-cores 7`. Each column adds one change.

| | before | sorted runs | no spinning |
|---|---|---|---|
| Peak, thousands a second | 38, 55, 54 | 46, 61, 78 | 56, 83, 73 |
| The router's CPU there, µs | 64, 53, 55 | 58, 49, 42 | 51, 40, 45 |
| CPU at 5,000 a second, µs | 673, 673, 691 | 694, 646, 652 | 689, 643, 641 |
| p99 there, ms | 5.2, 7.5, 5.6 | **19.1**, 4.0, 5.6 | **13.8**, 3.8, 3.8 |
| A refusal: router, µs | 52, 54, 51 | 41, 38, 38 | 41, 30, 34 |
| A refusal: nodes, µs | 27, 28, 28 | 13, 12, 12 | 13, 10, 12 |

Sorted runs clearly help refusals. The peak's figures drift with the host, since the nodes' CPU fell as much as the router's, and the builds always ran in this order. So the lock's gain at the peak is not shown.

A poor host, as in [its recipe](../experiments/poor-host): 600 nodes, 500,000 ranks and 15,000 requests a second, on four cores.

| | before | no spinning | and ranks outside the lock | and the ration |
|---|---|---|---|---|
| Served, thousands a second | 4.5, 5.0, 5.5 | 11.1, 11.4, 12.5 | 11.9, 15.1, 13.1 | 10.5, 13.5, 14.0 |
| Median time in the router, ms | 806, 748, 634 | 262, 244, 229 | 245, 16, 191 | 281, 186, 173 |
| Cores used | 1.3 to 1.5 | 2.6 to 2.7 | 2.4 to 2.7 | 2.4 to 2.6 |
| Lock held, of the time | | 55 to 58% | 18 to 26% | 30 to 34% |
| Ranks heard a second | | 500,000 | 500,000 | 22,000 to 23,300 |

**That misses the aim**, which was all 15,000 in under 10 ms. The cores no longer idle: three loops that each lose a tenth of their time can use 2.7, and did. A request cost 160 to 230 µs on that host, where an earlier trial on another had 133.
The ration bounds the ranks, but no saving shows, and the lock was held longer with it. That was not traced.

## What a refusal still costs

By a profile of a flood on one key, 44% of the router's part is system calls on its clients' sockets, 8% the signature, and nothing else over 5%. The nodes' part is nearly fixed: [inquiries](checking-every-throttle.md) leave a thousand times a second, and the nodes spent about a core on their log entries, syncs and wake-ups. Longer gaps would divide that, but hold clients' connections for longer, which has starved bystanders before. So the aim of 25 µs for both is not met.

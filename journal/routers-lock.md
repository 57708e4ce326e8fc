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

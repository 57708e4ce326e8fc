# The exact rules for overload

[Overload](../docs/fairness.md#overload) says what an operator sees. This entry keeps every threshold as it was in 0.3, with the whole of the measurements. [Lateness](lateness.md) has the reasons.

## One account

Every router keeps an account of its nodes, and every node one of its peers ([`liveness`](../internal/rpc/liveness/liveness.go)). Batches and pings carry a stamp that is echoed, so each link knows its usual round trip, and how much longer one now takes.

A process's **lateness** is the excess that three quarters of its links have in common. So a dead node, a slow machine or a lost zone makes nobody else late, and is given up on time.
In calm it is zero, and nothing on this page has any effect. As it grows, these follow in turn:

| lateness | what happens |
|---|---|
| any | Every wait for an answer is longer by eight times its recent peak, up to 5 s. Nobody is given up for being as late as everybody else. While a quarter of the links are silent, one late round trip on the others is enough for that. |
| up to 10 ms beyond the [ambient](ambient-lateness.md) | The node's [level](admission-rules.md#other-limits) falls, and keys that come over 25 times a second are refused as `hot-key`, whatever their budgets allow. Routers then shed them. Followers that are catching up are slowed. |
| from 10 ms | Both ends of a link leave a gap between batches, the **pace**: the lateness less 10 ms, up to 125 ms. A stream carries as much as before, in fewer packets. Snapshots slow down, and a node takes part in one move at a time. |
| from 30 ms | Control gives the node's busiest leaders to nodes that have since reported that they are on time, or are less late and lead under half as much. A node that is far later than its peers, though it works no harder, is [slow](#a-slow-node). |
| from 150 ms | A router has leaders moved off a link that alone is that late. |

A link is **strained** for 5 s after it was paced, or after one round trip or ping on it was 50 ms late. Bursts can overflow a link that is empty between them, and so shows no lateness.
It **overflows** if a round trip on it, or on an eighth of the process's links, has also taken 200 ms longer in that time, as one does that loses a packet. The router's [own lag](starved-routers.md) is left out.
A router tells the node when that happens, and once an eighth of them have, the node tells the others, so that all back off together.

The pace rises at once and eases over seconds, since easing it quickly would fill the network again before that could be seen.
All the timers are in [one file](../internal/rpc/liveness/timers.go), which doesn't compile if they break their relations.

## A slow node

A node that is far later than its peers is treated as failed until it proves otherwise. `heatsink status` shows it as `slow`.

1. **It hands over all that it leads** ([`slowness.go`](../internal/node/peers/slowness.go)). It must be at least 30 ms late, and four times as late as over two thirds of its peers, or twice if it sends under half of its share.
   That takes about 3 s at 30 ms, and 1 s at 150 ms. Below 150 ms, a node that sends more than its share is only overworked, and control relieves it. A node whose shards keep work waiting for 150 ms is slow too.
2. **It probes itself** ([`probe.go`](../internal/node/peers/probe.go)). For 2.5 s it adds *ballast*, padded pings and spinning threads, until it sends as much and uses as much CPU as a typical peer.
   The probe fails as soon as the node is far later again, or if it gets under 90% of that work done. The rest between probes doubles, up to 30 s. No client's request is used.
3. **If it can't even keep up as a follower**, leaders stop sending it the entries that it has missed, until a majority needs it. Its partitions then count as unhealthy.
4. **After `--grace`, its replicas are moved** ([`slow.go`](../internal/control/placement/slow.go)), at the pace of balancing, and only between nodes that keep up, and if the zones stay apart.
   Nothing is moved while more than one node in five is slow, unless that is just one.

Once it passes a probe, it gets leaders and replicas back. If all nodes are overloaded, none is far later than the rest, and none could take replicas.
If its peers can't keep up without it, a node need only be no longer far later than they are.

A probe tests the load of the moment, so a weak node can pass in a quiet hour and be found slow again in the next surge. It doesn't test the disk, or how much the node can receive.
During an upgrade, peers that run an earlier release don't say how much work they do. A slow node that has only such peers passes too easily, and is given leaders again.

## The window

What pacing can't carry is refused at the router ([`window.go`](../internal/router/routing/window.go)). A router may have as many requests under way on a node as that node answers in 175 ms,
apart from the path, the pace and twice the router's own lag. It needn't know whether packets, bytes or processors are short. While answers take under 25 ms there is no window.
A delay that holds steady, or that only one link has, counts as path. Requests that are still unanswered count too, if the link is paced, its last round trip was late, or the node has said nothing for 25 ms.
While the link overflows, the 175 ms are 100. While requests wait, the window at most quadruples in a round trip: it doubles on a strained link, and grows by half on one that overflows.

A path that jitters looks like a queue, and only more load tells them apart. So if a window holds requests back, and the node answers under three quarters of what it did in calm, the router makes a **trial** ([`trial.go`](../internal/router/routing/trial.go)).
It lets answers take 60% longer, up to a second. It keeps to that for as long as more are carried and the delay doesn't follow. Each trial that fails puts the next one off for longer, up to 24 s.

- For the first 2 s of a surge on a paced link, or 6 s if it loses packets, routers share a node by their backlogs. A window with no ordinary request waiting takes 65% of its size, and one with twice as many waiting as under way takes all of it.
- A hot key's request is refused at once unless 60% of the window is free.
- A write in doubt, which can no longer be refused, passes the window.
- A write that has waited until only 1.5 s are left is refused if the link is congested. Lost packets could make it end unknown.
- Others wait, which rides out a burst. The router tells the leader which keys wait, and the leader then *ranks* the busy ones for all routers, however few requests each makes. A rank takes five bytes ([`ranks.go`](../internal/fairness/heat/ranks.go)), and a leader sends up to about 1,000 a second for a table. A router [rations them](routers-lock.md#a-ration-of-ranks) beyond about 22,000 a second in all.
- They wait in three lines, which are served in order: ordinary keys, suspects (from a second quick visit, or a third within some seconds), and mildly hot keys (from about the fifth; in an [outage's wake](admission-rules.md#outages), only once they are hot). The second that has any gets a sixteenth whatever happens. A suspect's requests fall back each time that its key comes again, and join the ordinary line once it has been quiet for 1.5 s. A mildly hot key's request waits for at most 400 ms.
  In the first, tables take turns in a [fair queue](admission-rules.md#the-other-queues). In the others keys do, and those that have lately asked for the most units come last.
- What was caught in an outage of over 2 s gets a sixteenth of a turn in the ordinary line, and is the first to be cut. It counts as having stood already only if the line is longer than 1,024.
- Ranked keys may fill five sixths of the window, or 40% just after the link has stalled, as it does when it drops packets. Their requests under way don't count against an ordinary key's.
- If a line has stood for 2 s, and the node is slow, its link congested or the line longer than 1,024, it is cut short, and the end of it is refused. A quiet table keeps its turn, for its ranked keys too,
  and a line may grow ten times as long while busier keys wait behind it, or for 6 s while hot keys are refused. The suspects' line is given 6 s in any case, up to 1,024 calls. The cause is `hot-key` for a mildly hot key, unless the ordinary line is being cut too, and otherwise `busy`.
- While the ordinary line stands, a table that has half a window there, and at least four calls, is refused as it comes. If the tables with four calls or fewer in 2 s ask for a quarter more than is served, the line keeps only half a window, and other tables get no place in it ([why](thin-streams.md)).
- A request that has been overtaken by 175 ms, by a write or a strong read, is waiting for something of its own, such as its table's tokens. It no longer counts.
  So that they can be overtaken, one table's overdue requests always leave other tables two places.
- Requests that wait for their own partition, as for its majority, don't keep the window shut while the network is on time.

## What is sent because something is late

| what | when | what bounds it |
|---|---|---|
| A router's ping | A node that owes answers has said nothing for 70 ms, or for 10 ms if a hot key or a queue waits for it | One at a time on a stream |
| A request, again | Its connection broke, or another leader is known. Never for silence alone | The window, which starts small after a silence of a second. A write in doubt has just left one |
| A probe: who leads? | A leader has not answered that ping for 130 ms | 64 in a round to each node, and as few as 8 on a strained link. A round begins when the last has ended, and four paces after it began |
| A request that a follower take over | A leader has not answered that ping for 830 ms, or 2.8 s if its link is paced, or is strained and the follower's has been late since | None while the router hears nobody, or for 1.5 s afterwards. One in 2 s for a partition |
| A table's map, from control | Its routes lead nowhere | Once a second for a table, and eight at a time for a router |
| A new connection | The old one has been silent for 2 s | One for each link. None while the process hears nobody, or for 1.5 s afterwards. On a late network a router begins them up to 2.5 s apart; one that is refused at once is no sign of lateness |
| A peer's ping | Always, whether late or not | Ten a second, and fewer when paced |
| A campaign | A leader's node has not answered for 350 ms to 1 s, and the extension above. While a link is strained, that counts from its last message of any kind, for up to 3 s more, unless it says that it has heard nothing for 1 s | If a node's peers and routers all fall silent together, it waits 5 s more |
| A read's heartbeat to the second follower | The first has taken twice its usual time, 4 ms and the lateness | One at a time for a partition, and none to a node that is late too. Later reads of all the shard's partitions avoid the late node |
| A leader's prod to a follower | An append has gone unanswered | A repeated one carries no entries, and waits for four late round trips |
| Old entries, or a snapshot | A follower has fallen behind | One partition at a time, and 8 KiB for each span of lateness, unless the majority depends on that follower or it would lose ground. A delay that every round trip of the last 5 to 10 s had doesn't count. A snapshot gets 128 KiB for each pace |
| A node's full report to control | One was lost | Only after a small one has got through |
| An ask for tokens, or a pool's call for them | Leases lapse on a late network, so leaders mint less | 16 on their way to a node, for all tables together. An unanswered one is repeated after 50 to 200 ms, and the lateness |
| A move of a leader or replica | Control finds a node overloaded, or dead | A leader goes only to a node that is far less late, or less late and far less loaded. When most nodes were silent together, their grace starts again |

A table's pool of tokens is kept by one of its leaders. If that one can't be reached, another stands in. The leaders that are left serve what their own slices pay for. A request that finds no tokens because leases or the pool were out of reach
is refused as `busy`. `table-budget` is said only while the table's level is known to be low.

## What was measured

By [`heatsink bench overload`](benchmark-methods.md#overload) at `9e488d2`, three runs each, with 12 nodes and 16 routers on a virtual machine of 8 cores and data in memory. Misses are in bold. All 63 million answers were right.
Version 0.2 recovered from no trigger on which it was tried.

**Recovery**, at 70% of capacity. These are the seconds until 99% is served within a second and stays so, in the worst run, after triggers of 1, 5 and 30 s. The target is 5, and 62 of the 90 cases meet it. A **×** is not for good within 15 s, and † has two runs.

| limit, and capacity a second | clients try | squeeze | delay | blackout | triple load | one slow machine |
|---|---|---|---|---|---|---|
| packets: 4,100 to 6,100, by the machine (0.2: 740) | once | 2, 5, 2 | **×**, 1, 2 | 2, 2, **×** | 2, 1, 1 | 3, **×**, **×** |
| | ten times | **6**, **6**, **×** | **7**, 4, **×** | 4, **×**, **×** | 2, **10**, **6** | 4, **×**, 2 |
| bytes: 2,780 (0.2: 2,000) | once | 2, 3, 1 | 2, 1, 1 | 2, 4, 2 | 2, 1, 1 | 2, 0, **8** |
| | ten times | 4, 3, 2 | **8**, 1, 3 | 4, **×**, **10** | 3, 3, **6** | 2, 0, **×** |
| CPU: 1,000 to 1,950, by the machine | once | 1, 2, 1 | 2†, 1, **7** | 5, 3, 3 | 0, **×**, 0 | 0†, 4, 0 |
| | ten times | 1, **×**, 4 | 5, **6**, 3 | **6**, **6**, **10** | 1, 0, **7** | 0, 0, 0 |

Without retries, each miss is one run in three. In five of those seven, 99% was served from 2 s on, but not all of it within a second. With retries, the routers' two cores were often full.
Seven runs with retries had refusals for `table-budget`. When we logged those, each such table [had been served all of its budget](plateau.md#the-whole-benchmark-again) for four seconds or more.

**A plateau** of a minute, in the worst run. The target is 90% of capacity, with no election. More than capacity is served, since that counts only rates at which nearly nothing is late.

| offered | packets | bytes | CPU |
|---|---|---|---|
| twice capacity | 145% | 144%; **1 write unknown** | 160%; **1 unknown, 1 handover** |
| three times | 155% | 160%; **1 unknown** | 186%; **1 unknown** |
| ten times, on three nodes, at `5674ca8` | 145% | 148%; **100 unknown, 2 elections, 12 handovers** | 159%; **2 answers missing or late**, and the generators fell behind |

With CPU as the limit, three of the six runs had **not recovered** for good 15 s after the plateau.

**Hot keys as the excess.** Other keys were refused **4 times** with packets as the limit, **32 times** with bytes, and **once** with CPU, in the three runs together. Bystanders' p99 rose to **380–1,620 ms**.

**Failover in calm**, at `bb0afcb`, in turn with 0.2: 65–108 ms after a crash (0.2: 65–107), and **444–558 after a pause** (365–463). Hot keys' requests then waited up to **290–400 ms** (40–55).
At `2e47fca`, a cut took 338–411 ms (355–380), and a hot key that is alone in its partition was back in 337–378 ms (5,400–5,600).

**On 16 machines**, at `0378abd`, with 72 nodes, 108 routers and real disks, at 42,000 requests a second, one run each. 0.2 collapsed there at 31,000, with no trigger. After 600 ms of delay for 5 s, all was served in time again within 3 s.
Offered 180,000 a second for a minute, it served 94,000, with **125 writes unknown, 2 elections and 7 handovers**. Then 99% was served again after 1 s, and in time after **7 s**. These plots are of like runs of an earlier build:

![After 5 s of delay, all is served again within 3 s](overload-delay.svg)
![Offered 180,000 a second for a minute, the cluster serves about 108,000](overload-plateau.svg)

[The journal](lateness.md#results) has all the runs.

## Where it stops

Some of these are bugs. The [known issues](../docs/known-issues.md#bystanders-budgets-and-overload) list those, with their tests.

- **Clients that retry tenfold lengthen the recovery**, above all if routers have no CPU to spare for refusing them.
- **While leaders move back to a machine that was slow, a percent or two can be late.** On three nodes near their limit it can be two fifths, for 10 s. The misses measured above are from before [the fix of one cause](bugs/f12-slow-recovery.md), and those with CPU as the limit are unexplained.
- **A cluster near its limit is slow.** The pace settles where the links or cores are just full, so a request may take 100 ms at 70% of capacity.
- **A long overload leaves compactions undone**. On 16 machines their debt grew from 3 to 13 GB in a minute. Writes are refused for their sake only when Pebble is halfway to stalling them: the node then [counts as full](../docs/runbooks/disks.md).
- **Strangers can delay new connections.** They get a quarter of a router's cores, and an honest client that shares their address waits among them until its first request has been checked.
- **A surge slows everyone until its keys are found to be hot.** That takes a few requests of each. With 600 keys at 2 a second on links that carry half of that, bystanders wait over a second at first. A few players who come back quickly in those seconds can be refused with the surge.
- **Hot keys that don't flood keep the links full.** Bystanders are served, but in 200 to 300 ms in the simulation.
- **On a network that is 0 to 100 ms late, with nothing full, keys at 3 a second with no baseline lose about 6% of their requests, and about 60% in their first 9 s.** A window can't tell that from full links.
- **Beside a surge that overloads the nodes, a key that is asked for once a second can be taken for hot**, and refused for some seconds ([why](plateau.md#hot-keys)).
- **A long delay is at first taken for a queue.** With 100 to 200 ms added to all that nodes send, requests are refused though nothing is full, for the 6 s or so that a trial takes to begin and the window to grow. A router that has never known the node in calm makes a trial only if no packet seems to have been lost, and no busy key has waited. At a round trip of over a second nearly nothing is served, since leases and tokens expire on their way.
- A kernel before Linux 6.15 can't be told to retransmit every second, and takes longer to come back from a long blackout.

# The idle cores at the peak

**Result.** Nothing was kept. The peak is still about 1.8 times etcd's, against a target of 2.2, and a request at 5,000 a second and a refusal cost what they did.

## The problem

At the peak the cluster uses 7 to 7.5 of its nine cores. Were all nine at work at the same cost, it would reach the target.

Figures are from an idle AMD EPYC virtual machine, with two clusters side by side, each `heatsink bench peak --runs 1 --duration 4s --cores 9 --generator-cores 7` on `7c705abd` with switches.
**Its host withheld much CPU from many runs**, in which the peak fell by up to half. We give the others, so some rows have only one or two. A gain of under 5% would not show.

## Where the callers wait

The 2,048 callers of one run at 100,000 a second, by `Server-Timing`:

| ms | socket | router | to the node and back | its queue | evaluating | its disk | followers |
|---|--:|--:|--:|--:|--:|--:|--:|
| A read | 1.2 | 1.6 | 3.7 | 1.3 | 1.1 | | **11.0** |
| A write | 1.2 | 1.4 | 3.8 | 1.3 | 1.7 | 3.5 | **8.5** |

Over half are waiting for a follower. A congested node leaves [a gap](congestion.md) between its batches, which was 3 to 4.6 ms, and a round trip meets it twice. The rest is the wait for a turn at each end.
Each node's one thread for the table was in a turn for 66 to 76% of the time, and played 750 turns a second.

**So the cores wait for the gaps.** With none, the cluster used half a core more, but nodes spent most of that on smaller batches, and their inboxes began to refuse hot keys. We take that to mean that those three threads are the next limit.

## The roofline

| bound | requests a second |
|---|--:|
| Today, at 62 to 64 µs and 7.5 cores, alone on the machine | 117,000 to 123,000 |
| Nine cores at that cost (calculated) | 143,000 |
| Three shards' threads that never wait (calculated from the run above) | about 170,000 |

The target needs 1.2 times today's rate. That is every core busy with no batch the smaller for it, or a sixth off the cost.

The profile on this machine is as flat as [the other's](the-routers-path.md#the-profile-is-flat). Clients' sockets are 38% of the router, and nothing else is over 3%. In the nodes, flushes are 6%, Go's scheduler 4%, and nothing else over 3%. Allocation, on the other machine, is 14% of the nodes, in over fifty places, none with 1%.

## What was tried

| alone | thousands a second | beside it | nodes' µs, and beside it | |
|---|---|---|---|---|
| No gaps | 106, 96, 90 | 103, 90, 107 | 34, 36, 43; 31, 36, 31 | Refused 317 to 572, against 0 to 32. |
| Gaps of at most 1 ms | 101 | 100 | 34; 32 | Refused 314, against 3. |
| Eight loops in the router, not six | 101 | 103 | 33; 31 | |
| Four tables, and so four threads on each node | 63, 75 | 90, 107 | 56, 52; 36, 31 | With four times the partitions, batches are smaller. |
| Profile-guided optimisation | 86, 70 | 88, 78 | 39, 44; 39, 45 | It had the next row's change too, as did the build beside it. |
| [Three deputies](../experiments/router-path), which also run the tasks that step aside | 88, 78 | 88, 79 | 39, 45; 38, 43 | |

| at 5,000 a second | router and nodes, µs | beside it | p99, ms | beside it |
|---|---|---|---|---|
| Three deputies | 503, 513 | 516, 510 | 4.0, 3.7 | 3.9, 3.8 |
| Profile-guided optimisation | 513, 530, 507 | 528, 503, 513 | 4.0, 9.8, 4.1 | 4.4, 4.0, 3.7 |
| Another loop at eight pieces of work, not four | 470, 490, 478 | 528, 503, 513 | **23, 12, 4.7** | 4.4, 4.0, 3.7 |

The last two rows had the deputies too. The last saves 3 to 11%, but its p99 was worse in all three pairs, so we left it. The host may be to blame for two of those, since a fourth run of the row before had 18 ms.

## The goroutines that end

A fifth of a node's switches between threads [followed goroutines that end](a-third-off-the-nodes.md#what-stands-in-the-way). They are third loops, and shards whose turns have grown long and step aside each time.
The patch for deputies keeps those goroutines and lets them nap. Their switches disappeared from a node's profile, but no CPU was saved. One likely reason is that each thread that naps must [yield every 5 ms](naps.md), and each yield wakes another.

Not tried: a rarer yield for threads that make no ordinary system calls, which might save 1% at 5,000 a second.

## The other two targets

At 5,000 a second, the sockets are 15% of the nodes and 40% of the router, syncs 13% of the nodes, and sleeping and waking 14%. The target needs a fifth off the whole.
Saving wake-ups has each time cost latency, here and [before](cheaper-nodes.md).

Of a refusal's 34 µs, on the other machine, 8 are the client's socket, 15 the rest of the router, and 11 the nodes' logged inquiries, in which syncs, sockets and wake-ups are nearly half. Only a longer gap between inquiries would show, and [that starves pools](checking-every-throttle.md#what-it-costs).

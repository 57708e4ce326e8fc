# Cheaper requests on nodes

**Decision.** A busy loop and the syncer wait in the kernel, without telling Go's scheduler. Requests get as much of a turn as peers' messages took, and a node says that it is behind at any substantial rate.
A node keeps 24 peers, and sends every message at once. **A cell with two cores for each node is still not clean at its full rate.**

## The problem

[One cell](one-cell.md) ran out of its nodes' CPU, and that was with the event loops and the ring. To get that shape on one machine, we gave three nodes 2,000 requests a second each, on 150 tables and 500 partitions. `perf` showed, in percent:

| a shard's turn | of which the memtable | sending | receiving | jobs | the syncer | Go's scheduler and monitor | the loops | collecting |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 36 | 5 | 14 | 8 | 4 | 16 | 16 | 6 | 1 |

Within those it is flat. Allocating is 5% in all, Raft's `Ready` 1.2%, and admission's ticks, the largest periodic work, 1.7%. A turn takes five times as long for each request as at the peak, which we put down to cold caches.
So the one large thing that does no work was the hand-offs.

## Naps

Whenever a goroutine wakes, Go wakes a second thread to look for more work. Its monitor thread also polls through each sync that begins on an idle process.
A thread that waits in a raw system call causes neither. That [had been tried](event-loops.md#what-was-tried-and-left) and left out, since the collector would rely on a signal to end the wait.
A nap now lasts 3 ms at most, so nothing relies on that. It keeps a place in `GOMAXPROCS`, so that is raised by as many, or else compactions and pings would have fewer.

These are `heatsink bench peak --runs 1 --parts rate --keys 20000 --duration 4s --cores 9`, three rounds in turn, with [switches](../experiments/cheaper-nodes/switches.patch).
**The host withheld much CPU in the first two rounds**, so latency is given only for the third. Every row but the first has the fewer keys of the second.

| at 5,000 a second | nodes, µs | router, µs | p50 and p99, ms |
|---|---|---|---|
| `1e091b4b` | 513, 516, 478 | 135, 141, 119 | 1.58, 3.86 |
| Fewer keys for each append (left out) | 501, 494, 494 | 134, 142, 123 | 1.70, 3.84 |
| The loop naps, alone | 408, 468, 394 | 113, 130, 105 | 1.43, 3.27 |
| The syncer naps, alone | 419, 482, 400 | 116, 138, 112 | 1.46, 3.23 |
| No second loop in the first 400 µs awake, alone | 461, 480, 480 | 99, 108, 108 | 1.88, **8.22** |
| 3 ms of slow turns are forgiven, alone | 435, 489, 469 | 143, 136, 116 | 1.52, 3.45 |
| A shard's alarm can move later, alone | 506, 493, 490 | 130, 127, 126 | 1.78, 4.69 |
| All five | 408, 435, 364 | 103, 106, 94 | 1.38, 3.20 |
| **All but the 400 µs** | 360, 418, 378 | 101, 121, 108 | 1.44, 3.27 |
| All, and the third replica waits 3 ms | 388, 393, 389 | 102, 102, 102 | 1.74, 4.67 |
| All, and syncs 1 ms apart | 401, 404, 376 | 111, 106, 101 | 1.61, 4.11 |
| All, and huge pages | 376, 377, 363 | 96, 97, 95 | 1.37, 3.38 |

Either nap gains about as much as the other, and both little more, probably because either keeps the monitor thread from polling. The 400 µs gain only on the router.
The alarm saves half a wake-up in six, and no CPU that shows. Forgiveness is for full machines: on ours, a node with it took 358 µs beside one without that took 383.

**The 400 µs were taken out again.** We had reasoned that a loop in a surge never sleeps, so that the rule wouldn't apply there, and had run no tournament. Under `retries`, bystanders' p99 was 5.7, 4.9 and 5.0 ms with it, and 4.8, 4.4 and 3.8 without.
All our runs on separate machines had the rule.

At the peak, in the same three rounds, `1e091b4b` served 79,322, 50,441 and 73,575 a second, and the build with all five 81,752, 58,844 and 81,409. Nodes took 48, 71 and 54 µs against 44, 61 and 46.
**That is far from twice etcd's peak, and the CPU at 5,000 is far from 0.4 of its.** A last comparison with etcd measured nothing, since the host was so starved that the calm's p99 was up to 170 ms.

### Naps lost too

Three builds then ran tournaments in turn, with three openings on each of the seeds 951 to 953. No bystander was refused, and no answer was wrong.

| build | `retries`: p99 over calm | its p99 in the surge, ms | hot keys' longest wait, ms | `twice`: p99 over calm | hot keys' longest wait, ms |
|---|---|---|---|---|---|
| `1e091b4b` | 1.52, 2.93, 2.97 | 4.39, 4.33, 7.01 | 48, 49, 379 | 1.29, 1.24, 1.40 | 51, 48, 49 |
| `173d50aa` | 1.89, 1.30, 2.63 | 5.37, 5.03, 4.97 | 228, 125, 367 | 1.35, 1.25, 1.22 | 54, 54, 53 |
| **`173d50aa` with naps off** | 1.49, 1.51, 1.49 | 4.36, 4.73, 4.06 | 55, 88, 55 | 1.34, 1.05, 1.24 | 55, 57, 56 |

The ratios' intervals overlap, and the host withheld some CPU. But under `retries` naps were worse in all three pairs, in the calm's p99, the surge's and the hot keys' wait. We did not find out why. One guess is that a goroutine stays queued behind a thread that naps.
Bystanders come before a fifth of the CPU at light load, which a full machine didn't gain anyway. So naps were taken out, [until the cause was found](naps.md). The alarm and the forgiveness stay.

## What was tried and left

To compare builds on a busy machine, we ran each of a cluster's three nodes from another. Like nodes then differ by about 3%.

- **Letting the third replica's appends and answers wait for a packet that goes anyway.** The follower that logged the last entry first is hurried, and the other is not.
  We expected a quarter fewer packets between nodes. On separate machines, with 10 ms, it saved about 7% of all that a node sends, and no CPU. Writes lose the quicker of two disks, as the table's p99 shows.
- **Fewer keys for each append.** A replica's record needn't be saved if only its commit index has moved, and a batch of nothing but entries needn't have a link. The first gained 0 to 2%.
  The second loosens the tie between a ring and its tree, and failed `TestARingOfAnAbandonedHistoryIsNotReplayed`.
- **Huge pages** gained 4% beside a node without, twice, and 4 to 7% on separate machines. Go's heap gets them only if something keeps asking for each new mapping, and a fault may then wait for the kernel to compact memory.
- **`O_DIRECT` with `O_DSYNC`**: 384 and 370 µs, against 374 and 387. **PGO**: 411 and 394, against the same. **Longer limits for probation**: 386 against 376.
- **One table on several shards** was not built. At the peak on nine cores, four tables served 59,100, 59,830 and 83,829 a second where one served 81,752, 58,844 and 81,409, so the thread is not the limit there.
  A turn is half of a node's CPU, so it would be at about 130,000 a second on three nodes (reasoned). Production has 2,500 for a node.

## Why some requests are `unreachable` at the peak

We logged the router's state at each of 57. In 50, on a busy host, the leader had left a ping unanswered for 20 ms. In 7, a node had answered that it no longer led, and the router knew of no other.
A router ends a request so soon only for a flooding key, which [may wait 30 ms in all](packets.md#why-requests-fail-at-the-peak), and at the peak an ordinary answer takes about 25. So it is that rule again, under another name. We left it.

## The questions for separate machines

On one machine a packet costs a few microseconds and a sync a fraction of a millisecond, so it can't say which savings matter where [a cell](one-cell.md) ran short:
two nodes on four cores, beside a tunnel and a virtual disk that take their share of the same cores.

1. Which of these lowers the latency there, each by itself: fewer wake-ups, letting the third replica's messages wait for a packet, spaced syncs, 8 peers, huge pages, and Cubic in place of BBR?
   The smallest cluster in which a node has its 24 peers is 36 nodes on 18 machines, with 24 more for routers and load.
2. With the ones that are kept, does a whole cell with two cores for each node refuse no bystander, through a tournament and the faults?
   And with 8 peers, which have met no fault? That takes the cell's 30 storage machines, and 67 for its 201 routers and their load.
3. Can a machine of four cores carry one router and its load at the full size's rate, 7,500 a second and as many retries? That takes 20 of the same machines.

The cell's run left two more, for the same 30 storage machines and 50 for routers and load:

4. Now that a node which can't keep up says so, and its requests get their share of a turn, does one slow machine still cost bystanders?
5. Is the cell clean at 60% of the rate, which the routers' machines could carry at full size?

## What the machines said

### Each saving by itself

Ten trials of 11 s of calm, at 90,000 a second on 36 nodes. **What the hosts withheld decided the latency, and not the build.** So the last two columns take only the seconds in which a machine lost between 0.15 and 0.4 of a core.

| | cores withheld, mean | p50 and p99, ms | cores of a machine's two nodes | its packets, thousands a second |
|---|--:|---|--:|--:|
| `1e091b4b` | 0.43 | 29, 134 | 1.70 | 19.7 |
| With naps, as the machines' first trial | 0.60 | 33, 333 | 1.71 | 19.2 |
| With naps | 0.51 | 29, 361 | 1.67 | 19.0 |
| and the third replica waits 10 ms | 0.68 | 34, 361 | 1.70 | 17.8 |
| and syncs 4 ms apart | 0.59 | 32, 693 | 1.68 | 18.9 |
| and Cubic | 0.27 | 21, 148 | 1.61 | 19.6 |
| and 8 peers | 0.35 | 20, 90 | 1.65 | 15.4 |
| and huge pages | 0.46 | 20, 391 | 1.61 | 19.4 |
| and time slices of 100 µs | 0.51 | 27, 616 | 1.65 | 19.6 |
| and one shard, with longer turns on one loop | 0.44 | 28, 797 | 1.61 | 19.0 |

**Naps gain next to nothing here.** A node on a full machine seldom sleeps, and takes what CPU there is: 0.76 of a core at 1,500 requests a second, and 0.84 at 2,500. Only its batches and its latency change.
An eleventh trial, of several savings together, was lost: we ended it too soon.

### The cell

These machines had two generations of processor, and were slower than [the last set](one-cell.md#the-second-set): the same generators took a fifth more CPU. The first two rows share one set, and the others another. One trial each, and every answer was right.

| | reads' p50 and p99 in calm, ms | bystanders refused: calm | surge | machine lost | routers restart | zone lost |
|---|---|--:|--:|--:|--:|--:|
| 150,000 a second, with naps | 58, 1,724 | 2,290 | 1,584 | 1,757 | 5,664 | 8,241 |
| The same with 8 peers | 30, 2,230 | 2,522 | 1,508 | 1,998 | 6,046 | 10,574 |
| 150,000, with the two fixes below | 28, 327 | 17 | 1 | 8 | 16 | 7,394 |
| 90,000, with them | 14, 52 | 0 | 0 | 0 | 0 | 144 |

**In the first two, three machines of 30 couldn't keep up, and kept all their leaders.** One refused a fifth of its requests. They were only 12 to 23 ms late, which is too little to be called slow. There were two causes.

- **A turn took all its peers' messages, but gave requests a fixed millisecond.** To judge by the 40 syncs a second, turns had grown to about 45 ms. Requests now get as long as the turn's events took.
- **A node reported its queue only above 5,000 requests a second**, twice production's rate. That limit keeps a slow disk or a distant zone from passing for congestion. A median wait of 10 ms in the inbox now counts from 1,000.

On one machine, with a node that shared its core with 12 or with 9 busy loops, the two together took refusals from 9,965 to 1,147 and from 27,499 to none. In the first of those the median rose from 7 ms to 693. That is one run each, and **we didn't time the two apart**.
In the third row the slowest machines had given away up to half of their load. But they were other machines, so the rows don't prove by how much the fixes helped.

**Without a zone, 5% of bystanders were refused, where the last set refused 0.3%.** The survivors are asked for 3,750 a second each, and the slowest served 2,000. The routers' machines were full too, since the lost zone's generators then send to them over the network.
Of the routers that we sampled, those on full machines were up to 41 ms late and held ten times as many requests as one with room. We had no budget left to run the earlier build on the same machines, so a regression was not ruled out. [A later look at each machine](full-size.md#the-cells-5-after-a-zones-loss) put the miss down to the full ones.

**Eight peers** halved the median again, and did no better in any fault. We kept 24: repairs may take a node to 36 and balancing to 48, so the gain would last only while a cluster is new (reasoned), and rebuilding is slower.

**A machine of four cores can't carry a router and its generator at the full size's rate.** At 7,500 a second over only 60 streams, each of the two took 0.95 of a core, and the machine 2.8. In the surge it was full, and the median was 258 ms.
Some generators fell 5 s behind. So on such machines a run at full size and full rate would measure the machines.

All of this took 125 core-hours.

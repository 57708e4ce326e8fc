# The tail: threads, the collector and the disk's chores

## The problem

With the total constant, bystanders' p99 hardly moves in a surge. At twice the budget, where attempts nearly
treble, it rose about 1.4 times. A quiet table on the same nodes rose just as much, so admission and the partition's
queues weren't to blame. It had to be something that every request shares, and that grows with load.

## What was tried

`heatsink bench tournament --preset twice`, two openings each, on a 32-core AMD EPYC virtual machine whose host was
sometimes busy. One run of each setting, to choose what to test properly. Bystanders' reads, p99 in ms:

| threads for each process | collector | calm | surge | ratio in the two openings |
|---|---|---|---|---|
| all 22 | Go's default | 2.39 | 4.01 | 1.23, 2.11 |
| all 22 | ten times rarer | 2.28 | 3.65 | 1.25, 1.95 |
| 4 | Go's default | 2.63 | 3.28 | 1.22, 1.27 |
| 4 | ten times rarer | 2.15 | 2.42 | 1.13, 1.13 |
| 2 | ten times rarer | 2.64 | 7.64 | 1.56, 4.09 |

Two threads are too few for a router in this surge. Four had cost a third of one router's peak
([router-cpu](router-cpu.md)). So the candidate was eight, with a floor of 128 MiB under the heap of routers and nodes.
Against its parent, alternately, three runs of two openings each:

| | before | after |
|---|---|---|
| bystanders' reads, ratio | 2.00, 1.54, 1.34 | 1.30, 1.37, 1.24 |
| their p99 in the surge, ms | 6.52, 4.17, 3.09 | 3.27, 3.39, 3.04 |
| bystanders' writes, ratio | 1.59, 1.36, 1.43 | 1.24, 1.32, 1.18 |
| served a second at the peak | 93,509, 102,279, 97,813 | 104,209, 102,836, 105,838 |
| CPU for each, µs | 166, 156, 162 | 146, 149, 143 |

The host took more CPU from the first two runs of "before" than from any other, so the fair comparison is the third: a small gain
in the tail, and a tenth less CPU. It costs up to 128 MiB a process, and a very large machine is better used by several routers.

## What is left

The ratio at twice the budget is still above 1.1. Under tenfold retries it is far above: 100,000 attempts a second nearly fill the machine's
cores with reading and refusing, and a router can't know that a request is hot before it has read it.

Holding refusals back for a while would slow such a storm at its source. It wasn't built: a client's connections are usually
shared between its hot and cold keys, so the held ones would starve the very bystanders that it was meant to protect.

## A pause slowed partitions that had nothing to do with it

In the 2 s after a leader was paused, other partitions' p99 rose 13 times. After a crash it didn't. We suspected elections, the backlog and the collector.

Cut into steps of 50 ms, it was not a slow period but three stalls of 20 to 40 ms, at 0.3, 0.5 and 0.95 s, and two of them were in the load generator too. Stalls at doubling
intervals suggest a table that doubles. While requests hang, clients open thousands of new connections. Each time that a process's table of open files fills, Linux
doubles it and waits for an RCU grace period, and meanwhile no thread can accept or dial. So any request that needed a new connection waited.

A router now grows the table once, when it starts (`internal/sys/fdtable`), and so does the generator. With the generator alone mended, one stall of 40 ms remained, in the router.
With both there was none (one run each). Alternately on a quiet machine, other partitions' p99 in those 2 s, over their p99 before:

| | before (a2686eb) | after (e1b934d) |
|---|---|---|
| reads | 2.3, 16.9, 16.1 | 1.12, 1.08, 1.08 |
| writes | 3.0, 10.9, 9.7 | 2.4, 1.8, 1.8 |

Part of that gain is the generator's, and not the store's. Real clients have the same table, and will meet the same stall the first time that they open so many connections.

## What is left after a failover

Other partitions' writes still had a p99 of 1.5 times after a pause. Our guess was the quorum: a group that has lost a follower waits for the other, where it used to wait for the quicker of two.
So the benchmark now tells apart the partitions that lost no replica. They had slowed just as much (1.47, 1.51 and 1.51, against 1.58, 1.52 and 1.52).

Second by second, the writes' p99 is 3.5 to 4 ms before the fault and after it, but for two spikes of 8 to 13 ms, at about 15 and 19.5 s. With the fault put off from 15 s to 21, both came at the same times, in three runs of three.
So they aren't the fault's. The same seed writes the same bytes, and with `rebuild`, which stores other data first, the ratio is under 1. That fits memtables that fill and are flushed, to one disk that six nodes share; we didn't confirm it.
We left the benchmark's timing as it is. The next section has what they were.

## The disk's chores

To stop guessing, every process noted when it flushed, compacted, removed a file, installed a snapshot or collected garbage, and each slow request was filed under what it overlapped.
The probes are `experiments/tails/probes.patch`. Figures are from a 32-core AMD EPYC virtual machine, whose six nodes share one ext4 disk that is mounted with `discard`, and are of one run unless more are given.

The control came first, and should have long before. **With no fault at all, the writes' ratio was 2.0**, and 3.7 in the first 2 s. Requests that overlapped a chore told why:

| what a request overlapped | its p99, ms | against, ms |
|---|--:|--:|
| a flush (writes) | 8.8 | 4.6 |
| the 40 ms around a flush's end (writes) | 12.9 | 3.4 |
| a change of log (writes) | 19 | 3.4 |
| the installing of a snapshot (reads, in a rebuild) | 27 | 2.1 |
| a router's collection (reads) | 8.0 | 2.2 |

Each node's first flush falls at 15 or at 19 s, so the guess was right as far as it went. It missed the larger part, which comes after the flush.

### Flushes and compactions

Pebble writes 25 MB in a fifth of a second, and leaves the last megabyte of every file to one sync. The log's syncs queue behind that. Now each 128 KiB is started on its way at once, and the writer rests 4 ms
(`internal/node/store/disk/pace.go`). A flush takes a second, and the writes that overlap it had a p99 of 5.2 ms against 3.6. Slices of 64 KiB gave 4.0 against 4.1, but in a run with two other changes, and they double the time
for which a full memtable is held. We didn't pursue them.

Making the nodes flush at different times was not built (*reasoned*). The same number of requests would meet a flush, and real nodes don't share a disk.

### Removing a file

The end of a flush was still slow: 11.6 ms against 5.7. Pebble then removes the logs that it can't recycle, and each removal took 13 ms or so, during which every node's syncs were slow. Compactions remove tables likewise.
We take it to be the discards, but didn't try the disk without them.

| option | result |
|---|---|
| Let Pebble recycle seven logs, not five | No removals in the benchmark, and ratios of 1.11 to 1.21 for writes. But it helps only a node's first flush, and allows half as many memtables again. It would have been a cure for the benchmark |
| Pebble's own pacing of deletions | It spaces whole tables, and leaves out logs. In a rebuild we saw no difference |
| **Shorten a file by 512 KiB at a time, then remove it** | Kept. It covers logs and tables |

A file that has a second name is never shortened, since an ingested table and a backup are both hard links.

### Installing a snapshot

We expected a rebuild's first seconds to need a ramp on the transfers. But transfers cost nothing that we could see. Installing did: the shard stood still for 5 to 13 ms as a rule, and sometimes far longer.
The replica's new state and its emptied log were ingested as files with the data. Those keys are always in the memtable, so Pebble closed its log twice and flushed, and when it had too many memtables, it held every commit until the flush was over.
Pacing alone made that far worse: one install on a busy machine held a node for 290 ms.

Now only the data is ingested. The rest is logged beforehand as an intent and written afterwards as a batch, and a receipt among the ingested files tells the next run which side of the ingestion a crash fell on.
A test cuts the power before every operation on the disk; without the step at start it fails. 71 installs took a median of 3 ms and at most 9, and the reads that overlapped one had a p99 of 7.3 ms, where it had been 27.

Installing off the shard's goroutine would save the rest. It needs the range reserved against splits meanwhile, and wasn't built. A snapshot that replaces data still in the memtable does still wait for a flush, which then runs unpaced.

### What pacing costs

A chore stops resting when it is behind, when an install may be waiting for it, or when room is scarce. That was not enough. At the peak it served 2, 5 and 9% less than before, and under 50 MB a second of
new items a node's folder held 770 to 870 MB, against 480 to 520. Our explanation, not checked: chores that never end leave reads more memtables and layers to search.
So nothing is paced while the log takes over 12 MiB a second. The failover presets log 1 to 6, and the peak 11 to 26. One build, with pacing off and on, five times each, on 8 cores of a busy Xeon:

| | off | on |
|---|---|---|
| At first: a node's CPU for a request, over the router's, which cancels the machine's noise | 0.95 to 0.99 | 1.01 to 1.04 |
| With that rule | 0.94 to 1.00 | 0.91 to 0.99 |
| With that rule: served a second, the median | 111,076 | 110,111 |

The folder was back to 508 MB. The price is that a node under such a load has the old tail.

### The result

Before (`cd86e4e`) and after (`8bb383c`, which has other changes too), alternately, three runs each. Other partitions' p99, over what it was before the fault:

| | before | after |
|---|---|---|
| `pause`: writes | 1.27, 1.60, 1.01 | 1.10, 1.21, 1.24 |
| in the first 2 s | 1.48, 2.38, 1.06 | 1.13, 1.11, 1.08 |
| `pause`: reads | 1.10, 1.27, 1.04 | 1.13, 1.18, 1.28 |
| `pause`: the new leader's node | 1.18, 1.22, 0.99 | 1.05, 1.18, 1.26 |
| `no-fault`: writes | 2.0, in that one run | 1.19, 1.21, 1.37 |
| `no-fault`: reads | 1.01, likewise | 1.01, 1.06, 1.23 |
| during a rebuild | 0.89, 1.23, 1.48 | 0.97, 1.15, 0.95 |
| in its first 2 s | 0.96, 0.98, 1.01 | 0.95, 1.43, 0.98 |
| `tournament --preset packed`: bystanders' writes in the calm, p99 in ms | 6.6, 5.2, 4.9 | 3.5, 3.5, 3.9 |

So **a pause now costs writes no more than doing nothing does, and doing nothing still misses 1.2**: the window after holds every node's first flush, and the window before hardly any. Reads gained nothing.
The 2.2 that a rebuild's first 2 s once gave didn't come back in the old code either, so we can't claim that cure. In one run after, writes had a p99 of 32 ms *before* the fault. We don't know why; the probes weren't in that build.

## When the pool's node is paused

This preset still misses: in three runs, each at a different stage of the work above, reads had 1.6 to 2.4, and 3 to 7 in the first 2 s. We suspected that bystanders wait for the pool. We saw no sign of it: for 0.6 s after the pause their latency doesn't move.
Then both routers collect garbage at once, and the reads that overlap that have a p99 of 38 to 61 ms. Every request that waits for the paused node holds a connection, so its client opens another. A router went from 600 goroutines to 2,800,
and gained 45 MB, which sets off a collection just when there is most to scan. A second, lower hump comes with the elections and the backlog. All this is on a machine whose cluster already keeps 15 of its 22 cores busy, and then has five nodes for the work of six.

Two cures lost. The host was short of CPU in these runs, so only a large gain would have shown.

| | goroutines at that collection | reads' ratio in the first 2 s |
|---|--:|--:|
| as it is | 2,800 | 3.2 |
| a hot key may have only 16 requests held at a router | 2,500 | 5.7 |
| only 4 | 2,300 | 2.2, against a worse p99 before |
| 16, and collecting early, so that requests needn't help the collector | 3,400 | 4.2 |

Most of what waits, then, is not hot requests that a router holds, and we may not refuse the rest. Refusals make about a third of a router's garbage, so making them free of it would only put the collection off. A larger floor under the heap would
make it rarer, at 400 MB a router. Neither was built.

Not explained: in both runs of `pool`, some shard took about 30 ms over a turn, and the time was in no commit, install or collection. It didn't happen on the machine where we could look at stacks.

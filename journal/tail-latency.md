# The tail when the total grows: threads and the collector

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

A router now grows the table once, when it starts (`internal/fdtable`), and so does the generator. With the generator alone mended, one stall of 40 ms remained, in the router.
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
Pacing a flush's writes is what we would try next. We left the benchmark's timing as it is.

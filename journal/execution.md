# Execution: nothing slow on the shard's thread

Every figure here is from a 32-core virtual machine that was shared, with a load average of 60 to 170, and is of one run unless more are given.
It can show a factor of five. It can't show a factor of 1.2.

## The problem

A shard did everything on its one thread, and the log held requests: each replica read the item and evaluated the write as the entry applied. So

- one key's costly updates took another table's p99 from 6 to 922 ms. Each took 25 to 45 ms on all three replicas, and cost one unit if it then turned out invalid;
- 2 MB of condition values went through Raft for one unit;
- every cache miss stopped a quarter of the node. With a disk that takes 1 ms a read, three nodes served one table 1,445 requests a second.

## The options

| design | what is wrong with it |
|---|---|
| Log requests, and apply on other threads (*reasoned*) | A log applies in order, so a costly entry holds up its partition's bystanders. Applying out of order needs more than one applied index on disk. Three replicas still read and evaluate |
| Log requests, but evaluate ahead and remember the result (*reasoned*) | It is only a cache, so it can't be wrong. But each replica needs a slow path for a miss, which is the first design again |
| **Evaluate at the leader, and log the effect**, as CockroachDB and TiKV do | A small update of a large item logs the whole item. And the evaluation must still hold when its entry applies |

We built the third, and measured it against what it replaced (`9a9013a`). Followers now read nothing and evaluate nothing, and a write that hasn't paid enough never
reaches the log. An expression's meaning is no longer part of the replicated state machine, so changing it can't make two versions' replicas differ.

The log's format changed, so this release can't run beside the last or open its folders. Carrying the old one along would have meant freezing its evaluator and its prices.

### Why an evaluation still holds

Each item has a queue at the leader, and one job at a time. A job starts from the item as the last logged write leaves it, so a hot key doesn't wait for the log between writes.
It assumes that those writes take effect, and that nothing else changes the item. What could break that:

| what happens meanwhile | what catches it |
|---|---|
| Another replica leads | The job comes back to a leadership that has ended, and is thrown away |
| The range splits, merges or moves away | The descriptor's generation has changed. Reads check the same, since their data may have been deleted under them |
| An earlier write has no effect | That raises the partition's *fence*, and a command from under an older fence has none either. A command that fails for this reason doesn't raise it again, or a busy partition would never recover |
| Old request IDs are forgotten, or the time-to-live attribute changes | The same. Otherwise a search could miss a record as it is deleted, and not yet know that the ID's date is barred |
| A second copy of the request arrives | It waits until the first has applied, and finds its record |
| A sweep expires the item | A sweep deletes only items whose queues are empty, and holds those queues until it has applied |

Sweeps are worked out at the leader too. Their job reads the live disk while writes go on, and what it saw of any item that was written meanwhile is replaced by that write's effect.
Raising the fence for each expiry would have been shorter, but would have sent some of the bystanders' writes round twice, twenty times a second.

The simulation delays each job before it reads and again before it returns, by up to 20 ms, and rarely by a second where faults may overlap.
We took out nine of the checks, here and below, one at a time. A story test failed for each. Of the five that we also gave to 40 seeds, the simulation caught four: it missed the check of the generation.
The race detector, on real processes, found one bug that neither could: the executor looked at a job after giving it back.

### Two kinds of job

A wait for the disk needs many threads, and a costly evaluation must have few, since Go takes a core from a busy goroutine only every 10 ms. Which a job is can't be known before its item has been read.
So each starts as a short one, counts its effort before it spends it, and moves to the queue of long ones if that passes about 0.1 ms. Pebble can't be asked for "only if it is cached", so
every write is a job, if only for the search for its ID. A read of a small item that the shard has cached is not.

A long scan waits for the disk while it holds one of the few threads, so on a slow disk scans wait for each other, by turns. They hold up no single item.

### Cheaper evaluation

Each path into a list stepped over every element before its own, and changing one element unpacked them all. Now one walk serves all paths. For 36 paths into
100,000 elements and one change (`BenchmarkLongList`): 78 ms and 19 MB before, 7.9 ms and 0.9 MB after.

## Results

"Before" is `9a9013a`. "After" is from the half hour in which this landed, so the later rows also have the new admission and front door.

**A slow disk.** `experiments/execution/slow-reads.patch` makes each read that misses Pebble's cache sleep for 1 ms, as if the kernel cached nothing. One table of 200 MB, `--cache=16`, three nodes on eight cores:

| `bench peak` | before | after |
|---|--:|--:|
| evenly spread keys, 256 callers: served a second | 1,445 | 12,479 |
| the cores that the nodes then used | 1.7 | 5.0 |
| 3,000 a second, skew 0.99: p50, ms | 909 | 3.8 |
| p99, ms | 2,517 | 14.6 |

A crash and a rebuild on that disk, with 300 MB stored, refused 305 ordinary keys' requests before and none after. Its latencies say nothing: the generators ran 300 to 500 ms late, and neither rebuild had ended when the run did.
Partitions of 500 MB, a real slow disk and a limit on the kernel's cache were not run.

**Costly requests.** The others' reads, p99 in the noise over p99 in the calm:

| | before | after |
|---|--:|--:|
| bystanders of costly hot keys (`tournament --preset costly`) | 20.5 | 1.11; 1.48 in the first 2 s |
| other tables, beside invalid updates on a budget of 200 (`neighbour --preset invalid`) | about 150, on another machine | **1.8, 1.6** |
| the same, beside 50 costly updates of 200 KB a second (`costly,rich`) | 543 | **6.4, 9.1, 6.3**; at `93922b1`, **2.9, 5.8**, and 0.7 after a disturbed calm |
| beside strong scans (`scans,rich`) | not run | **5.6** |
| beside deletes with 2 MB of values (`huge`) | not run | **13** |

The target is 1.2, and all of the last four miss it. For scans and huge values, the slowest requests' time is in the router and on the way to the node, and under 2.1 ms of it at the node. Those two were run
before the front door was rewritten and large messages were cut into pieces.

For `costly,rich` we didn't find one cause. Three nodes share five cores there. A probe found turns of 4 to 15 ms that had mostly used under 1 ms of CPU, so the shard was kept off its core and not busy.
The surge's p99, against about 2 ms in the calm:

| what we tried | p99, ms |
|---|---|
| as it was | 12.5, 15.0, 12.4, 26.8 |
| one thread for long jobs | 14.3, 8.5 |
| those threads at `SCHED_IDLE` | 5.6, 8.0, 6.4 |
| with the kernel's longest slice, so that others interrupt them | 9.0, 10.2 |
| **two fewer copies of each entry** (kept) | 7.1 |
| and no collections; or the data in memory | 6.3; 10.3 |
| and one caller, so 10 updates a second | 2.3 |
| as many callers, all refused | 2.3 |
| once every thread had a short slice, without and with the longest for long jobs | 4.1, 5.4, 8.9; and 8.3, 6.6, 7.3 |

`SCHED_IDLE` did best, and we left it out. On a machine with no idle time such a thread hardly runs, and it may hold one of Pebble's locks or keep the collector from starting (*reasoned*). The variants are `experiments/execution/low-priority.patch`.

**The peak**, alternately, twice each, just after the first change: the nodes took 60 and 53 µs a request before, and 67 and 51 after; the first pair was disturbed. Later, with others' changes too: 52.0 and 52.2 against 49.4 and 49.9 µs,
and a p99 at 5,000 a second of 6.5 and 3.0 against 2.8 and 3.7 ms.

## The rest of the slow work

**Snapshots.** Ingesting files takes several syncs. Where no replica holds the range, as in every move and rebuild, the range is reserved and the files go in from the snapshot's own goroutine,
with a mark that has a restart delete them. The shard then only writes the replica's records. Pausing a replica that *has* data would need its splits, merges, removal and votes all to wait, and wasn't built.

**A follower that is behind.** Raft asks for old entries and expects them at once, up to 8 MB in one turn. It is now told that they are gone and that no snapshot is ready, which makes it send nothing,
and a heartbeat makes it ask again once a job has read them. Our first version read a megabyte at a time, which the follower then logged and applied in one turn.
Now it is 64 KiB, the next is read while the last is on its way, and a backlog is applied 32 KiB at a time.

**Large messages.** A second connection would be simplest, but a group's messages must keep their order. So a stream has a second sender for items over 32 KiB, the two write pieces by turns, and
the kernel may hold only two pieces unsent. In simulated time, on a link of 1 MB/s, a small message waits for one piece and not for the megabyte (`TestASmallItemWaitsForOnePieceOfALargeOne`).
We didn't measure it on a real network. Between nodes, a table's small messages still follow its own large ones.

## What is still on the shard's thread

- Copying a large entry into the batch and the memtable, twice: as an entry and as an item.
- The commit that fills a memtable waits for Pebble to close its log. A probe saw 1 to 2.3 ms. Pebble also publishes commits in order, so by our reading of it they wait for the last step of an ingestion.
- A snapshot for a replica that has data, or that displaces others.
- Entries to apply that aren't in memory, after a restart; the term of an entry from before the last election.
- Tombstones, the log of splits, and the first keys of a span that is deleted when a replica or a volume of request IDs goes.

## CPU for each request

Hardly improved. We expected followers' savings to show, but `bench peak` writes puts whose items are mostly cached, and the jobs cost about what was saved. A profile of three nodes at the peak is flat:

| | share |
|---|--:|
| inserting into the memtable: an entry, an item and a record, on each replica | 14% |
| Raft and applying | 14% |
| flushes and compactions | 10% |
| system calls | 9% |
| searching for request IDs | 8% |
| reading items | 7% |

Halving it would take a log outside Pebble, and fewer writes to it for each request (*reasoned*).

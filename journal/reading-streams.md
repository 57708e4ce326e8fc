# Reading streams

Each partition keeps a history of its changes ([history-on-disk](history-on-disk.md)). This is about the other half: how control names a stream's shards, and how a router makes DynamoDB's pages of those histories.

## The problem

Consumers need each item's records once and in order, and they assume more than DynamoDB documents. The Kinesis Client Library and Flink wait for exactly one parent of a shard, and take `ResourceNotFoundException` for a shard's end. Small pollers list shards once, or begin new ones at `LATEST`. Our partitions split twenty ways at each tournament, and merge again.

| design | why not |
|---|---|
| Shards follow partitions, as in DynamoDB | A merge has two parents, which consumers can't order. Each opening would make some twenty shards, and lose the small pollers' records. |
| A hidden table that is fed like an index | A second Raft write for each record, and a hot key's backlog would refuse its writers. |
| Serve from the object store | A minute late, and down whenever that store is. |
| **Fixed ranges of hashes, merged from the partitions at read time** | Chosen. A poll costs a read for each partition of the shard, and an idle partition must tick. |

These were reasoned, and only the last was built.

## Control

An *era* is a stretch in which the shards stay the same. Its ID is the version of the first record of the table that has it. Versions already rise across old catalogs, and an old catalog already takes later records from the partitions, so eras needed no recovery code of their own.

- **Shards go by budget, size and the partitions tag, and never by load.** Counting load would let one opening multiply a table's shards for good.
- **Salvage begins an era** before the first order is sent, since the survivor's clock may be behind what consumers have read. A stateless rule was considered: skip that if the partition hasn't logged the present era. After a failover, control knows only the survivor's version, and the lost majority may have been further. So there is a flag for each lost partition, and a failover costs one needless era.
- **Eras are forgotten by uptime, not by date.** Forgetting one makes its rows go at once, so a jump of the clocks would have deleted records within their retention. Uptime lags, so a disabled stream may be listed for longer than it has records.

## The merge

A poll works in rounds, and is pure, so the simulation runs it ([`router/stream`](../internal/router/stream/poll.go)).

- **When to tick.** Ticking only when nothing can be returned is cheaper, but then a consumer that polls each second gets a record one poll late. So a poll ticks whenever it holds a record back, at most once for each partition. Its goal is fixed after the first round, or a busy neighbour would call for ticks without end. A position from a client is never a goal.
- **`TRIM_HORIZON`** starts at the latest trim mark of any partition. Starting at the earliest record would return a few that are about to go, and then fail as trimmed. The first version went on from each partition's own place when a mark turned up. A partition with an hour of rows below that mark would then never have got past it, within a poll's few rounds. Now the poll starts over from the mark, [or from before it](bugs/d700-a-reader-skips-records.md) if younger rows lie there.
- **Iterators hold everything, and are signed** with the table's seed. So they need neither control nor a router's memory. They also have a checksum. Without it, damage to the table's name would be answered `ResourceNotFoundException`, which ends a shard silently.
- **Event IDs** were first made from the item's hash. That would have told any reader where keys lie, which is secret. They use the row's home, which the sequence number shows anyway.

## A bug: a transaction at the end of a stream

A transaction is acknowledged when its anchor is written, and its locked items follow. If the stream was disabled in between, those items had no records, though the write was acknowledged before the call. It was found while writing down the promise. The simulation then showed it in 2 seeds of 20, once it disabled the bank's stream twice a second.

Filing the record in the ended era is no cure, since consumers may have seen that end. So a leader waits for the locks that it holds before it logs the settings that end its history (`shard/history_end.go`). (That first missed merges, which take the later side's settings. An independent test found it.) Control refuses to enable the next stream until then, or a partition could skip the ending. Resharding needs no wait, since the record goes to a child shard. All 20 seeds pass with that.

## Checks

`lab/history` holds each stream against the clients' own record, in the simulation and in the torture. Two planted bugs are caught: a merge that passes an idle partition's clock (14 seeds of 14), and a resumed poll that repeats part of a combined row (4 of 14).

A third was missed: `LATEST` that doesn't tick. Timestamps follow dates, so it matters only when one clock runs ahead, and those seeds seldom have that. `TestLatestLeadsToExactlyTheLaterRecords` has such clocks.

One torture of every fault read 122,792 records of four tables through 387 splits, 372 merges and 1,214 moves, and all were right.

## What consumers cost

No budget pays for reading, so three things bound it.

- A consumer that has caught up waits until 20 ms after its last page. The date is in its iterator, so one that pauses by itself loses nothing, and no record is delayed on its way out.
- While a router has calls for single items, streams get a ration of its cores, in turns by key and table.
- A reply from a node has at most 128 KiB, since it holds up what is behind it on that connection.

A page first allocated four times its size: the reply, a copy of each row, room for each old image even when there was none, and the response at each doubling. Decoding in place and sizing once cut a router's allocations in one tournament from 1,680 MB to 1,050, with its CPU unchanged at 0.79 cores.

## Measured

`heatsink bench streams --preset quick` on an idle machine, three runs, with a ration of half a core at each of two routers. Of the five greedy consumers, three follow all 40 shards without a pause, and two start over whenever they have caught up.

| | no stream | a stream, unread | five greedy consumers |
|---|--:|--:|--:|
| Routers' cores | 0.87–0.97 | 0.89–0.92 | 2.25 |
| Nodes' cores | 3.3–3.7 | 3.6–3.7 | 4.7–4.8 |
| Polls and records a second | | | 3,000 and 83,000 |
| Bystanders' p99 in the surge, over that without | | 0.96, 1.11, 0.93 | **1.36, 1.28, 1.33** |

One pair of runs has a 90% interval of about ±50%, but all three agree. None of 87,000 bystanders was refused. **The target of 1.1 was missed, and the readers are the cause, not the rows.** The slowest 1% gained about 0.4 ms between client and router, and 0.4 ms between router and node. They gained next to nothing in the nodes' queues. So the routers' ration was cut to a fifth of a core. It can't go much lower: a record of 1 KB costs a router about 7 µs, so one consumer at the target of 20,000 a second needs 0.14 cores.

A record was readable in 30 ms at p99, of which 20 are the gap between polls. At 20,000 writes a second into one shard that was 62, 66 and 179 ms, with the load generator itself 4 to 8 ms late. One consumer read a backlog at 36,000 to 39,000 records a second. On a machine with four times more work than cores, the same busy shard fell 6 s behind within 7 s: reading is background work, and gives way.

### The smaller ration didn't help

Six more pairs, at `15325f5b`, with a fifth of a core at each router:

| | half a core | a fifth |
|---|--:|--:|
| Polls and records a second | 3,000 and 83,000 | 1,750 and 28,500 |
| Polls refused a second | 0 | 12 to 18 |
| Routers' cores, over those without | +1.34 | +0.89 |
| Nodes' cores, likewise | +1.3 | +0.8 |
| Bystanders' p99 in the surge, over that without | 1.28, 1.33, 1.36 | **1.19, 1.23, 1.37, 1.41, 1.48, 1.49** |
| In the calm | 1.10, 1.27, 1.27 | 0.85, 1.12, 1.13, 1.14, 1.21, 1.24 |
| A busy shard's lag at p99, in ms | 62, 66, 179 | 57, 59, 75 |

None of 173,000 bystanders was refused. **The guess was wrong**: a third of the records left the surge's ratio as it was, or worse. Other changes lie between the two builds too. The cause is still unknown. So the cut was taken back, and the manual has the first column's figures.

The routers' 0.89 cores are over twice their two rations. So a poll costs more than the 100 µs that it is charged, or its waits do: each sleeps on a timer twice, and wakes a goroutine. Next, run the consumers that follow apart from those that start over, to tell polls from bytes. If it is the polls, hold an empty one at its leader until there is a record, in place of asking 50 times a second.

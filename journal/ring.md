# A log of our own

## The problem

With [values apart from keys](separated-values.md), a model still wrote each byte of items 8.3 times. Raft's entries were 2.2 of those: once in Pebble's log, and once in a blob file that was garbage a moment later.
They were also most of the space of a small store, and the cause of [H35](bugs/h35-a-catch-up-spends-the-disk.md), since only a compaction could free them. A prototype that kept them out of Pebble, and could not recover, saved 27% of a node's CPU.

Splits, merges, cuts of logs and [the mark](proof-of-the-latest-disk.md) all rely on one rule: a crash loses only a suffix of a node's batches. The design keeps that rule, so nothing above `store.Engine` has to recover differently.

## The design

Every batch is one record in one log, the *ring*. Its writes to Raft's logs go into an index in memory, which holds their places in the ring. Its other writes go to Pebble, the *tree*, whose own log is discarded.
Each batch still writes [a link](holes.md) into the tree. The link now holds two places: that of the batch's record, and the *tail*, before which the index refers to nothing.
The last link that Pebble has flushed is the *checkpoint*.

## The argument for recovery

This was written before the code. Six rules hold at all times.

1. **One order.** A batch is appended to the ring and applied to the tree and the index under one lock.
2. **The tree is a prefix.** Pebble flushes whole batches, oldest first, and a flush takes effect by one synced edit of its manifest. The chain of links checks that at each start.
3. **The tree is never ahead of the ring.** The ring is synced before a flush may create a file. Otherwise a crash could keep a batch's items and lose its entries.
4. **Every live entry is in the tree, or in the ring at or after the tail.** An entry that has grown old is copied into the tree, and only later links name a tail beyond it. By rule 2, such a link is durable only if the copy is.
5. **A part of the ring is reused only when it lies before the checkpoint's tail**, and no reader is in it.
6. **A block that has been synced is never written with other contents until it is reused.** Each sync starts a new block of 4 KiB, so a torn write harms nothing that was acknowledged.

A start reads the checkpoint from the tree, and the ring from its tail. Records up to the checkpoint rebuild the index. Later ones are applied to the index and the tree, by the code that applied them the first time.
By 2 and 4 that is the state after the last whole record, and by 3, 5 and 6 that record is no earlier than the last sync.

| case | why it holds |
|---|---|
| Splits, merges, range deletions | Each is part of one batch, so of one record. Records are replayed in order, and each exactly once |
| An idle group, or entries kept for a follower that is far behind | They are copied into the tree once, and read from there. So nothing holds the tail back, and the ring needs no more room for them |
| Deleting entries | The record holds the span. Whether the tree needs a tombstone is decided as the record is applied, from what the tree holds then. Copies into the tree aren't logged, so a replay may decide otherwise |
| A snapshot that Pebble ingests at once | It is durable before earlier batches are in the tree. Pebble does that only if no unflushed batch touches its spans, so replaying them over it changes nothing in it. Its intent is synced first, as before |
| A snapshot that Pebble queues behind a memtable | Only Pebble's log would have recorded it. So its files keep a second name until its receipt is durable, and a replay that meets its outcome without its receipt ingests them again |
| Excises | There are none: a snapshot's files carry range tombstones |
| The mark | The stamp is an ordinary batch, and the mark is set after the sync, as before |
| A sync that failed | The process ends. The next run may see blocks that are only in the kernel's cache, so it writes the last sync's blocks again, and syncs, before it uses them |

**The end of the log.** Each block has a checksum, its own number, the checksum of the block before it, and the number of the first block of its write. Everything before that block had been synced when it was written.
The log ends at the first block that doesn't follow on. Then *every* later block of every file is read, and if one says that the missing block had been synced, the store is damaged.
The file for the next block always exists, so a lost or shortened file is damage too. Only damage within the very last write looks like a torn write. It loses a suffix, stamp included, so the mark no longer proves the disk and its replicas ask their peers.

**A ring and a tree of different moments.** The ring must hold the checkpoint's own record: at that place, with that link's number, which is random for each run. The checksums tie all from the tail to the end to that record.
An older tree is then either brought up to date or found to need blocks that are gone. An older ring is either an earlier moment of the same history or lacks the record. Receipts do the same for snapshots. All this is judged before any file is changed.

**Migration.** Once the cluster's level allows it, the store makes a ring with one empty record, and syncs it. Then one batch, synced through Pebble's log, raises the label's format and writes the first link that names a record. From then on Pebble's log is discarded.
A crash before that batch leaves the old store and a ring that is ignored. A crash after it leaves a new one. No data is moved: the old entries are simply entries that are in the tree already.

## What the argument missed

- **The label.** A history that has lost its *start* leaves one link, like a whole one. What gave it away was that the label, the first thing written, was gone too. The migration wrote a new label, and so hid the loss of Pebble's first log.
  The search that deletes each file in turn found it. The migration now appends to the label, and a label without its first part is damage.
- **Logs were far too long for any ring.** 480 replicas each kept up to 1,024 entries and 128 spare ones, so nearly every entry would have been copied into the tree. A replica now cuts what every member has, once that is 16 KiB.
  The price is that a member which returns on an old copy of its disk nearly always needs a snapshot.
- **Each item was in the ring twice**, in its entry and in the batch that applied it. That batch now holds only the place of the first copy, a *quote*. It is made only if the entry is in the index, with the checksum of the one being applied.
  An entry in the index lies after the tail of every earlier link, so by rule 5 a replay can read it.
- **The ring could itself exhaust a disk.** After a catch-up, a few uncut entries held the tail two memtables back, and nothing more was written to move it. We reasoned that from one failed run in four, and a test of the store now sets it up.
  On a full disk the ring moves its entries into the tree, half a memtable at a time, and removes its spare files. Ten of ten runs passed afterwards.

## Options

| option | why not |
|---|---|
| A store for Raft's logs alone, beside Pebble's log | Two orders, so splits, merges and snapshots would each need a replay of their own. And two syncs (reasoned) |
| One file of a fixed size | `dev` would pay for all of it, and a commit would have to wait for room while holding the lock that freeing it needs. Files that are renamed cost one sync of the folder each, in the background (reasoned) |
| Copying old entries forward in the ring | They would be copied at every lap, and logs for a dead follower have no useful bound (reasoned) |
| `O_DIRECT` | It gained nothing that we could measure, below. Recent entries would need a cache of ours, and some file systems refuse it. So the ring uses only calls that every system has |
| Pebble's `DisableWAL` | It is read as the database opens, and a new cluster gets its level afterwards. Pebble is given files that discard what it writes. That costs a copy and a checksum of each batch, and a sync of the folder for each memtable |
| Waiting for the flush after a queued ingestion | Simpler than ingesting again, but a shard would stop for the flush of up to 256 MiB (reasoned) |
| The prototype's hash table in place of memtables | It has no order, so every scan forced a checkpoint. Much of its 27% was probably there: the skiplist is still a node's largest cost |

One sync of 4 KiB, on ext4 on a busy virtual machine, three runs of 1,500:

| | µs of CPU | bytes charged to the process |
|---|---|--:|
| Append, `fdatasync` | 302, 247, 319 | 4,100 |
| Overwrite, `fdatasync` | 124, 192, 223 | **about 1,000,000** |
| The same, after dropping the file from the cache | 168, 184, 159 | 4,096 |
| `O_DIRECT`, `fdatasync` | 218, 188, 200 | 4,096 |
| `O_DIRECT` and `O_DSYNC` | 103, 198, 192 | 4,096 |

The second row was a surprise. Linux had cached the file in pieces of a megabyte, since it was filled by writes of that size, and counts a whole piece as dirty. So a file is dropped from the cache before it is overwritten, and is not read ahead.

## What each change gains

`heatsink bench disk --mb 250 --memory 256 --parts overwrite`, one run each on a busy machine, so we give no speeds. With 480 partitions and so little data, the first two rows hardly ever cut a log.

| | written for each byte: loading | overwriting | space | most memory, MiB |
|---|--:|--:|--:|--:|
| Before | 4.6 | 5.9 | 5.9 | 375 |
| The ring alone | 4.7 | 4.5 | 6.2 | 364 |
| And early cuts | 3.6 | 4.8 | 1.9 | 353 |
| And quotes | 2.5 | 3.8 | 1.8 | 355 |

All three together, old and new in turn on a 32-core virtual machine, with `--cores 16 --memory 90 --mb 200 --partitions 120 --parts overwrite`. The host was busy during the third pair, which ran out of time.

| | old | new |
|---|---|---|
| Written for each byte, loading | 4.8, 4.8, 4.8 | 2.5, 2.5, 2.5 |
| Overwriting | 6.0, 6.7 | 3.6, 3.7, 3.5 |
| Space | 4.0, 3.4 | 1.73, 1.69, 1.76 |
| Loading, MB a second | 55, 54, 33 | 63, 65, **24** |
| Overwriting, MB a second | 45, 43 | 47, 50, **11** |
| Scanning, MB a second | 144, 152 | **117, 114** |
| Most memory, MiB | 193, 193 | 191, 186 |

**Scans were a fifth slower, and we don't know why.** They don't touch the ring. In the single runs above the new build scanned faster than the old.
We later guessed that half as many flushes gather values less often. But with [today's reading ahead](refilling.md), the store alone scanned 200 MB in 1.2 to 1.3 s with the ring, and 1.3 to 1.4 s without.
That store also showed where a small one's space goes: 1.31 times for the 64 MiB that Pebble keeps above the lowest level, times 1.18 for dead values, plus 0.24 for the ring. The first and last shrink as it grows.
A comparison with 700 MB ran out of time in five runs of six. The sixth, of the new build, wrote each byte 4.5 times and took 1.73 times the items' size.
One run with 940 MB, on a busy machine, gave 4.1 and 1.75, where two earlier ones without the ring had given 8.3 to 8.9 and 2.8 to 2.9.
**Space misses its target of 1.6**, and the bytes written grow with the data: taking the entries' and items' saved copies from the model's 8.3 and 10.2 leaves about 6 at 75 GB, and 8 at 225 (reasoned). The rest is Pebble rewriting values.

**CPU was measured only roughly.** On four cores of a busy machine, nodes took 75, 95 and 93 µs for a request of `bench peak` before, and 80, 69 and 85 with the ring.
On the 32-core machine we stopped the benchmark before it printed its costs. Its peak made 435, 364 and 266 thousand attempts before, and 480, 466 and 200 thousand with the ring; the last pair met the busy host.

**A restart** of the store alone, with 256 MiB memtables and nothing cached, took 2.5 s with small items and 2.2 s with large ones. It read rings of 512 and 832 MiB, and replayed 144 and 222 MiB.
Half of that time is filling the memtable, so a kill with four full ones could take 10 s (reasoned).

**A filter for request IDs.** Looking for a new ID in the memtables was a tenth of a node's CPU at the peak. A Bloom filter now covers just the IDs that are unflushed, so it is small and a replay rebuilds it.
A lookup fell from 5.0 to 2.2 µs (`BenchmarkNewID`, one run on a busy machine). A filter of all IDs would save the rest, but would have to be read from the tree at each start, and would grow with the load.

## Tests

One test runs a node's mix of writes through a migration and round the ring, and opens what a power cut would leave before each call that changes the disk. Some of those lose power again at each call of their recovery.
24 seeds of about 1,100 cuts each passed. Others damage every block of a ring in seven ways, and pair every tree with every ring of twelve moments.

We removed eleven safeguards in turn, such as the sync before a flush. Ten made a test fail. The eleventh, writing the last blocks again, needed a model of the kernel's cache, and has one now.

On real processes, power cuts on ext4 images, old and overlaid folders and full disks gave no wrong answer, and no power cut cost a store.
In the run with repeated cuts, 20 of 12,035 refusals of hot keys were slow. Its four cores were up to 97% busy, and we did not run the old build beside it.

## What it doesn't mend

- **H35** remained for small items, and needed [room to compact in](bugs/h35-a-catch-up-spends-the-disk.md#room-to-compact-in).
- **[H8](bugs/h8-full-disk-and-a-crash.md#what-is-open).** A nearly full node keeps up to 16 MiB of the ring ready, and an exhausted follower could log a short backlog there. But each partition may have 8 MiB in flight, and a node that overran that room could no longer vote.
  That is worse than H8. It needs an allowance that leaders know of, which was not built.
- **[H31](bugs/h31-results-fill-the-disk.md#what-is-open).** Logs for a dead member move into the tree, and would still fill it. They are now [given up](bugs/h31-results-fill-the-disk.md#logs-for-a-node-that-stays-down).

So the compactions of cut logs stay. So does the room that is held beyond the end of Pebble's log, since a store uses that log until its cluster's upgrade is finished.

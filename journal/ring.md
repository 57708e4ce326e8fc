# A log of our own

## The problem

With [values apart from keys](separated-values.md), a model still wrote each byte of items 8.3 times. Raft's entries were 2.2 of those: once in Pebble's log, and once in a blob file that was garbage a moment later.
They were also most of the space of a small store, and the cause of [H35](bug-h35-a-catch-up-spends-the-disk.md), since only a compaction could free them. A prototype that kept them out of Pebble, and could not recover, saved 27% of a node's CPU.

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

# Storage: one Pebble, and what to do when the disk misbehaves

Figures here were taken on a shared, busy machine, and are rough.

## One log for everything

A node keeps every replica's Raft log and data in one Pebble database. Its write-ahead log then
gives the one rule that the rest relies on: a crash loses only a suffix of the batches. A log can't
be cut ahead of what was applied, a split can't be half done, and one sync serves every group.
The price is that each write is stored twice in the same tree. A separate log store would save some
of that and lose the rule. We only reasoned about it.

The rule is tested, not assumed. `store/storetest` drives an engine with random batches, snapshots
and power cuts, and what survives must equal some prefix. The same test runs on Pebble and on the
in-memory engine that the simulation uses, which is why the simulation's disks can be believed.

## Three things that Pebble doesn't do by itself

**An ingested file can outlive earlier batches.** Ingestion may skip the log, so after a power cut
a snapshot could be there while the writes before it were not. `Install` syncs first. With that line
removed, the conformance test fails. (How the replica's own records go with the files, and how flushes are paced, is in
[tail-latency.md](tail-latency.md#the-disks-chores).)

**`Get` ignores the bloom filters of the lowest level.** We had turned filters on and thought it was
done, until we read `file_cache.go`. That default suits keys that exist. But every write first looks up
its request ID, which almost never exists. A million keys, a 32 MiB cache, files in the page cache
(`BenchmarkAbsent`, three runs):

| lookup of an absent key | time |
|---|---|
| `Get` | 8.3 to 9.5 µs |
| an iterator with `UseL6Filters` | 1.8 to 1.9 µs |

On data larger than memory the first would be a disk read for each write. Request IDs use the
second. Items keep `Get`, which stops at the first level that has the key.

**Range tombstones are not free.** Each new one makes the next read sort all those in the memtable
again, so spans of up to 64 keys are deleted key by key. Snapshots under 256 KiB are written as a
batch, since an ingestion costs several syncs. Both thresholds are reasoned, not tuned.

We don't excise. A snapshot's files carry tombstones for their own spans, so an ordinary Pebble
snapshot is a safe view, and unlike an open iterator it pins no memtables during a slow transfer.

## Faults

The hard part was to tell which errors should cost the store. The obvious rule, "on any error, exit
and rebuild", is dangerous: too many open files, or a full disk, can strike all three replicas in
the same minute, and all three would discard their data.

| what happens | what the node does |
|---|---|
| a sync fails, a checksum is wrong, EIO, a table file is missing | exits; the next start moves the store aside and rejoins as a new one. The files are kept |
| any other error | exits, and keeps the store |
| free space falls below `--reserve` | refuses writes, hands over leadership, keeps serving reads |
| no space at all | the write waits and is repeated, underneath Pebble, to which it would be fatal |
| a sync or a read hangs | after 2.5 to 3 s, stops pinging; after 30 s, exits |

We considered a ballast file, to be deleted when the disk fills. It would cost every node its size
for ever and help once. Waiting needs nothing set aside. (That [was not enough](full-disks.md).)

Tried on real file systems, with three nodes and one client writing without a break:

- All three disks (tmpfs) filled to the last byte: writes got 503, reads were served, and writes
  resumed 0.4 s after the space came back. All 1,477 acknowledged items were read back.
- The store itself grew into the reserve: writes were refused until `DeleteTable` made room.
- A node killed and restarted on a disk with no room: it logged that it was waiting, and joined when there was some.
- One disk (ext4) frozen for 7 s: writes to the partitions that it led paused for **3.9 s**. That is
  far longer than a crash costs. We kept it, because the threshold must lie above the slowest sync of
  a disk that is merely busy, or overload would cause elections.

Not solved: with every replica's disk full, `DeleteItem` is refused like any other write.
(That, and the 3.9 s, were mended later: see [bad-disks.md](bad-disks.md).)

## Idle cost

Pebble's compaction scheduler wakes ten times a second, so we use the variant without a ticker.
A shard with nothing due sets no timer. One node of three, over 10 s with no traffic:

| replicas on the node | CPU | resident memory |
|---|---|---|
| 6 | 0.5% of a core | 85 MiB |
| 10,006 | 0.5% | 153 MiB |
| the same, after a restart | 0.5% | 252 MiB |

After `kill -9`, that node was ready in 1.6 to 2.2 s (three restarts), with every replica vetted.

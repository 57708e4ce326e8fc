# Cheaper repairs, restores and backfills

[A lost zone](repair-deadlines.md#on-real-processes) was rebuilt at 23 to 30 MB a second for each survivor, against a target of 50, and requests' p99 rose fivefold. A restore and a backfill were as slow as at first.
All three give way to requests, so their speed is set by the harm that each byte does. The work was therefore to make a byte cheaper.

## A snapshot was written four times

We expected the sender's reads to be the cost, as the last profile had said. But that was taken without traffic. With traffic, snapshots took 11% of the survivors' CPU, both ends together, and compactions 28%.

Pebble puts an ingested file in the lowest level where no file's bounds reach across it. A node's files ran from one of its partitions to the next, across those that it didn't hold, so nearly every snapshot landed at the top.
It also arrives with its values in its tables, and a compaction leaves such values there unless all its inputs are like that. So each level wrote them again. No budget paced that, and it came seconds after the bytes that caused it.

[A model](../experiments/cheaper-repairs/receiving_test.go.txt) fills a store with 600 MB in 60 partitions, and ingests 30 more, with a sixth as many bytes of overwrites. Without the snapshots, those cause 150 to 230 MB of compactions. One run each, except where there is a range:

| option | MB compacted while 300 MB arrive | and in the next 600 MB of overwrites | |
|---|--:|--:|---|
| As it was | 857 to 898 | 2,533 | |
| The first compaction separates a snapshot's values | 638 to 806 | 1,424 | Kept. It helps afterwards |
| Pebble splits the file in the way (`IngestSplit`) | 63 | | Unsafe: see below |
| That file is compacted into two while the snapshot arrives | 1,127 | 2,049 | The compaction queued behind the very ones that it was to prevent, and two thirds came too late |
| The lowest level's files always end where partitions do | 91 | 1,243 | |
| **That, and the separation** | **98** | **1,345** | Chosen |

In the last two, every file landed in the lowest level. The separation gains nothing there within this run, and is for those that land higher: in a store of an earlier release, beside small partitions, or during a compaction of their neighbours.

**`IngestSplit` is one line, and we nearly took it.** But Pebble 2.1 estimates the separated values of each half of a split file by its share of the keys, while it rewrites a blob file by what the whole file refers to.
Once one half has been compacted, the estimate shows garbage that no rewrite removes, and the file goes back in the queue. On a full disk, where a thousandth of garbage starts a rewrite, that would not end (by reading).

**What it costs.** The lowest level has up to two more files for each partition of 2 MiB or more. A snapshot's values are still written once more, when ordinary compactions reach them, which is after the repair and at the pace of writes.

## A snapshot was read three times

A sender takes turns among 100 to 200 blob files, and at its share of the pace reads each at about 40 KB a second. We and Pebble both asked the kernel to fetch up to 256 KiB ahead, which lasted seconds.
A machine that is short of memory drops that before it is used, and then reads every value by itself. `bench disk` imitates such a machine.

Now a run is read 24 KiB at a time into a buffer of the node's own, and the kernel is asked ahead only for a run that is quick ([`readahead.go`](../internal/node/store/disk/readahead.go)). [A model](../experiments/cheaper-repairs/sending_test.go.txt) sends 478 MB in eight streams, at 50 MB a second, on a busy machine:

| | MB read | thousand calls | thousand waits | CPU, s |
|---|--:|--:|--:|--:|
| With the kernel's cache: before, two runs | 763, 801 | 129, 151 | 28, 35 | 4.7, 6.5 |
| After | 535 | 40 | 51 | 4.8 |
| Without it: before, two runs | 1,580, 1,541 | 145, 153 | 101, 117 | 9.2, 11.4 |
| After | 1,030 | 45 | 57 | 5.9 |

**A wrong guess:** we expected half the CPU back from the system calls. With the cache there was no gain in CPU that we could measure. Most of a value's cost is Pebble's block and its place in the cache.
With 1,024 buffers, up to a fifth of the blocks found none free. Sizes from 16 to 32 KiB read about as much. The buffers take up to 48 MiB, once a node has sent eight snapshots at a time.

## A backfill

One partition on a node read 512 KiB of items, which is 200 items of 2.5 KB, and spread their entries over the index's 30 partitions: seven to a log entry. It sent a hundred in a turn of 10 ms, and read again only when all had arrived.

- A step now goes on for up to 16 such reads, each paid for by itself, or until it has 256 KiB of entries.
- A portion grows to four times the size while the index's nodes ask for no long rest, and shrinks when they do.
- Two partitions on a node take steps at once, so one is read while the other is delivered.
- A backfill or a restore may double requests' p99, where other work may raise the p98 by half. In the budget's model that lets it go 2 to 2.5 times as fast.

## A restore

Most of a restore's time was its index's backfill. Most of its harm was the load: 65 MB a second had the nodes writing 850, with their allowance at the floor, and the p99 of writes at 3.7 times the calm.

- **Only the leader was charged**, so at the floor each node wrote three times what the floor means. Now a load pays for its followers, as a backfill does. That makes the load slower whenever requests suffer.
- **The write-ahead log had each item twice.** A write's item is [quoted](ring.md) from its entry, but a load made its rows afresh. Now they are quoted too.

The rest of the cost is that a load goes through the memtable. Having each replica ingest files would write it once, and needs a load that doesn't go through the partition's log. We didn't build that.

## A backup of all tables

208 of 600 stand-in nodes were busy. A count of each node's calls every 5 s showed two causes:

| | nodes busy, after the first two minutes |
|---|--:|
| As it was. Each node served its 1,200 jobs in turn, so none ended for 105 s, and none could begin | 228 to 263 |
| The oldest job first | 244 to 304. Jobs ended steadily, but all the later ones were on the same nodes |
| And tables in the order of their names' hashes | about 540, on a machine so busy that control lost its elections now and then |

Tables with like names were made together, and so placed together. The new order needs level 5, since release 0.4 goes by names to tell which tables' cuts it may release. The published list is still in the order of names.
A client's own jobs still share a node alike, so that a small one needn't wait for a large one.

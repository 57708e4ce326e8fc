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

Now a run is read 24 KiB at a time into a buffer of the node's own, and the kernel is asked ahead only for what a run should read in 200 ms ([`readahead.go`](../internal/node/store/disk/readahead.go)). [A model](../experiments/cheaper-repairs/sending_test.go.txt) sends 478 MB in eight streams, at 50 MB a second, on a busy machine:

| | MB read | thousand calls | thousand waits | CPU, s |
|---|--:|--:|--:|--:|
| With the kernel's cache: before, two runs | 763, 801 | 129, 151 | 28, 35 | 4.7, 6.5 |
| After | 535 | 40 | 51 | 4.8 |
| Without it: before, two runs | 1,580, 1,541 | 145, 153 | 101, 117 | 9.2, 11.4 |
| After | 1,030 | 45 | 57 | 5.9 |

**A wrong guess:** we expected half the CPU back from the system calls. With the cache there was no gain in CPU that we could measure. Most of a value's cost is Pebble's block and its place in the cache.
**And a mistake.** Those rows are of a first version, which asked ahead only from 1.2 MB a second for each run. That left out compactions: one unpaced reader took 2.4 to 2.9 s for 189 MB, where it had taken 1.5 to 2.4.
With the rule of 200 ms it takes 1.9 to 2.0, and without the kernel's cache 2.3 to 2.4 against 3.3 to 3.6. Eight streams of 190 MB then read 256 MB against 360, or without the cache 450 against 722.

With 1,024 buffers, up to a fifth of the blocks found none free. Sizes from 16 to 32 KiB read about as much. The buffers take up to 48 MiB, once a node has sent eight snapshots at a time.

## A backfill

One partition on a node read 512 KiB of items, which is 200 items of 2.5 KB, and spread their entries over the index's 30 partitions: seven to a log entry. It sent a hundred in a turn of 10 ms, and read again only when all had arrived.

- A step now goes on for up to 16 such reads, each paid for by itself, or until it has 256 KiB of entries.
- A portion grows to four times the size while the index's nodes ask for no long rest, and shrinks when they do. This was [later undone](#two-settings-undone).
- Two partitions on a node take steps at once, so one is read while the other is delivered.
- A backfill or a restore may double requests' p99, where other work may raise the p98 by half. In the budget's model that lets it go 2 to 2.5 times as fast. This too was [undone](#two-settings-undone).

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

## On real processes

[`run`](../experiments/cheaper-repairs/run) on an idle virtual machine of 32 cores, with one disk for all six nodes. The old build is `aec8214f`. Every item was checked, and no answer was wrong.

**A lost zone**, with 15,000 requests a second and a tournament. The p99 is of writes.

| MB on a node | build | MB a second for each survivor | p99, ms: calm | rebuilding |
|--:|---|--:|--:|--:|
| 1,300 | Old, one run, on a host that withheld 97 CPU-seconds | 27.9 | 10 | 940 |
| 1,300 | With the gaps and the separation, one run (38 withheld) | 37.9 | 9 | 30 |
| 1,300 | The same on `tmpfs`, one run | 84.3 | 7 | 13 |
| 700 | Old, in turn with the next | 18.4, 19.5, 19.0 | 11, 15, 10 | 2,189, 234, 409 |
| 700 | And the first version of the buffers | 18.2, 19.4, 19.8 | 13, 7, 12 | 1,998, 55, 634 |

The old build refused 62 requests in its first run at 700 MB, and no other run refused any. On the disk, every rebuild outlasted its traffic by 4 to 10 s. **So the target is met only in memory, and at 700 MB nothing was gained.**

**What stood in the way was not the disk**, as we had believed. At 700 MB another process read from it a hundred times a second, and under traffic never waited over 11 ms, while the slowest requests spent up to 3 s in the stage "execute".
The survivors' CPU crept from 10 cores to about 14 of their 16, in both builds, and did so while the rebuild was at its floor. When the traffic ended, compactions ran on for several seconds.

A small copy of that run on a busy machine showed the files that a read must search rising from 3 to 63 in 20 s, while compactions had under 15% of the CPU. Each read then costs more, and requests queue for a runner, which counts as "execute".
We think that one compaction, gathering values from a hundred blob files, held up those of the top level, while memtables of 1 to 4 MiB added one to three layers a second. Memtables of 256 MiB would add one in 45 s.
**That last step is only reasoned**, and we didn't play the same traffic for as long without a rebuild. The next thing to do is that, with `heatsink_node_read_amplification` recorded, and a cache of production's size under a cgroup.
That [proved to be half of it](bugs/f830-flushes-pile-up-behind-one-compaction.md). The rest was that [senders took the cache](bugs/f831-slow-snapshots-take-the-cache.md).

The stage "disk" is only the wait for a sync. A read of the disk counts as "execute" too, so the earlier stalls of 47 to 68 ms "not on the disk" may have been either that or this.

**The end of a rebuild** had two slow parts. Once the traffic stops, the allowance rises by only a twentieth in each 100 ms, which is 6 s from the floor to 160 MB a second. And in one run of three, the last snapshot began 5 s after the others had ended. We didn't trace that. Neither grows with the data.

**A backfill and a restore**, at 1,000 MB on a node and 2,000 requests a second. This is one run, with the long steps and portions of the largest size, and before the other changes to either:

| | rate | p99 over the calm | target |
|---|--:|--:|--:|
| A backfill of 200,000 items | 30,100 entries a second, over 6.6 s. About 4 s of that was work | 1.35 | 49,500 |
| A restore of 500 MB, with its index | 34 MB a second | 3.7 | 45, and 2 |

The old build was not run there, and the final one only on seven cores of an overloaded machine, with 300 MB on `tmpfs`. One run each, over an hour apart and with other changes to nodes between them, so they say little:

| | backfill, entries a second | its p99 of writes, ms | restore, MB a second | its p99 |
|---|--:|--:|--:|--:|
| Old | 6,700 | 5 to 13 | 13.4 | 9 to 168 |
| New | 10,700 | 21 to 35 | 14.8 | 19 to 129 |

**Small items may now cost other requests more.** In three pairs of `bench index --parts backfill` on those cores, before the share of late requests was lowered, the p99 rose 3.4, 4.3 and 3.7 times, against 2.3, 0.8 and 1.8 with the old build.
Two later runs gave 1.4 and 5.5, against 1.9, and took 6.8 and 10.7 s, against 11.2. Both of a node's steps then sent at once, and now only one does. [That was timed later](#two-settings-undone).
Their calms varied severalfold. In the one earlier pair whose time we kept, the backfill took 12 s against 14. On the idle machine the old build's rose 1.7 times, and the new one's run was cut short.

**A zone that returns** ([`returning_test.go.txt`](../experiments/cheaper-repairs/returning_test.go.txt)), with six nodes and a cache of 32 MiB. With 24 partitions, which had missed 0.4 GB, the nodes' memory peaked at 176 to 233 MiB.
With 240, and 4.4 GB, it peaked at 220 to 281. That was a third run, with no limit on the time: on six cores of an overloaded machine, two had not caught up within 90 s.

## Two settings undone

We then timed `bench index --parts backfill --runs 1 --items 300000 --warm-up 2s --calm 6s --surge 10s` alone on an idle machine, in turn with `aec8214f`, with a new seed for each pair. Nothing was refused, and no answer was wrong.

| | p99 in the calm, ms | beside the backfill | ratio | the backfill, s |
|---|---|---|---|---|
| `aec8214f` | 2.97, 2.90, 3.01 | 5.07, 4.39, 4.85 | 1.71, 1.52, 1.61 | 15.5, 15.8, 14.0 |
| With portions that grow and the wider tolerance (`c7c2b7fd`) | 2.33, 2.61, 2.51 | 4.58, 5.21, 4.76 | **1.96, 2.00, 1.89** | 14.3, 12.6, 12.6 |
| `aec8214f`, in a second set | 2.93, 2.90, 2.54 | 4.64, 4.91, 4.36 | 1.58, 1.69, 1.72 | 15.9, 15.9, 14.3 |
| Without those two (`ce27a20c`) | 2.61, 2.82, 2.75 | 4.42, 4.88, **5.28** | 1.69, 1.73, **1.92** | 15.5, 15.4, 13.9 |

The two settings saved about an eighth of the time, and the ratio was higher in every pair. No change may cost bystanders, so [both were taken out](../experiments/cheaper-repairs/bolder-backfills.patch), for restores too. The longer steps and the reading ahead stay.

**The evidence is thin.** One run's 90% interval is about a third below to a half above. In milliseconds the builds hardly differ, since the new one's calm is quicker. And the ratio is still a little higher in every pair without the settings.
They were not timed apart. The rates above for backfills and restores of large items were measured with larger portions, and have not been measured since.

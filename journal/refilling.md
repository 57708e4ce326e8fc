# Refilling a node at the disk's speed

## The problem

A node that returned with an empty disk was refilled at 73 to 83 MB a second, so 225 GB would have left its partitions one failure from an outage for 50 minutes. The disk could do 1,500.
We expected the cure to be smaller files, followers as senders, and more moves. A profile showed that none of those was the limit:

- **Senders waited for the disk, value by value.** A partition's values lie in up to 100 blob files, a few dozen KB in each. Reading ahead began only when a run crossed a 64 KiB boundary, which most never did.
- **Only four snapshots came in at once**, and each spent most of its time waiting.
- **Receivers made a system call for every 4 KiB**, and five files with a sync each for every snapshot, three of them empty or tiny.
- **Under traffic, the [background budget](background-work.md) allowed a quarter of what the disk could do.**

## What was built

| change | why |
|---|---|
| A run in a blob file is read ahead from its second block ([`readahead.go`](../internal/node/store/disk/readahead.go)) | Scans and backups gain too |
| A node sends 8 snapshots at once and receives 16 | To overlap the waits |
| Small spans go in the installation's batch, and files are written by 128 KiB | Two files for a usual snapshot |
| A repair may double requests' tail, where other work may raise it by half | Until it ends, one more failure stops the partition |
| A file has 16 MiB at most, by default ([`staged_tables.go`](../internal/node/store/disk/staged_tables.go)) | Not for speed. The first compaction to reach a file rewrites all of it, and needs that much room |
| A follower sends a snapshot if it can do so faster ([`snapshot_sender.go`](../internal/node/shard/group_snapshot_sender.go)) | One busy leader at the budget's floor would hold up the whole refill |
| Control gives a node 8 large repairs at once, or 32 small ones, where it gave 2 and 16 | For a dead or drained node. A refill in place needs no control |

## Why a follower's snapshot is as safe as a leader's

The leader sends the follower the header that it would have used, less the state. The follower adds its own applied state and streams its own data, if

1. it is in the leader's term, and the last entry that it has applied is of that term;
2. its descriptor is of the generation that the leader named;
3. it has applied all that the leader has cut from its log; and
4. it isn't waiting to rule out that its disk is an old copy.

Only this leader makes entries of its term. So by 1, and Raft's log matching, the two logs agree up to the follower's last applied entry, and all of that is committed. Applying is deterministic, and state and data are read between two batches.
The receiver therefore gets, byte for byte, a snapshot that the leader could have made at that index and a slow network have delayed. It can't tell the difference, and its checks are unchanged: the term, its own recovery, logged splits, the range, and that the *leader's* node is still the same run.

| case | why it holds |
|---|---|
| The follower's disk is old or unproved | What it applied then was committed then, so even its state would be right for its index. It declines anyway, by 4 |
| The partition splits, merges or changes members before the follower reads | The generation differs, and it declines |
| It does so during the transfer | The view is frozen. The receiver replays the change from the log, which the leader keeps, or refuses the snapshot as it would the leader's |
| The leader is deposed or restarts | The receiver refuses an earlier term or run once it has heard of a later one |
| The follower declines, fails, dies or falls silent, or a message is lost | The leader sends the snapshot itself. A lost message changes the peer's epoch, so no timer is needed. Two copies may then arrive, as they always could |
| The follower reports a delivery that didn't happen | That only makes the leader probe. A replica counts for a majority by its own answers alone |

## Why several files are as safe as one

The files of a span carry tombstones that meet end to end, and Pebble ingests them all, with the receipt, in one edit of its manifest. The small spans are in the intent, which is synced first.
So a start that finds the receipt redoes the intent, and has the whole snapshot. One that doesn't has none of it, or [ingests the kept files again](ring.md#the-argument-for-recovery). No record has changed its format.

## Options

| option | why not |
|---|---|
| Always let a follower send | Every follower leads other partitions, so it moves no load, and adds a way to fail (reasoned) |
| Prefer a follower in the receiver's zone | It would save traffic between zones, but only in a drain, and nodes don't know zones (reasoned) |
| Several senders for one partition | They would have to freeze the same index. A node has hundreds of partitions to spread instead (reasoned) |
| Send Pebble's own files | They hold other partitions' keys, and Pebble can't ingest blob files (reasoned) |
| Ingest each file as it arrives | A transfer that fails would leave data to delete, and a replica that is being replaced would be neither old nor new (reasoned) |

## Figures

Old and new in turn, with `heatsink bench disk --mb 1500 --memory 150 --partitions 120 --parts refill --warm-up 2s --calm 5s --surge 6s`, on a quiet 32-core virtual machine whose three nodes shared a disk.
These partitions are six times as large as those that gave 73 to 83, which suits the old build. The whole refill includes the node's start and control's report.

| | old | new |
|---|---|---|
| MB a second, under traffic | 135, 81, 151 | 238, 230, 244 |
| The whole refill | 148, 108, 145 | 220, 198, 220 |
| Ordinary requests' p99, over calm | 1.26, 1.01, 0.95 | 1.40, 1.59, 1.58 |
| Scanning, MB a second | 237, 232, 224 | 266, 275, 229 |
| Loading, MB a second | 67, 71, 74 | 60, 72, 60 |
| Most memory, MiB, with a cache of 75 | 263, 263, 267 | 258, 269, 263 |

We know of no change to loading's path, and the host was busy in the last run, but we didn't rule out a cost there. The first three changes were not measured apart. Together they gave 230 MB a second on four busy cores with no traffic.

**Followers** gain nothing there, since both senders are alike. With `--snapshot-rate 8` on one of them, and no traffic, 1 GB was refilled in 10 s. That node sent 61 MB of the 524 that it led, which would have taken it 62 s.

How late a request may be before a repair gives way, as a multiple of the calm p98. One run each, with `--surge 5s`. So under traffic, this is nearly all of the gain:

| multiple | MB a second under traffic | p99 over calm |
|---|--:|--:|
| 1.5, as for other work | 107 | 1.39 |
| 2.5 | at least 309 | 1.52 |
| no limit | about 430 | 1.72 |

We chose 2. Those clients' p99 includes the router and the load generator, which a refill hardly slows. In the budget's model, which has only the node's own time, 2 already raises the p99 1.9 to 2.4 times.

At the default size, 5.4 GB a node, our one run reached its time limit on a busy host before it had reported on the refill. So that size is unmeasured.

## Tests

Three simulated nodes in four now have a limit on snapshots, so that many are delegated in every family of seeds: about 1,200 in `TestSeeds` alone, and 1,100 among constant splits and merges.
`TestASnapshotOfSeveralFilesIsWholeOrAbsentWhereverThePowerIsCut` cuts the power before each call to the disk, with old keys at every seam.
On real processes, one run each of power cuts on ext4 images, of empty and old folders, and of a full disk broke no promise. Their partitions were too small for several files.

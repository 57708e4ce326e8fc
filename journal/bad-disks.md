# Bad disks, on real processes

[storage.md](storage.md#faults) says what a node was meant to do when its disk fails. Most of that had been tested only against a fake file system, and
control's disk hardly at all. Times here are from a busy machine, with data in memory and the faults injected.

## Breaking a disk without privileges or hooks

A test starts each process under a seccomp filter that hands its `fsync`, `fdatasync` and `sync_file_range` calls to the test (`lab/trap`). The test lets them
run, delays them, holds them or fails them. We considered FUSE and device-mapper, which need more than a user has, and `ptrace`, which stops every call of every thread.
For a full disk, a small `tmpfs` is mounted in a user namespace. A trap doesn't lose the pages of a failed sync, as a real disk may, and doesn't hold up writes.

Failed syncs held no surprise: the node exited, and was refilled. The rest did.

## A leader whose disk stalls

Its followers can commit without it, but the Raft library won't let it apply what it hasn't synced, so it can't answer. The node fell silent after 2.5 s, and was
given up a second later. We had kept that threshold high so that overload would cause no election.

The way out is that a leader has better evidence than a timer: *both followers have synced what it hasn't*. If that lasts for eight inspections, about 0.8 s, it hands over.
That needs no disk of its own, and moves only the partitions that suffer. Applying unsynced entries would have hidden the stall altogether, but the library doesn't allow it with asynchronous writes.

Being overtaken isn't enough. Where every sync takes a second, whoever's began last is overtaken for nearly that long, and leadership would go round and round.
So the wait must also be twice what the followers took.

That left a case that we had dismissed as rare until a test met it. The commit that fills a memtable waits for its log to be closed, and the shard's thread
then can't hand over, or do anything. Lowering the old threshold would not do: closing a log takes several syncs, so a slow disk would look frozen. Instead each
single call on the log is timed, and the node falls silent once one has taken 0.6 s while a commit waits.

The slowest attempt when the leader's syncs hang, three runs each:

| | before | handing over | and silent to all at 0.6 s | and to routers only at 1.2 s (chosen) |
|---|---|---|---|---|
| 2,000 small requests a second | 3.62 to 3.68 s | 0.77 to 0.82 s | not run | not run |
| a memtable fills at once | not run | 3.86 to 4.00 s | 1.56 to 1.68 s | 2.01 to 2.03 s |
| elections in 7 s of that load at a quarter of the rate, with every sync taking 0.7 s (six runs) | not run | 0, but once 2 | 1 to 6 | 0 |

The third column was our first try. No peer was ever given up in it, so we blame the routers: one unanswered ping, and they ask a follower to take over.
We paid 0.4 s to be rid of that. With every sync at 1 s and memtables of 1 MiB there were a few elections with or without the early silence.

## Deleting from a full disk

Deletes were refused like any write, and a leader on a full disk stopped its sweeps, so nothing expired either. Now both may use the reserve, down to a quarter
of it or 256 MiB, whichever is less ([now half](full-disks.md)). Followers say which of the three states they are in, so that a delete can't take one's last byte and stop its reads.

Admitting them frees nothing by itself: a tombstone takes room until a compaction meets its item, and it is writes that cause compactions. So on a full disk each deleted
item's key is compacted at once. In `TestDeletingMakesRoomOnFullDisks` the disks took 185 items of 100 KiB, and 175 once those had been deleted.
Compacting the span of all the deleted keys would be fewer calls, but could need as much room as the store itself (reasoned).

The refusal used to say that the node was too busy. It now says that the disks are full.

## Control

**Full.** etcd ends the process when a write fails, from inside goroutines that can't then be stopped. Watching the free space can't prevent that, since a disk can fill in a
moment. But every start of control is already safe, so on that error the process replaces itself with a new run, which waits for room and says so.

The test then restarted a second process at once, and the catalog stayed down. All three were waiting, their logs were equal, and the tie went to the one with no room.
Now it goes to one that has room. That lets a process's rank rise while others look, so two could each have seen itself as the founder. A founder therefore first shows that it
has stopped waiting, and then looks once more.

**Stalled.** The others elected a new leader by themselves. But the stalled one said that it was "reading the catalog", and would have hung for ever. It now syncs a file every
2 s, says that its disk has stalled, and exits after 30 s, as a node does.

**Corrupt.** This was a wrong answer. etcd's log has checksums, but its database has none. We flipped one bit of a table's name in one of three copies and cut the power. That process founded the
catalog, the others copied it, and `ListTables` returned `uable-0001`. The same bit in a table's seed would have hidden all its items.

Each commit now also writes the sum of all records' hashes. A checksum in each record would have changed their format, and missed a record that is lost or goes back to an older version. The sum is
checked in a stopped member's file before its log counts, and whenever a process is elected. It covers the records, not etcd's own bookkeeping. A copy that rots under a running leader can still be
given to a member that joins; it is then refused, never served.

Reading that code showed that a lone control process with an unreadable log would found an empty catalog, and delete the old one. It now waits for an operator.

## A slow disk passed for a stalled one

`TestSlowDisksCauseNoElection` failed in a later run of the whole suite. One node had logged a stall, and been given up. Its first memtable had filled while every sync took a second,
and closing a log takes several syncs in a row, so one commit lasted the 2.5 s that make a stall. Whether it fills in those seconds depends on the run's seed.

A slow sync that ends now starts the count afresh: the disk is slow, but it answers. The test has a sibling whose writes fill a memtable on purpose. Four runs of the pair, side by side:
two had a failure before, and none after. A hung read on a disk whose syncs are also slow is no longer noticed.

## A shard that is stuck stays stuck

We looked for a way to keep a shard's thread out of the wait for a full memtable, and built none. All of this is reasoned.

- *Commit on another thread.* Reads would have to see the batches that wait, which is a second memtable in front of Pebble's.
- *Hand over from outside the thread.* The handover is a step of the Raft group, and ends the leader's right to mint. Both are the shard's state.
- *Tell peers to stop waiting.* Their second of patience is what lets the leader mint, so it can't be cut short unless the leader is known to have stopped.

With a dozen runnable threads to a core, the slowest attempt of `TestANodeThatIsStuckInItsDiskIsGivenUp` took 1.9 to 4.2 s in 19 runs that passed, and 2.4 to 4.2 s in six of commit a707217.
One more run failed (seed 1898125931). The other two nodes fell seconds behind the load, so the test had not mended the disk after 30 s, and its node exited, as it should.

## A disk that our own data filled to the last byte

That has [a file of its own](full-disks.md).

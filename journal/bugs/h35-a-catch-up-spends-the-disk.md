# H35: a catch-up from the log can leave a disk spent, though much of what it holds is dead

**Fixed**, [below](#room-to-compact-in). Found by a tester. It is older than this release's last fixes.

**How it showed.** Three equal disks were nearly full, with `--reserve 96`. One node was killed, and 48 MB were written until writes were refused. The node came back, and was too full to delete within a quarter of a second.
It held 277 MiB, where a lucky run held 157. A compaction failed every second for the 160 s that it was watched, and the partitions stayed unhealthy. When another node was killed, every delete was refused. That was 4 runs of 12. No answer was wrong.

**Cause.** Traced by logging the inputs of each failed compaction, and the live and stored sizes of logs and items.

1. The other disks are full too, so the returning one is needed, and is sent entries until it is spent (`spares`, in `followers.go`). Each is written twice, to the log and as an item, faster than compactions drop the entries that have been cut.
2. The flushes pile up in Pebble's top level, and it picks them as one compaction. In one run that was 194 files and 96 MiB, with 19 MiB available. A compaction frees nothing until it ends, so it is abandoned, and the same one is picked a second later.
   The logs then took 158 MiB, of which 6 were live.
3. The store's own compactions of cut logs don't help. They aren't tried on an exhausted disk (`cutlogs.go`), and would have to take the overlapping files of the top level with them (reasoned).

**The default reserve is affected.** With `--reserve 256 --cache 256`, 80 partitions, 234 MiB missed and about 300 MiB free, a compaction of 232 MiB kept failing with 54 available, and deletes were refused.
That was one run of four at the default; the others had more room or had missed less. A reserve of several times what a node can miss should be safe (reasoned). All runs were on tmpfs, where a catch-up is very fast.

**Why it stayed open.** No fix was tried at first, since none was small and sure. To send a full disk less would stop the deletes that its majority needs it for ([H7](h7-two-disks-fill-in-turn.md), [H8](h8-full-disk-and-a-crash.md)).
To let compactions take the last of the room would stall the log. A cure would pace a catch-up by the room that the waiting flushes need to be compacted in, or keep compactions smaller than the room that is left.

**Test.** `TestDeletesGoOnAfterANodeHasCaughtUpOnANearlyFullDisk`, on real processes. It is a race, which 2 runs of 4 showed.

**Not settled.** Whether the entries in flight when the disk fills can do the same alone. With room on the other two disks, two runs passed, but so did three with as small a backlog and full ones.

## With separated values and the ring

A test of the store alone overwrites 40 MiB of items on a disk with 22 MiB free and a reserve of 24, and waits whenever the disk is exhausted. These are the MiB that it got through, in two runs:

| items of | before | [separated values](../separated-values.md) | and [the ring](../ring.md) |
|---|---|---|---|
| 100 KiB | 7, 7 | all | all |
| 2,500 bytes | 11, 12 | all | all |
| 400 bytes | 10, 10 | 9, 9 | 18, 18 |

We had expected the ring to end this bug. It was separated values that ended it for large items, since their compactions move only keys. The test on real processes passed four runs of four with the ring, and as many without.
Small items stay among the keys, so the compaction that would drop their old versions still doesn't fit. The ring only keeps their entries out of it.

## Room to compact in

We meant to use the ring's reserved space. But that holds entries, and what filled the disk was old versions of items. The rule that was missing is that *a store can always compact in the room that it has*.
It took four parts. Each of the first three was found by making the store's test harder until it failed, with items of 400 bytes and a reserve of 24 MiB:

| part | the run that failed without it |
|---|---|
| On a nearly full disk, the files of all levels end at the same keys, and a small reserve makes files smaller. A full disk runs one compaction at a time ([`squeeze.go`](../../internal/node/store/disk/squeeze.go)) | 40 MiB of items: the compaction was of all of them |
| What is in memtables counts as taken | Memtables of 6 MiB: four filled before the disk looked full, and their flushes left 58 bytes |
| A full disk compacts every file, though Pebble sees no need | 160 MiB: no compaction failed, but 25 MiB lay one level above the versions that they replaced, for good |
| Room for a dozen files of the lowest level is set aside, if the reserve lacks it | None. Those files grow to 128 MiB, and we didn't build a store that large (reasoned) |

**A wrong guess.** Files first ended where those of the *next* level did. That level is often sparse, so flushes still overlapped in chains, and a run of 80 MiB failed. The keys now come from the lowest level.

**Options.** Our own compaction, by ingesting and excising, would break the views that snapshots and backups read. Small files at every level would need 56,000 for 225 GB. A larger default reserve would stop `dev` on a laptop that is short of room. All three were only reasoned.

**Cost.** A nearly full disk flushes into more files. A full one is busy until it has room or has rewritten everything. Stripes don't help with files that were flushed before another program took most of the disk at once.
The compactions of deleted items and cut logs are now only short cuts. They stay, since a round of a large store would take many minutes to reach them.

**Tests.** `TestAFullDiskCatchesUpOnSmallItems`, `TestAFullDiskDropsOldVersionsUnasked` and `TestRoomThatFlushesAndCompactionsWillNeedCountsAsTaken`.
`TestACompactionThatDoesNotFitLeavesRoomToDelete` now turns stripes and small files off, or its compaction would fit.

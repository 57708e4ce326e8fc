# H1101: a restore that doesn't fit fills the disks, and other tables' writes are refused

**Found by** an independent check of 0.5. It is fixed for a table's items, but not for its global indexes.

**How it showed.** Three disks of 700 MiB were 52% full, and a backup was restored beside its live table. The call was accepted, and within 12 s the disks were at their reserve. The restore stayed `CREATING`. In four periods of 12 s, a small, unrelated table had 50 of 113, 52 of 117, 26 of 116 and 21 of 115 writes refused with "The disks that hold this key's partition are full". `status` named only the held-up restore, and showed every node as `up`. Deleting the copy ended it at once. It showed in 3 runs of 3.

**Cause.** `Shard.LoadItems` (`internal/node/shard/backup.go`) stops only when disks are full, which is where clients' writes stop too. `partitionMap.place` (`internal/control/controller/table_partitions.go`) uses the backup's size to count partitions, and not to choose or check disks. Moves, in contrast, stop at 80% (`internal/control/placement/disks.go`). By reading, `ImportTable` and `restore-all` load in the same way.

**Fix.** A load is refused while a majority of its partition's disks are over 90% full, or are full (`Space.TakesLoads`). Followers say so by the flag that they already had for a history that fills them, so no format changes.
The restore waits, `status` gives the reason, and it goes on once there is room.

| option | why not |
|---|---|
| Stop at 80%, where moves do | A lost cluster that was 85% full couldn't be restored onto disks of the same size. And control moves nothing off a disk until it is 90% full, so the restore would wait even beside an empty node |
| Wait while any one of the three disks is that full | One small disk would stop a restore that two can take |
| Reject a restore that can't fit | Control doesn't know how well the items compress, nor an import's size, and nodes can be added meanwhile |

These were reasoned, and not tried.

**Cost.** A restore that would have ended with its disks between 90% and full now waits for more room.

**What is left.** One disk of a partition's three can still be filled. In a large cluster two such disks could share another table's partition. The backfill of a restored table's global indexes stops only at full disks, which is [H1510](h1510-a-restores-indexes-fill-the-disks.md).

**Tests.** `TestARestoreLeavesTheLastTenthOfMostDisksAndGoesOnOnceThereIsRoom`. `TestARestoreThatDoesNotFitLeavesRoomForOtherTablesWrites` runs [the restore](../../e2e/scripts/limits/restore_fills_the_disks.py) on real processes, and takes over a minute.

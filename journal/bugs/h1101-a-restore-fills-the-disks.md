# H1101: a restore that doesn't fit fills the disks, and other tables' writes are refused

**Found by** an independent check of 0.5. It is open.

**How it showed.** Three disks of 700 MiB were 52% full, and a backup was restored beside its live table. The call was accepted, and within 12 s the disks were at their reserve. The restore stayed `CREATING`. In four periods of 12 s, a small, unrelated table had 50 of 113, 52 of 117, 26 of 116 and 21 of 115 writes refused with "The disks that hold this key's partition are full". `status` named only the held-up restore, and showed every node as `up`. Deleting the copy ended it at once. It showed in 3 runs of 3.

**Cause.** `Shard.LoadItems` (`internal/node/shard/backup.go`) stops only when disks are full, which is where clients' writes stop too. `partitionMap.place` (`internal/control/controller/table_partitions.go`) uses the backup's size to count partitions, and not to choose or check disks. Moves, in contrast, stop at 80% (`internal/control/placement/disks.go`). By reading, `ImportTable` and `restore-all` load in the same way.

**Ideas for a fix,** none of them tried. Stop loads where moves stop, and give that as the restore's problem. Reject a restore that plainly can't fit: control knows the backup's size and the disks' room.

**Test.** `TestARestoreThatDoesNotFitLeavesRoomForOtherTablesWrites` is marked. It runs [the restore](../../e2e/scripts/limits/restore_fills_the_disks.py) on real processes, and takes over a minute.

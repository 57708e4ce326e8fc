# H1019: a move ignores the stored results of writes, and fills its target's disk again and again

**Found by** an independent check of 0.5. It is open.

**How it showed.** Fifty items of 20 KB took 7,000 updates with `ReturnValues=ALL_NEW`. A node was then drained, onto one with 104 MiB above its reserve. Control took the partition for 977 KiB, though its snapshot was about 140 MB, and ordered the move. The target's disk reached 103%, and was full 12 times in 40 s. A full node hands over its leaderships, and takes no writes for its other partitions. The drain didn't end. It showed in 2 runs of 2. With as many bytes in items, nothing moved, and `status` named the obstacle.

**Cause.** Placement's size is the items plus the history (`tellPlacement` in `internal/control/controller/table_partitions.go`). A snapshot also holds up to 52 minutes of request IDs and their results (`partition.Spans`). `partition.StoredBytes` leaves those out too, and by it `StageInReserve` and `shouldGiveUp` judge whether a snapshot fits. So do the estimates of a repair's time. [H31](h31-results-fill-the-disk.md) has the other ways in which results fill disks.

**Ideas for a fix,** none of them tried. Count the results' bytes in the partition's state as they are filed and forgotten, and report them, which needs a new level. Or have the leader report the store's estimate for the partition's spans.

**Test.** `TestAPartitionsSizeCountsTheResultsThatItsSnapshotHolds` is marked. A partition that counts 20 KB holds 2 MB.

# H1018: a returning node never catches up, because its snapshots fill its disk together

**Found by** an independent check of 0.5. It is open.

**How it showed.** Three nodes held eight partitions of 70 MiB. One node was stopped while each partition took 60 MB of overwrites, and was then started again. Its disk was 60% full, with over twice the largest partition free above `--reserve`, as [H31](h31-results-fill-the-disk.md) advises. After 45 s no partition was healthy. The node had received 1,600 MiB, installed no snapshot, and been `disk-full` seven times.

It showed in 2 runs of 2 with `--snapshot-rate 50`, which stands in for larger partitions, and in neither of 2 with a larger disk. With default flags, one run was still stuck at 60 s, and two escaped after 26 and 41 s. In a smaller run, neither a restart nor a larger reserve helped.

**Cause.** `receive` (`internal/node/snapshots.go`) admits up to 16 snapshots, and `makeStage` reserves no room for them. They share the pace, so all are partly staged when the disk reaches its reserve. `staged.Add` (`internal/node/store/disk/stage.go`) then fails for each, and all are discarded. Two seconds later the disk has room, and all begin again. By reading, a node needs 16 GiB free at the default size of a partition.

**Ideas for a fix,** none of them tried. Reserve a snapshot's size when it is admitted, and refuse as busy one that doesn't fit beside those under way. That needs a true size ([H1019](h1019-moves-ignore-writes-results.md)). Or, when the disk fills, discard only the least advanced.

**Test.** `TestOfSnapshotsThatDoNotFitTogetherOneArrives` is marked. It stages eight snapshots at one pace, on a disk with room for two.

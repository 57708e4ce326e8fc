# H1018: a returning node never catches up, because its snapshots fill its disk together

**Found by** an independent check of 0.5. It is fixed.

**How it showed.** Three nodes held eight partitions of 70 MiB. One node was stopped while each partition took 60 MB of overwrites, and was then started again. Its disk was 60% full, with over twice the largest partition free above `--reserve`, as [H31](h31-results-fill-the-disk.md) advises. After 45 s no partition was healthy. The node had received 1,600 MiB, installed no snapshot, and been `disk-full` seven times.

It showed in 2 runs of 2 with `--snapshot-rate 50`, which stands in for larger partitions, and in neither of 2 with a larger disk. With default flags, one run was still stuck at 60 s, and two escaped after 26 and 41 s. In a smaller run, neither a restart nor a larger reserve helped.

**Cause.** `receive` (`internal/node/snapshots.go`) admits up to 16 snapshots, and `makeStage` reserves no room for them. They share the pace, so all are partly staged when the disk reaches its reserve. `staged.Add` (`internal/node/store/disk/stage.go`) then fails for each, and all are discarded. Two seconds later the disk has room, and all begin again. By reading, a node needs 16 GiB free at the default size of a partition.

**Fix.** A snapshot is refused as busy unless its partition's size fits above the reserve, beside what those under way have yet to bring (`disk.Arrivals`).
One that is alone is always tried, since its items may compress. So is one that writes wait for.
The size can be too small ([H1019](h1019-moves-ignore-writes-results.md)). So with under 1.25 times the reserve free, every snapshot but the oldest is discarded. That must come before the disk is full, which stops the oldest too.

Either rule alone would do less, by our reasoning. Sizes alone fail when they are wrong. Giving way alone lets the others begin again at once, and leaves the oldest a sixteenth of the pace.

**Cost.** A node with little room takes fewer snapshots at once.

**Tests.** `TestOfSnapshotsThatDoNotFitTogetherOneArrives` stages eight of unknown size at one pace, on a disk with room for two. `TestASnapshotBeginsOnlyIfItFitsBesideThoseUnderWay` has their sizes.

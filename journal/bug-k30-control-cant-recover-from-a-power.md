# K30: control can't recover from a power cut while its best log is on a full disk

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`. It has not been shown on real processes.

**Other waits for room.** Control can't recover from a power cut while the process with the best log has a full disk. A node can't even delete while another program keeps filling its disk.

One or two faults. Source: `docs/promises.md`.

**The cause** of control's part is that a restart of the catalog makes a new etcd member beside the old one, which takes about 170 MiB.

**The fix.** With under 8 GiB free, a control process holds that room in a file, `BALLAST`, as a node does. It gives that up only when it lacks room to start and nobody leads (`TestControlsBallastLetsItRecoverOnAFullDisk`).

**A disk that never had 400 MiB free got no ballast.** Of the 170 MiB, 122 were two empty segments of etcd's log. Segments now have 8 MiB, so the ballast is about 80 MiB, and a member and its ballast together fit where a member alone did.
A disk gets its first log only if both fit, and the ballast is taken before the member serves. The first try left that to the periodic look at the disk, and the test's power cut came sooner.
The tests are `TestControlRecoversFromAPowerCutThoughItsDiskIsFull` and `TestControlHasABallastOnTheSmallestDiskThatItStartsOn`, on real processes.

**What it costs.** A first start needs 150 MiB, where it needed 139. On a disk that has filled, control writes at most 16 MiB more of log before it must wait, where it had up to 122.

**What is open.** A program that keeps filling a disk takes any room that a node or control gives up, so a second power cut finds no ballast (`TestControlRecoversFromTwoPowerCutsThoughItsDiskIsKeptFull`, marked). Nor is there one on a disk that was already full at the upgrade.
To prevent that, Pebble and etcd would have to write inside files that they already hold, which was not tried.

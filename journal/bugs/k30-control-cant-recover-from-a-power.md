# K30: control can't recover from a power cut while its best log is on a full disk

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`. It has not been shown on real processes.

**Other waits for room.** Control can't recover from a power cut while the process with the best log has a full disk. A node can't even delete while another program keeps filling its disk.

One or two faults. Source: `docs/promises.md`.

**The cause** of control's part is that a restart of the catalog makes a new etcd member beside the old one, which takes about 170 MiB.

**The fix.** With under 8 GiB free, a control process holds that room in a file, `BALLAST`, as a node does. It gives that up only when it lacks room to start and nobody leads (`TestControlsBallastLetsItRecoverOnAFullDisk`).

**What it costs.** Such a disk is full about 190 MiB sooner.

**What is open.** A disk that never had twice that free gets no ballast (`TestControlRecoversFromAPowerCutThoughItsDiskIsFull`, marked). And a program that keeps filling a disk takes any room that a node or control gives up. To prevent that, Pebble and etcd would have to write inside files that they already hold, which was not tried.

**A fix that was undone.** Of the 170 MiB, 122 are two empty segments of etcd's log. With segments of 8 MiB, and a ballast of 80 MiB taken before the member served, the marked test passed, and so did one on a disk of 151 MiB.
But `TestControlWaitsForRoomAndRejoins` then failed in four runs of five. A lone process whose disk fills spends its ballast at once, merely to resume, and so never says that the disk is full. That also leaves nothing for a later power cut.
And a reviewer read that on a disk of 150 to 175 MiB, a process that merely restarted would wait behind its own ballast for as long as another led. What may spend the ballast has to be settled first.

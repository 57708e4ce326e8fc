# H1020: a refill onto a disk without room is never moved elsewhere, even by `drain`

**Found by** an independent check of 0.5. It is fixed.

**How it showed.** One node of six came back with an empty `--dir` on too small a disk. The others had room, one of them in its zone, and `--grace` was 5 s. Its six partitions kept two replicas for the 78 s watched. `status` showed `disk-full`, "6 replicas moving" and "three again in about 42 s", and named no obstacle. `drain` changed nothing. Once the node was stopped, they were healthy in 12 s.

It showed in 3 runs of 3. In one the disk had room for three of the six replicas, and none arrived ([H1018](h1018-snapshots-fill-the-disk-together.md)). A node that kept its data on an equally full disk was healthy in 6 s.

**Cause.** A leader begins a refill whatever the disk's state, and begins it again as soon as it has given it up (`refillEmptied` in `internal/node/replica/membership.go`). So control always sees a refill. `mayLeave` (`internal/control/placement/refills.go`) lets one go only if its node has a backlog of them, and ignores `mustEmpty`. By reading, a larger node keeps its last 8 to 32, and `heatsink move` is refused for a partition that is refilling.

**Fix.** A refill leaves a node that is being drained, or has been full for the grace period, as that node's other replicas do (`wantsNoRefill`). It then needs no target that is as good as its own node, and if none has room, `status` says so.

**What is left.** `heatsink move` is still refused for a partition that is refilling.

**Test.** `TestARefillLeavesANodeThatIsFullOrDraining`.

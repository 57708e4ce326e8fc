# K13: no command recovers a partition from its one surviving replica

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`. It has not been shown on real processes.

**Two of a partition's three disks are lost or rolled back before a repair.** This is beyond the brief's promise. But if two are gone, no command brings the partition back from the third. If two nodes set their stores aside, the only copies of the latest writes may be in `damaged-*`.

Loss; several faults. Source: `docs/runbooks/power-cut.md`, `docs/runbooks/disks.md`.

## The fix

`heatsink salvage` lists the partitions that have two disks replaced or declared lost, and does nothing until each table is named with `--accept-loss`. Control then chooses two nodes, and the last replica writes them straight into its descriptor as voters (`replica/salvage.go`).
They have no data, like members of a piece who have missed its split, so they can elect only the survivor. It commits its whole log, which keeps a write that it had logged without hearing of the commit, and sends them snapshots. [D256](d256-salvage-stores-a-failed-write.md) narrowed that, and now [the operator decides](../doubtful-writes.md).

- The generation, term and replica IDs leap by 2²⁰. So a lost disk that returns finds itself removed, however far it had got.
- The survivor may lack a transaction's decision, and would have answered *aborted*, which is [K4](k4-lost-table-undoes-transactions-elsewhere.md) again. It begins a new epoch, and answers *outcome lost* for an earlier attempt that it has no commitment of.
- A survivor that has missed a split holds more than the lost partition. If all of that is lost too, it is salvaged whole.

Making the survivor the only voter was the other way. But a group can only replace members, so that needed a way to add them, in the leader and in placement.

**Tests:** `TestATableIsSalvagedFromItsLastReplicas` on real processes, `TestAPartitionIsSalvagedFromItsLastReplica`, `TestNothingIsSalvagedThatMayBeAlive` and `TestASalvagedAnchorAbortsNoEarlierAttempt`. The simulation salvages nothing.

**Cost:** it needs level 4. A router that has yet to learn a salvaged partition's epoch, and dies in its first attempt there, leaves locks for an operator though they could have been aborted.

## A survivor that has missed a split

At first it was refused if another piece lived elsewhere, since its generation would have displaced that one. It now applies its whole log on the spot, keeps the lost pieces as partitions of their own, and deletes the rest, all in one batch (`SalvagePieces`).

- It may hold several lost pieces with a healthy one between them, and has only one chance to keep them. So control's order names the other partitions that have a member on that store, up to 128 on each side, and their slices of the budget.
- It gives up only hashes whose partition has no member on its store. If one has, and isn't lost, it refuses until that partition is back or lost too.

Logging a split instead was rejected: until that applied, a descriptor of the new generation would cover the healthy pieces, and control would believe it.

**Tests:** `TestPiecesAreSalvagedFromAReplicaThatMissedTheirSplit` on real processes, `TestAReplicaThatHasMissedASplitIsSalvagedForOnePiece`, `TestASalvagedPieceLeavesTheOneThatHasMovedAlone` and `TestASalvageGivesUpNoHashThatAnotherPieceNeeds`.
`TestNothingIsSalvagedThatMayBeAlive` used to want a refusal of the very order that the second of those wants obeyed. Its order now says that the other half still has a member there, as control's would.

**Cost:** the shard does nothing else while it applies that log. An order is up to 8 KB longer.

## The limit

A node that has missed a split deletes its whole old range when it hears that the first piece has moved off it, or takes a snapshot of any piece. It then holds nothing of the others until each has been sent.
If one of them has lost both its other disks by then, there is nothing to salvage, though an old copy would have been better than none. The author of the fix above found this on the shard's stage.

Refusing the snapshot would leave a healthy piece on two copies for the sake of a lost one. Keeping the rest needs an owner for data outside any replica's range, as [H4](h4-piece-waits-for-its-parent.md#what-is-open) does. That was not tried.

**An attempt.** We had a replica ignore its removal while it held more hashes than the descriptor that removed it. That one line passed the marked test, and the shard's others. But two new stories showed why not to keep it.

- If every piece has moved off the node, nothing ever deletes the replica. It was still there after 10 minutes.
- A snapshot of a healthy piece still deletes the lost one.

## How it ended

The dropped range is a limit, and not fixed. It takes two lost disks of three, the copy was an old one, and `salvage` says that nothing is left. A fix is possible, and [the challenge](../limits-challenged.md#k13) says what it would cost.

**Test.** `TestAPieceThatAReplicaHasDroppedOutlastsOneLostDiskButNotTwo` replaces the two marked tests.

# K13: no command recovers a partition from its one surviving replica

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`. It has not been shown on real processes.

**Two of a partition's three disks are lost or rolled back before a repair.** This is beyond the brief's promise. But if two are gone, no command brings the partition back from the third. If two nodes set their stores aside, the only copies of the latest writes may be in `damaged-*`.

Loss; several faults. Source: `docs/runbooks/power-cut.md`, `docs/runbooks/disks.md`.

## The fix

`heatsink salvage` lists the partitions that have two disks replaced or declared lost, and does nothing until each table is named with `--accept-loss`. Control then chooses two nodes, and the last replica writes them straight into its descriptor as voters (`replica/salvage.go`).
They have no data, like members of a piece who have missed its split, so they can elect only the survivor. It commits its whole log, which keeps a write that it had logged without hearing of the commit, and sends them snapshots.

- The generation, term and replica IDs leap by 2²⁰. So a lost disk that returns finds itself removed, however far it had got.
- The survivor may lack a transaction's decision, and would have answered *aborted*, which is [K4](bug-k4-lost-table-undoes-transactions-elsewhere.md) again. It begins a new epoch, and answers *outcome lost* for an earlier attempt that it has no commitment of.
- A survivor that has missed a split holds more than the lost partition. It is refused unless all of that is lost too, since its generation would displace a healthy piece.

Making the survivor the only voter was the other way. But a group can only replace members, so that needed a way to add them, in the leader and in placement.

**Tests:** `TestATableIsSalvagedFromItsLastReplicas` on real processes, `TestAPartitionIsSalvagedFromItsLastReplica`, `TestNothingIsSalvagedThatMayBeAlive` and `TestASalvagedAnchorAbortsNoEarlierAttempt`. The simulation salvages nothing.

**Cost:** it needs level 4. A router that has yet to learn a salvaged partition's epoch, and dies in its first attempt there, leaves locks for an operator though they could have been aborted.

## What is open

The survivor that is refused above still holds the lost piece's items. To salvage it, the replica would have to give up the rest of its range, and unless the lost piece is the first, move its log to that piece's ID. That was not tried.
`TestAReplicaThatHasMissedASplitIsSalvagedForOnePiece` is marked for it.

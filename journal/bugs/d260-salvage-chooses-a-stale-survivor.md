# D260: a salvage could choose the staler of two survivors

**Found by** an independent tester, from reading. Only control's test shows the old choice. On real processes, with a move held up by a slow snapshot, the fixed salvage took the newcomer and kept the latest write in 2 runs of 2.

**How it would show.** A node is down, and its replica is moving to another. Before the move ends, the other two disks are lost, and the first node returns. The salvage took that one's old copy, and deleted the newcomer's, which had every write.

**Cause.** Control took the member that had joined first, so as to choose the same one whichever nodes were up.

**Fix.** Both must be up or declared lost. Control asks each for the end of its log, and takes the later (`survivors.go`). A new control process chooses the same, since a salvaged replica's term has leapt.

At first the older one was still taken if it has missed a split and is a member of another piece that has neither a leader nor a newcomer with its data. It would delete that piece on being sent this one. Now [it goes first, for that piece alone](../doubtful-writes.md#each-piece-takes-its-latest-copy).

**A wrong first fix.** It spared only a piece that had already been given to the older one. An independent tester had two pieces moving at once, and on real processes the salvage of the first destroyed the only copy of the second, in 2 runs of 3. The second took the older one even if the newcomer had every piece, and held to a choice that had been refused. So a table's choices are now made together, and afresh after a refusal.

**Cost.** Two more calls for such a partition, and a wait for a newcomer that is down. Without `--accept-loss`, the command still names the older one, since nothing has been chosen yet.

**Tests.** `TestTheFresherOfTwoSurvivorsIsSalvaged` and `TestAPartitionIsSalvagedFromItsNewcomer`.

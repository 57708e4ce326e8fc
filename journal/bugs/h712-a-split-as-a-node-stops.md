# H712: a split just before a planned reboot left its pieces waiting for a dead node

**Found by** the simulation's planned reboots, in seed 42000000015, after other changes had reshuffled it. The cause is as old as seals, and the runbook listed it as a limit.

**How it showed.** One node was down, and another rebooted. Three partitions that they shared served nothing until the dead node returned.

**Cause.** The leader had offered the stopping node a seal, and then split the partition 0.95 s later. A split drops the seals. The node stopped 20 ms after the split was committed, before it had asked for those of the pieces.

**Fix.** The rule of [H44](h44-a-move-beside-a-dead-voter.md) now covers splits too: a leader that has been asked for a seal, while another voter is down, proposes none until the node is back (`needsSeal`).
It now also lapses once the node that asked is no longer a voter, or else a later death could hold up splits for half an hour. When a seal is confirmed has not changed.

**Tests.** `TestASealedNodeCountsThoughASplitWasOrderedBesideADeadOne` fails without the fix. In `TestAReplicaWithASplitInItsLogWritesNoSeal` the leader now forgets the request for a seal, or it wouldn't split. That test still catches a replica that seals without reading its log.

**Cost.** Such a split is put off, and the partition has no majority for most of that time anyway. A merge, or a split that was proposed before the request came, can still leave no seal, as the runbook says.

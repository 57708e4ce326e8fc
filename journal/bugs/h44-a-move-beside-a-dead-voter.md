# H44: a planned reboot just after another node's death waited for that node

**Found by** the simulation's planned reboots, in [three seeds of 1,000](../seals.md#a-move-beside-a-dead-voter).

**How it showed.** A node died, and another rebooted 0.3 s later. A partition that they shared served nothing until `trust-disks`.

**Cause.** Its third voter was being moved, since control takes 3 s to learn of a death. A group that is changing its voters gives no seal, and the stopping node didn't wait for one.

**Fix.** A leader that has been asked for a seal, while another voter is down, gives no newcomer the place of a running one until the node is back (`wouldSpoilSeal`).
And if the voters are already changing, a node that stops for a reboot waits for that to end, within the second that it already had for seals.

We first held every such move back for 10 s after any death. That stopped ordinary moves beside a node that was down, as a dozen of the shard's stories showed.

**Tests.** `TestASealedNodeCountsThoughARunningVoterWasOrderedToMoveBesideADeadOne` and `TestANodeThatStopsForARebootWaitsForAChangeOfVotersToEnd`.

**Cost.** Such a move is put off, and may have to begin again. A stop for a reboot can take up to a second longer. A change of voters that outlasts that second still leaves no seal, as the runbook says.

# D9: a former member's old disk vouched for a member's, and strong reads were stale

**How it showed.** While c was away, a partition moved from a to d. Then a and b came back on copies from before the move. The three answered each other, elected a leader and served
a counter at 1 after two acknowledged writes, with control up and knowing better. Only b was a member with an old disk.

**Cause.** A recovery counted any answer that had a descriptor, even from a replica that was itself asking what it had forgotten.

**Fix.** An answer says whether its sender *vouches*: it has forgotten nothing, or has since heard from all who could remind it. If any voter doesn't, the asker also needs control's descriptor.
An answer that lacks the field doesn't vouch.

A first version let a replica vouch only once its recovery had ended, which takes a leader. That was more than the argument needs, and made `TestOldDiskSupportsNoCandidateBelowItsFloor` wait for control.

**Control's word can be stale too.** It hears of a move by a report, up to a second later, or never if it is down. But it orders every move to another node. So it now commits the newcomer's
address with the partition's record before it sends the order (`invite`), and before it vouches for a descriptor it asks every node that it has invited, and every learner (`vouch`).
If one of them is down, the replica waits, and `heatsink status` names that node. A record from 0.2 has no such list, so a move that was under way at the upgrade is covered only if its learner had been reported.

**Cost.**

- When two of a partition's nodes reboot together, it serves only once control does. `trust-disks` ends that wait like any other, without control. A process that is restarted with proof asks nobody, as before.
- So a power cut takes longer to get over. On six nodes and three control processes, all started at once with no marks, 48 partitions all had leaders after 2.1 to 2.5 s, where it had been 0.6 s.
  For 1,000 partitions it was 3.0 to 4.5 s, where it had been 0.7 s. (Three runs each, on four cores of a busy machine.) A shard asks for at most 256 replicas a second, so more partitions take longer still.
- A partition that was being moved when the power failed also waits for its newcomer. So does one whose move was ordered and never began, until its descriptor next changes.
- One more write to the catalog for each move.

**Tests.** `TestAFormerMembersOldDiskDoesNotVouchForAMembers`, `TestAFormerMembersOldDiskRevivesNoOldGroup`, `TestAVoterThatIsStillAskingVouchesForNobody` and `TestControlVouchesForNoDescriptorThatAMoveMayHaveOutdated`.
Stories in which two nodes reboot now give control's word (`answerFromControl`).

**Not covered** (reasoned). Two *members* that are put back together look just like a power cut. A write that only they held is gone, and nothing that is left knows of it.

**What attacking the fix found.** Any descriptor from control counted as its word, even one that was sent to have tombstones or a dead replica collected, for which no newcomer is asked. So did one that was meant for the node's previous run.
On the stage either let the old group elect a leader. The word now names the run that asked (`vouched_to`), and counts for no other. `TestOnlyControlsWordToThisRunEndsItsWait`.
The list of invited nodes was followed through splits and merges by reading only, and no hole was found.

# F135: two leaders minted one slice of a budget for 93 ms

**Found by** the simulation, in seed 34000500003 at `705c5e6c`. It has not been shown on real processes.

**How it showed.** A leader that had been cut off came back. It answered its successor's heartbeat, and 2 ms later voted for the third member, which couldn't reach that successor. Both of those then minted.

**Cause.** The heartbeat gave the successor a [grant](../minting.md), but the old leader stepped down only as that turn ended. Noting how far it had minted itself, it wiped the grant out.

**Fix.** A resignation leaves a successor's grant alone. That one leaves any further successor at least as much.

**Cost.** Such a replica keeps its successor for 175 ms, as other followers do.

**Wrong guesses.** Sparing a grant of a later term than the leader's changed nothing, since that term has moved on by then too. Its unit test passed all the same.
The fix was also undone once, because seed 7 of `TestLeadersLeaveANodeWhoseLinkStaysSlow` failed with it. It had only shifted that run's timing, and led it to [a case of F12](f12-slow-recovery.md#a-slow-node-that-comes-back) that shows without it too.

**Test.** `TestADeposedLeaderKeepsItsGrantToItsSuccessor`.

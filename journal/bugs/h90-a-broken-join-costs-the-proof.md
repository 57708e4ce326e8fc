# H90: four control processes of five waited if one rebooted during a second founding

**Found by** a test of five processes that [failed once](h16-three-of-five.md).

**How it showed.** The catalog was founded a second time, and its founder rebooted while two others were still joining. All four then waited for the fifth, and advised `trust-disks`.

**Cause**, from that run's account and the code. A process lost its proof as it began to join, since its old log doesn't hold the new member's promises. If the join broke off, it waited as if it had rebooted. But it had been running all along, and still had both logs.

**Fix.** A process that has served since it started counts as proven while it waits, unless it has found its log damaged (`hasKept`). It offers its best log, as it would on an operator's word.

**Tests.** `TestAProcessThatHasServedKeepsItsProofThroughABrokenJoin` fails without the fix. `TestFourOfFiveServeThoughOneRebootsAsTheFourthJoins` has lost its mark, but it also passed 16 runs of 16 before the fix. So the wait itself was not reproduced.

**Cost.** None.

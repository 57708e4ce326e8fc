# F1206: before `upgrade --finish`, a power cut under load left a gap though all clocks were right

**Found by** an independent check of [one clock for writes](../one-clock-for-writes.md), on real processes.

A leader logs that it guesses, and withdraws that once the clock shows it right. Release 0.5 can't apply a withdrawal, so at level 5 the seconds up to the next round were refused.

**Fix.** The leader leaves the note out of its own shipments instead, if it is the partition's only one, and the partition hasn't changed. The note stays in the state until a manifest has that round, so a successor still refuses those seconds.

**Test.** `TestBeforeAnUpgradeIsFinishedOnlyGuessesThatWereWrongCostSeconds`

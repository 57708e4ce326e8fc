# F1203: with half of the nodes lost, nothing could be restored to a time

**Found by** an independent check of [one clock for writes](../one-clock-for-writes.md), on real processes.

Three nodes were declared lost, and three new ones joined. Every restore to a time waited for most of the six. Release 0.5 accepted it.

**Fix.** A node that is declared lost has no vote, on this clock or on time to live. At least three still count: with two, the first version would have started from one slow clock. And half of the nodes overlap any majority that has had a setting, so with half heard, the seconds up to the wall clocks' last agreement are offered. Later ones, and all with fewer heard, wait until nodes return, are replaced or are declared lost. The latest time never waits for that.

**Tests.** `TestEarlierSecondsCanBeRestoredWhileHalfOfTheNodesAreUnheard`, `TestANodeThatIsDeclaredLostIsNotInService`

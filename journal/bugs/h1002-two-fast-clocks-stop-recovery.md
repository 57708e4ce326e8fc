# H1002: two clocks that were fast for 5 s stopped recovery for a day

**Found by** the same review as [D1016](d1016-two-slow-clocks-hide-a-lead.md). Two idle nodes of six were a day fast, and no write was misdated.

**Cause.** Control judged every table by the second fastest raw clock in the cluster, and refused all up to that when it fell.

**Fix.** No wall clock moves a timestamp any more, and the detectors are gone: see [one clock for writes](../one-clock-for-writes.md).

**Tests.** `TestNoWallClockMovesAWritesTimestamp` has the leader's part, `TestNoWallClockMovesATimestamp` the nodes' and control's, and `TestClocksThatGoWrongCostNoSecondAndSpoilNoRestore` the shipper's with those.

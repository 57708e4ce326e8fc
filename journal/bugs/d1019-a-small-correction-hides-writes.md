# D1019: after clocks were put back by 2 s, a restore lacked writes

**Found by** the same review as [D1016](d1016-two-slow-clocks-hide-a-lead.md). The manual stated it as a limit.

**Cause.** The detectors ignored a lead of up to 3 s, which a late report could feign.

**Fix.** No wall clock moves a timestamp any more, and the detectors are gone: see [one clock for writes](../one-clock-for-writes.md).

**Tests.** `TestNoWallClockMovesAWritesTimestamp` has the leader's part, `TestNoWallClockMovesATimestamp` the nodes' and control's, and `TestClocksThatGoWrongCostNoSecondAndSpoilNoRestore` the shipper's with those.

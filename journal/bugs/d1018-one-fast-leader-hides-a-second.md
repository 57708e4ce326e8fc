# D1018: one clock that was 1 s fast made a restore lack a second of writes

**Found by** the same review as [D1016](d1016-two-slow-clocks-hide-a-lead.md).

**Cause.** Reports make the other members' clocks seem slow, so a leader preferred its own wall clock if that was up to 2 s ahead of theirs.

**Fix.** No wall clock moves a timestamp any more, and the detectors are gone: see [one clock for writes](../one-clock-for-writes.md).

**Tests.** `TestNoWallClockMovesAWritesTimestamp` has the leader's part, `TestNoWallClockMovesATimestamp` the nodes' and control's, and `TestClocksThatGoWrongCostNoSecondAndSpoilNoRestore` the shipper's with those.

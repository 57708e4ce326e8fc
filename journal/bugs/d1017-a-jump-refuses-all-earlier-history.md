# D1017: a jump of 8 s made a table's earlier history unrestorable for good

**Found by** the same review as [D1016](d1016-two-slow-clocks-hide-a-lead.md). Two idle nodes were an hour slow, and the other four 8 s fast for 3 s.

**Cause.** When clocks fell, control refused the seconds from the slowest of its span on, and stored that. A history that 0.5 has cut in this way stays cut, since nothing tells its false refusals from its true ones.

**Fix.** No wall clock moves a timestamp any more, and the detectors are gone: see [one clock for writes](../one-clock-for-writes.md).

**Tests.** `TestNoWallClockMovesAWritesTimestamp` has the leader's part, `TestNoWallClockMovesATimestamp` the nodes' and control's, and `TestClocksThatGoWrongCostNoSecondAndSpoilNoRestore` the shipper's with those.

# D1020: after fast clocks and a stop of all processes, a restore lacked 15 s of writes

**Found by** the same review as [D1016](d1016-two-slow-clocks-hide-a-lead.md). It is what the fix of [D881](d881-a-lead-that-nobody-saw-end.md) left.

**Cause.** The clocks stayed 15 s fast for several rounds, and the outage outlasted the lead, so no process saw them fall.

**Fix.** No wall clock moves a timestamp any more, and the detectors are gone: see [one clock for writes](../one-clock-for-writes.md).

**Tests.** `TestNoWallClockMovesAWritesTimestamp` has the leader's part, `TestNoWallClockMovesATimestamp` the nodes' and control's, and `TestClocksThatGoWrongCostNoSecondAndSpoilNoRestore` the shipper's with those.

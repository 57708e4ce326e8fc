# D1016: a restore lacked 12 s of writes, since two slow clocks elsewhere excused a jump

**Found by** a review of the design, on six nodes. Two that held none of the table were an hour slow. The table's own were 12 s fast for 3 s. A restore to 7 s after their correction succeeded, without 12 s of acknowledged writes.

**Cause.** Control forgave any lead within the span from the second slowest to the second fastest clock. On three nodes that span is zero, so no test had one.

**Fix.** No wall clock moves a timestamp any more, and the detectors are gone: see [one clock for writes](../one-clock-for-writes.md).

**Tests.** `TestNoWallClockMovesAWritesTimestamp` has the leader's part, `TestNoWallClockMovesATimestamp` the nodes' and control's, and `TestClocksThatGoWrongCostNoSecondAndSpoilNoRestore` the shipper's with those.

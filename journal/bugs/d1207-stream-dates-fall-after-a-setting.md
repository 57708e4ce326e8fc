# D1207: stream records' dates fell just after `trust-clocks`

**Found by** an independent check of [one clock for writes](../one-clock-for-writes.md), on real processes.

Nodes used a new setting at once, and routers heard of it up to 2 s later. Meanwhile they dated new records by the old lead, a second later than the date at which they then stood still.

**Fix.** A read of the history tells the node's setting. A router that is behind answers a 503 instead of records. That costs up to 2 s after a setting, or as long as the router is cut off from control.

**Left**, and only reasoned: a router and a whole group that have all missed the setting still date by the old one.

**Tests.** `TestAReadOfTheHistoryTellsTheClocksSetting`, `TestARouterThatHasMissedASettingOfTheClockDatesNoRecord`

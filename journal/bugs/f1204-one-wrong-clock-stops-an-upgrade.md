# F1204: one slow clock stopped recovery while nodes were upgraded before control

**Found by** an independent check of [one clock for writes](../one-clock-for-writes.md), on real processes.

A new node under control of 0.5 took the clock only if its wall clock fitted the median. One that was 1 s slow never did, so its partitions shipped nothing, and `status --check` never passed.

**Fix.** It takes the median itself, once that has kept pace with its monotonic clock for 2 s. One answer may be late by any time, but hardly by the same time for so long. The node is then late by a report's usual delay.

**Test.** `TestANodeWithAWrongClockTakesASteadyMedianFromAnOldControlProcess`

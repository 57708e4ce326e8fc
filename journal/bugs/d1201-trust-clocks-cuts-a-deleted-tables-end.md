# D1201: after `trust-clocks`, a deleted table's latest restore lacked its last writes

**Found by** an independent check of [one clock for writes](../one-clock-for-writes.md), on real processes.

Clocks stepped by 2 s, a table took 100 items and was deleted, and the clock was set. `UseLatestRestorableTime` then gave 1 item of 101. The setting refused the window's last seconds, and "latest" meant the last that was left.

**Fix.** A history is whole whatever the clock does, and its end needs no date. So a deleted table's latest restore ends there (`shipped.End`). Making that second restorable by its date too would have been less code, but that date is the one in doubt.

**Test.** `TestADeletedTablesLatestRestoreHasAllItsWritesThoughTheirSecondsAreRefused`

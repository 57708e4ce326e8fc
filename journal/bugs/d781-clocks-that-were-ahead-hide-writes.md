# D781: after clocks had been ahead, restores lacked every later write

**Found by** an independent tester, with `e2e/scripts/recovery/clocks_that_were_ahead_hide_writes.py`.

Timestamps never fall, and each round of shipping dates every partition. The nodes' clocks were a day ahead for 4 s. For the next day every second was then said to be restorable, but a restore to it held the table as it was when the clocks jumped. The clocks were right by then, `heatsink status` was healthy, and no alert fired, since the rounds were whole and the latest time was not behind.

## The fix

A partition tells control when its clock leads its members' by over 15 minutes, which is as much as routers allow a signature. The window then records a span, from its last whole round to that clock, whose seconds can't be restored or exported. The lag counts from the span's start, so the alert fires, and `heatsink status` gives the cause and the end.

Clocks that are slow now look the same to a partition, and machines that boot in 1970 must not hide a month of good seconds. So the partition says nothing if its clocks are behind a date that has surely passed. And control believes it only if the table's clocks have leaped by at least half that much, against the time that it has measured.

| option | why not |
|---|---|
| End the window | The history is whole. And it would be ended again each round, with a new base each time. |
| A smaller tolerance | Machines whose clocks stay two minutes apart would have no recovery at all, and not one that is two minutes off. |
| Let commit times fall | An item's later write would be restored without the rest of a transaction that came before it. |
| Map each second to a timestamp, with the cluster's lead | It would keep those seconds restorable. But every node would have to date by that lead, and all tables would have to share it. Not tried. |

## What is left

The seconds are refused, and not made right: such a table has no new restorable time until the date has caught up, which can take half a year. A lead of under 15 minutes still misdates writes by that much, for that long. And a window that ends while the clocks are still wrong keeps its false end.

**Tests.** `TestSecondsAreNotRestorableWhileWritesAreDatedAhead` has fast and slow clocks, and `TestAPartitionTellsWhenItsClockLeadsTheDate` the partition's part.

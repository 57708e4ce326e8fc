# D1202: a reboot of every machine ended a dispute, and misdated seconds were then restored

**Found by** an independent check of [one clock for writes](../one-clock-for-writes.md), on real processes.

The clock was 15 s from the wall clocks, and a second was refused. After a power cut the clock started from them, so they agreed with it, and that second was restored 15 s wrong. Only control's memory had held the dispute.

**Fix.** The record that nodes save has the dispute, and they save it as soon as that changes. A clock that starts anew in a dispute keeps it until it is set. Setting it unasked was the other way, but that needs level 6, and gives up seconds without an operator.

**Cost.** If a reboot is what corrects the wall clocks, `trust-clocks` is needed all the same, and so `upgrade --finish` before it. A step in the last second or two before a power cut goes unseen.

**Test.** `TestADisputeOutlastsAnyRebootUntilTheClockIsSet`

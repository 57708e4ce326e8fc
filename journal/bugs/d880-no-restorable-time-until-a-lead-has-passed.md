# D880: after clocks were ahead, a table has no new restorable time until the lead has passed

Timestamps never fall. If most of a partition's nodes were a day ahead for a moment, its writes are dated a day ahead until that day has passed. [D781's fix](d781-clocks-that-were-ahead-hide-writes.md) refuses those seconds, so for that day nothing later can be restored or exported. The records of its stream have that date too. `heatsink status` says until when, and the alert on the lag fires.

A table that is restored from a backup starts with new timestamps. On real processes, such a copy was restorable within seconds while its original waited. A transaction with a table that leads would pass the lead on.

[A smear](d781-clocks-that-were-ahead-hide-writes.md#restorable-again) ended the wait, and was taken out.

**Fix.** All of that was release 0.5. Wall clocks no longer move timestamps, and if the cluster's clock started ahead, `trust-clocks` gives timestamps a lead over their dates: see [one clock for writes](../one-clock-for-writes.md). A table still waits out a lead that 0.5 gave it, or [that a leader guessed](h1200-a-guess-that-was-ahead.md).

**Test.** `TestSecondsAreRestorableSoonAfterALargeLead`.

# D1028: while one table had a partition down, deleting another lost its last changes

**Found by** an independent check. The restore had none of the last 20 items.

**Cause.** The table that was down made every round take 3 s, and the shipper then rested for 5. The deletion waited only 5 s in all.

**Fix.** [A deletion waits for its history](../deleting-with-a-history.md), for as long as that takes.

**Test.** `TestADeletionWaitsForItsHistoryWhateverHoldsThatUp`.

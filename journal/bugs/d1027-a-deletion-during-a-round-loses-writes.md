# D1027: with 30,000 tables, a deleted table's last writes were lost

**Found by** an independent check. The histories of 8 of 20 deleted tables ended up to 60 s early, with no fault.

**Cause.** A deletion waited 5 s for rounds, and the round in hand took 15.

**Fix.** [A deletion waits for its history](../deleting-with-a-history.md), for as long as that takes.

**Test.** `TestADeletionWaitsForItsHistoryWhateverHoldsThatUp`.

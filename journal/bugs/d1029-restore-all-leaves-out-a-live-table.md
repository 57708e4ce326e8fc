# D1029: `restore-all` left out a table that still took writes

**Found by** an independent check. With a store that was 0.1 s away, the other table was restored with its half of each transaction, and the command succeeded.

**Cause.** The manifest said that the table was gone after the second that its catch-up had shipped. It went on serving for up to 5 s.

**Fix.** [A deletion waits for its history](../deleting-with-a-history.md), for as long as that takes. It takes no writes meanwhile, so that second is its last. Below level 6, the manifest gives the time at which the deletion was noticed.

**Test.** `TestADeletedTablesTimelineSaysUntilWhenItMayHaveExisted` and `TestADeletionWaitsForItsHistoryWhateverHoldsThatUp`.

# H1341: a standby stopped if it had to delete an index during another one's backfill

**Found by** an independent check of the fix of D1043. It took no fault.

**Cause.** Only one index can be made or deleted at a time, and the follower took that `LimitExceededException` for final.

**Fix.** It waits. The table's stream stands still meanwhile, which its lag shows. Deleting the unfinished index first would be quicker, and was not tried.

**Test.** `TestAnIndexIsDroppedOnceAnotherHasBeenMade`.

# F45: a router took the wait for a dead router's lock for overload

**Found by** [an outside check of transactions](../transactions-checked.md#f45-shared-reads-are-refused-behind-a-dead-routers-lock), whose page has the first three causes.

**How it showed.** After those were mended, 2 to 7 calls of 1,200 were still refused as `hot-key`, on 5 seeds of 100.

**Cause.** A leader warned routers only of calls that came once a lock was 30 ms old. In all five traces, one to six earlier calls stayed in the router's window. As they aged it shrank to as few as two places, of which a hot key gets only a part.

**Fix.** A call that has waited 30 ms for a lock is sent back with the same warning. At first every such call was. An independent tester of the fix noted that a large one would then save up for the ceiling twice,
so one of over 8 units, or one that has waited for tokens, now stays (`TestLargeWritesThatMeetALockPayTheCeilingOnce`).

**Cost.** Such a call takes one more round trip, passes admission again, and so counts twice toward the ceiling and its key's heat.

**Test.** `TestNoRouterTakesTheWaitForALockForOverload` passes on all 100 seeds. This last part was never shown on real processes.

# D1130: a batch was throttled, though an earlier attempt had stored one of its items

**Found by** an independent check, on real processes, in 3 runs of 3.

**How it showed.** A router was cut off from control while a table was deleted and made again. A `BatchWriteItem` named a hot key in one table, and an item in the new one. Its first attempt, through another router, stored that item, and the answer was lost. The retry went through the stale router and was throttled, which says that nothing was stored.

**Cause.** The old table answered that it was gone, so nothing was checked for its entry. With no entry processed, the call's answer was the first entry's error, and the hot key's table sorted first.

**Fix.** If nothing is processed, a deleted table outranks a throttle in any call that may have been sent before. The call begins again with the next table of the name. It gets a 503 if the router can't learn of one, and an SDK's retry gets a 500 if there is none. That costs one more look-up, and only in this case.

**Left alone, from reading.** `refuseUnlessSeen` throttles a single write without an inquiry if its key doesn't fit the router's schema, or the router won't take its ID. Another attempt may have met neither obstacle. This has not been shown.

**Test.** `TestABatchIsNotThrottledOnTheWordOfADeletedTable`.

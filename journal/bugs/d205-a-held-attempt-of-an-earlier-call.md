# D205: an earlier call's held attempt was stored after a later call was throttled

**Found by** an independent tester of [the fix of D52](d51-an-attempt-that-was-given-up.md).

**How it showed.** Two SDK calls under one ID were throttled in one second, and the first one's second attempt then arrived.

**Cause.** The leader remembered only the first call, and that attempt followed it.

**Fix.** Once two calls have been throttled in a second, no attempt of that second is served.

**Cost.** A sound attempt that was signed in that second is refused too.

**Test.** `TestNoAttemptFollowsTwoCallsThatWereThrottledInItsSecond`.

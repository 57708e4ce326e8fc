# D204: a stored write's repeat can be throttled if its client's clock is fast

**Found by** an independent tester of [the fix of K16](k16-repeated-first-attempt-throttled-but-stored.md).

**How it showed.** A clock was 10 s fast. Its writes were stored, a surge began, and their repeats were throttled.

**Cause.** The router took a write's age from its date, and so looked only at the last second's hints.

**Fix.** A write that is dated ahead is always checked, which costs a fast clock about 8 ms for each refusal. A repeat that comes just as its date does is open, as a part of K16.

**Test.** `TestAProxysRepeatOfAFirstAttemptIsNotThrottledIfStored`.

**How it ended.** Fixed, with K16: [every throttled write that has an ID is checked](../checking-every-throttle.md).

# D203: a late copy of a write that a router has shed can be stored

**Found by** an independent tester of [the fix of K16](k16-repeated-first-attempt-throttled-but-stored.md).

**How it showed.** A proxy held one copy of a first attempt until the other had been throttled, and the key had cooled.

**Cause.** A write that is shed unasked leaves no denial.

**Fix.** One that a proxy has marked is now always checked. The rest is open, as a part of K16.

**Test.** `TestAProxysRepeatOfAFirstAttemptIsNotThrottledIfStored`.

**How it ended.** Fixed, with K16: [every throttled write that has an ID is checked](../checking-every-throttle.md).

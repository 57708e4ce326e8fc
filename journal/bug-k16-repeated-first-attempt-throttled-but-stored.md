# K16: a proxy's repeat of an SDK's first attempt can be throttled, though the write is stored

The documents had called this a limit. **Shown on real processes by** an independent tester of the promises, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** wrong answer.

**Promise:** P60.

**What it takes:** a hot key, and a write that is sent through two routers in turn with one `amz-sdk-invocation-id` and `attempt=1`, as a proxy that retries would.

**Expected:** the first result, or a 503.

**Got:** `hot-key`, with the write stored: 3 of 80 writes in the first run.

**Runs:** 3 of 3. The control, in which the repeat says `attempt=2`, passed 2 of 2.

**Cause:** `mayRepeat` (`internal/router/dynamo/attempts.go:51-53`) is false for `attempt=1`, so the router throttles without asking the leader.

**It is open.** No fix has been tried. `TestARepeatedFirstAttemptIsNotThrottledIfStored` shows it.

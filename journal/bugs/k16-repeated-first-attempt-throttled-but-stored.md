# K16: a proxy's repeat of an SDK's first attempt can be throttled, though the write is stored

The documents had called this a limit. **Shown on real processes by** an independent tester of the promises, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** wrong answer.

**Promise:** P60.

**What it takes:** a hot key, and a write that is sent through two routers in turn with one `amz-sdk-invocation-id` and `attempt=1`, as a proxy that retries would.

**Expected:** the first result, or a 503.

**Got:** `hot-key`, with the write stored: 3 of 80 writes in the first run.

**Runs:** 3 of 3. The control, in which the repeat says `attempt=2`, passed 2 of 2.

**Cause:** `mayRepeat` (`internal/router/dynamo/attempts.go:51-53`) is false for `attempt=1`, so the router throttles without asking the leader.

## The fix

A router must go on shedding a hot key's first attempts by itself. Each used to draw a random lot, so one copy could win and the next lose.

- **The lot now comes from the request ID**, hashed with the table's seed. All copies draw the same one, at any router.
- **A router keeps a key's last 24 hints.** It throttles a first attempt unasked only if its lot has lost under every hint since the attempt was signed, and would lose even if half as many again were let through. Then no router with those hints has passed a copy on.
- **Every other throttle of a first attempt is checked**, as a retry's is. That covers the leader's own refusals, a full window, the first second of a surge, and a date in the future.
- **So is every first attempt that a proxy has marked**, with `Via`, `Forwarded` or `X-Forwarded-For`. A storm behind such a proxy costs what a storm of retries does.

| option that lost (only reasoned) | why |
|---|---|
| Check every first attempt | A storm would cost its leader a lookup and nine logged bytes for each request, however large it grew |
| Each router remembers the IDs that it has sent | The repeat goes to another router |
| Leaders push the IDs that they have stored | The repeat can outrun the push, unless each write waits for every router |
| Draw lots from the ID, and keep no hints | The share rises as a surge begins, which is just when proxies time out |

**Cost.** A checked refusal takes about 8 ms, as [measured for retries](d51-an-attempt-that-was-given-up.md#what-it-costs), and is a 503 if the leader can't be asked. By arithmetic, a steady storm has about as many checks as its key is served writes.
A table that is over its budget has one for each refused write. A client whose clock is slower than the hints reach back is always checked.

**Tests.** `TestAProxysRepeatOfAFirstAttemptIsNotThrottledIfStored` and `TestALotHasLostThroughoutOnlyIfEveryHintOfItsAgeShedIt`.

## What is open

These need a proxy that sets none of those headers. An independent tester found the last three by reading the fix.


An independent tester of refusals judged that this shows no fix to be impossible: checking every first attempt, if only at routers behind a proxy, would close it and cost nothing but speed.
- Two routers have different hints, since one has just connected. The first copy passes that one, and the other sheds the second. `TestNoRouterIsSureOfALotThatAnotherLetsThrough` shows it.
- A write that is shed unasked leaves no denial. So a copy that was held up can be stored later, once its key has cooled.
- A client's clock is fast by about as long as the proxy waits, so that the repeat looks new.
- A batch's first attempt is throttled undecoded, and so unchecked, while its table is very far over its budget.

Checking every first attempt would close them, at the cost that the table gives.

**An attempt.** With every first attempt checked, `e2e/scripts/retries/late_copy_of_a_shed_write_is_stored.py` found 0 of 38 throttled writes stored, against 29 of 34 without. It takes one line: `showsRepeats` returns `mayRepeat`.
It was not kept, since routers are required to shed first attempts by themselves, and three tests hold them to that: `TestARefusalAllocatesNothing`, `TestOnlyARetryOrAProxiedBatchIsTooDearToThrottle` and the first one above. Its cost in a full storm was not measured.

## How it ended

Fixed. [Every throttled write that has an ID is checked](../checking-every-throttle.md), so all four cases are gone, and so are the lots and the past hints.

**Tests.** `TestAProxysRepeatOfAFirstAttemptIsNotThrottledIfStored`, `TestABatchFarOverItsBudgetIsThrottledOnlyIfNoAttemptWasStored`, and on real processes `TestNoLateCopyOfAShedWriteIsStored`.

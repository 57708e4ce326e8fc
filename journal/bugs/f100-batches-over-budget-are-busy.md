# F100: batches far over a budget got a 503 in place of `table-budget`

**Found by** an independent tester of [the fix of K16](k16-repeated-first-attempt-throttled-but-stored.md), which caused it.

**How it showed.** 1,344 of 1,424 refusals of first attempts were `busy`.

**Cause.** A router that won't decode a batch can't check it, and every first attempt had come to need a check.

**Fix.** Such a batch needs one only if it may be a retry, or a proxy has marked it.

**Test.** `TestOnlyARetryOrAProxiedBatchIsTooDearToThrottle`.

**A doubt.** `experiments/refusals/batches_over_budget.py` (at `539f7ade`) passed once after the fix. It then failed in an independent tester's one run at `9ceb035f`, on overloaded cores: 107 of 236 refusals were `busy`. That was not traced. In two later runs, on busy cores too, none of 4,817 refusals was `busy`.

**Later.** Once [every throttled write was checked](../checking-every-throttle.md), this would have come back. So such a batch is now decoded, and its items' leaders are asked. First attempts and retries alike get `table-budget`. The test is now `TestABatchFarOverItsBudgetIsThrottledOnlyIfNoAttemptWasStored`.

# F100: an SDK's batches get a 503 when their table is far over its budget

**Found by** an independent tester of refusals, at `c780d16c`. The fix of K16 caused it.

**How it showed.** With no fault, 32 clients sent first attempts at batches of 100 KB to a budget of 100. Most refusals were `busy`, and not `table-budget` (P14). At `27c4f313` none was.

**Cause**, from reading. `mayRepeat` now holds for first attempts, so `weighMany` turns their throttles into 503s, as it already did for retries.

**Script.** `experiments/refusals/batches_over_budget.py`. It showed in 3 runs of 3, and not in its control.

# H128: a large item in many local indexes can't be deleted on a small budget

**Found by** an independent tester of refusals, at `c780d16c`. The fix of H82 left it.

**How it showed.** On a write budget of 50, an item of 150 KB gained five indexes' keys one by one. Its deletion was then too large ever to serve, short of a budget of 73.

**Cause**, from reading. `indexUnits` keeps the price within the ceiling, but not within 10 s of the budget.

**Script.** `experiments/refusals/item_too_dear_to_delete.py`. It showed in 2 runs of 2, and not in its control.

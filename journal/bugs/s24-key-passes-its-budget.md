# S24: a key raises its budgets past `--max-budget`, for good

**Found by** an independent tester of clients, at `27c4f313`. Release 0.3 has it too.

**How it showed.** A key with a limit of 250 units moved 200 from a table to its global index in one `UpdateTable`. A second call, 0.4 s later, raised the table again. Both succeeded, and after five such pairs all was `ACTIVE` with 1,204 units. It takes no fault.

**Cause**, from reading. `allowAll` in `control/controller/limits.go` sets the table's decrease against the index's increase, though the old budget is held until the table is `ACTIVE`. Meanwhile `usage` counts `Held` both before and after a change, so raising the table again seems to add nothing, and isn't checked.

**Script.** `experiments/sdks/key_passes_its_budget.py` (at `539f7ade`). It showed in 3 runs of 3, and in none of 3 controls.

**The fix.** The check now counts what each table will hold while it is `UPDATING`, which is the larger of its old and new usage. So one table's decrease pays for no other's increase. The same goes for partitions.

**What it costs.** A key at its limit needs two calls to move budget to an index.

**The test.** `TestAKeysLimitsCountItsIndexes`. The script passes too.

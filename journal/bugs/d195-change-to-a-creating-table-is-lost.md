# D195: a lost catalog drops the protection and tags that a table got while it was CREATING

**Found by** an independent tester of old catalogs, at `017e3059`.

**Promise:** P62. It is a part of [K2](k2-old-catalog-undoes-a-change.md) that its fix left, so `27c4f313` has it too.

**How it showed.** With two nodes of four paused, a new table stayed `CREATING`. `TagResource`, and an `UpdateTable` that turned deletion protection on, each got a 200. Control's folder was emptied. The table came back with neither, and `DeleteTable` deleted it.

**Cause.** The escrow holds a pending table's `Settings`, and `lifecycle.renewSettings` issues no second version while the table is `CREATING`. So the change is only in the catalog, and neither receipt notices.

**Script.** `experiments/escrow/change-to-a-creating-table-is-lost` (at `539f7ade`). With `--control` control keeps its folder, and it passes.

**Fix.** The escrow also holds the table's present description, until a partition has logged settings that have it.

**Cost.** None.

**Test.** `TestAChangeToATableThatIsBeingCreatedIsKept`.

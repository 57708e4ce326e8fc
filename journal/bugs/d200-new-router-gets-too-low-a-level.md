# D200: after an emptied catalog, a new router rejects transactions as if an upgrade were unfinished

**Found by** an independent tester of old catalogs, at `c780d16c`.

**Promises:** P13, P104 and P106. `27c4f313` has it too.

**How it showed.** Control restarted on an empty folder, and a router restarted with it. That router answered a sound `TransactWriteItems` with a `ValidationException`, which SDKs don't retry: "Transactions need cluster level 3". It did so in about two restarts of eight, and soon served again. It first showed in `experiments/escrow/torture` (at `539f7ade`).

**Cause,** by reading. `Watch` gives out keys as soon as the escrow has caught up. The catalog takes its level from the nodes only at the next `Levels.review`, so the router is told too low a level with them.

**Script.** `experiments/escrow/new-router-gets-too-low-a-level` (at `539f7ade`). With `--control` control keeps its folder, and it passes.

**Fix.** The catch-up ends by taking the level from the nodes, and `Watch` reads the level after its commit.

**Cost.** None.

**Test.** `TestAnEmptyCatalogHasItsLevelBeforeRoutersGetKeys`.

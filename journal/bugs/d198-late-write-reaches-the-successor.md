# D198: after an old catalog, a late write from a fast clock reaches the next table of its name

**Found by** an independent tester of old catalogs, at `c780d16c`.

**Promise:** P57. It is [K17](k17-late-delete-table-deletes-its-successor.md) for writes, and `27c4f313` has it too.

**How it showed.** A client whose clock was fast deleted an item. The table was deleted, the catalog went back, and a new table took the name and got that item. A copy of the `DeleteItem` then got a 200, and deleted it.

**Cause.** A deleted table's last writes (`earlierWrites`) are not in escrow. An old catalog bars only what was signed before it began to run.

**Script.** `experiments/escrow/late-write-reaches-the-successor` (at `539f7ade`). With `--control` control keeps its folder, and it passes.

**Fix.** The escrow holds the date of each recently deleted table's last write, and the next table of that name refuses all that was signed by then.

**Cost.** After the going back, that table stays `CREATING` until the date has passed.

**Test.** `TestATableRefusesItsPredecessorsWritesFromAFastClockAfterAnOldCatalog`.

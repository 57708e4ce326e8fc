# D167: `import --from` gives an on-demand index a write limit that the source lacks

**Found by** an independent tester of clients, at `27c4f313`. Release 0.3 has it too.

**How it showed.** The table had a write limit of 3,000 and over a page of items, and its index had no limit. The copy's index got a limit of 3,000. When both tables were raised to 6,000, the source's index followed and the copy's didn't.

**Cause**, from reading. `addIndex` in `importer/indexes.go` lowers the index to the table's budget and then removes the limit. Control's `noLower` keeps a budget that is over the default as the index's own limit.

**Script.** `experiments/sdks/import_changes_budgets.py` (at `539f7ade`). It showed in 3 runs of 3, and in none of 3 controls.

**Fix.** An index keeps a removed limit only if that was above its table's budget, which it would get anyway.

**Cost.** None.

**Test.** `TestAnIndexKeepsARemovedLimitOnlyIfItsTableHasLess`.

# D187: a stopped import's late batch overwrites the import of another export

**Found by** an independent tester of backups, at `7b20ed6e`, by reading the fix for [K11](k11-an-import-that-is-begun-afresh.md). Release 0.3 has it too, but its documents warned of it.

**How it showed.** An import was killed while a proxy held a batch. Its checkpoint was deleted, and a newer export was imported with no warning, though the table had the first import's tag.
The batch then undid both the newer export's item and the application's acknowledged write. The tag stayed on the table.

**Cause.** `announce` (`internal/cli/importer/unfinished.go`) ignores a tag that has another export's digest.

**Script.** `experiments/restores/late_batch_of_another_export.py` (at `539f7ade`). It passes with `--control`, which imports the same export again.

**Fix.** An import refuses to start while its table has the tag of another export, and says how to remove that.

**Cost.** Two exports can't be imported into one table at once.

**Test.** `TestAnotherExportIsRefusedThoughTheStoppedOnesCheckpointIsLost`.

**Since then** [an import makes its own table](../imports.md), which has replaced this fix. Its test is now `TestAnImportFillsNoTableButItsOwn`.

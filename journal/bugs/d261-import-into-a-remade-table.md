# D261: a stopped import's late writes could land in a remade table, or after a fresh `--from`

**Found by** an independent tester of [K11's fix](k11-an-import-that-is-begun-afresh.md), on real processes. Release 0.3 has it too.

**How it showed.** An import was killed while a proxy held a write. Its table was made again, or the folder of `--from` was lost, and the command was run again. The late write then undid the application's change, or brought back a deleted item, in 3 runs of 3 each.

**Cause.** A write names its table, but all that told of a stopped run went by the table's ID, and the tag went with the table. `--from` had no tag at all.

**Fix.** A fresh run looks in its checkpoint for unfinished runs of the same export or source into other tables, and sends each item under their IDs before its own. It can't use theirs alone, since a table stores nothing under an ID that its predecessor had seen.
`--from` makes its ID from the two tables' IDs, so losing the checkpoint no longer loses that. K11 rejected this for exports, where a second import would write nothing in silence. A copy is verified, and so fails instead.

**Cost.** Each item is written once more for each such run that the checkpoint has. If a copied table is emptied item by item and copied again at once, that fails, and says to delete the table.

**Tests.** `TestAnImportIntoARemadeTableLeavesNoStoppedOnesBatchAbleToLand` and `TestACopyThatIsBegunAfreshLeavesNoStoppedOnesWriteAbleToLand`.

That fix and its tests have since been replaced: see [K11](k11-an-import-that-is-begun-afresh.md).

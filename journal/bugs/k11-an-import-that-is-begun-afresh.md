# K11: an import that is begun afresh can be overwritten by a late batch of the stopped one

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`.

**A stopped import can overwrite later writes.** If its checkpoint is deleted and it is begun afresh within 15 minutes, a batch that a router still holds can land late.

Loss; operator's action and a delayed request. Source: a warning in `docs/migration.md`.

**How it showed.** `e2e/scripts/imports/late_batch_of_a_stopped_import.py` holds a batch in a proxy. It undid the application's write.

**Cause.** Only the checkpoint knew the IDs of the stopped run's batches.

**First fix.** Until an import ends, its table has a tag with the prefix of those IDs. Another import of that export sends each batch under that prefix too, so a late copy is a repeat. It then sends the batch under its own IDs, since a repeat wouldn't bring back an item that was deleted meanwhile.

We weighed two other ways. IDs that are derived from the table and the export would make a second import write nothing, in silence. Waiting 15 minutes needs the same tag, and is slower.

**Cost.** Three more calls to control. An import that follows one whose checkpoint is lost writes everything twice.

**Without a tag.** A key without `admin` can't set the tag, nor can any key on a table with 50 tags. Such an import keeps the same record in a hidden file beside its checkpoint, which it removes at its end. So deleting the checkpoint, as the manual says to, no longer loses the IDs.

**What that left.** Such an import that is begun afresh in another folder knows nothing of the stopped one. We weighed three cures, and built none. Refusing to import without a tag would break 0.3's documented use. Waiting 15 minutes would slow every import by such a key, since none can tell that it is the first. Letting any writer set that tag would let it make changes to the catalog.

The same goes for [a table that was made again](d261-import-into-a-remade-table.md), if the checkpoint is gone too. If another export is then imported, or an item has left the source of `--from`, there is nothing to send under the old ID.
One cure would cover all of these: a write that names its run, and a table that serves only its latest run. That is a new kind of request.

**How it ended.** [An import makes its own table](../imports.md), and each write names that table's ID. The hidden files, the second writing and the rounds of IDs are gone.

**Tests.** `TestNoLateWriteOfAStoppedRunLands`, `TestNoLateWriteOfAStoppedCopyLands` and `TestACheckpointIsVoidOnceARunInAnotherFolderHasWritten`. On real processes, `TestALateBatchOfAStoppedImportOverwritesNothing` and `TestAStoppedImportsLateWritesUndoNothingAfterAFreshStart`.

# D38: a finished import that was run again overwrote later writes

Found by a tester.

**How it showed.** A table was imported, and the application wrote to all 100 of its items. Then either the same export was imported into a staging cluster from the same folder, or the table was backed up and restored under its name.
The first command was run again, as a provisioning script would. It succeeded, and put all 100 old items back.

**Cause.** The checkpoint is named for the table, and held the progress of one table ID. Meeting another ID, the import threw it away, on the ground that a table which was made again is empty.
But the first table may still be there, in another cluster, and a restored one isn't empty.

**Fix.** The checkpoint keeps each table's progress, and forgets none. Each save reads the file again under a lock, so imports into two clusters can run side by side.
A restored table is refused an export that has ended in any table of the checkpoint, since nothing tells whether its backup was made before the import or after.

**Cost.** The file has a new form. To import an export again into a restored table, delete the file. On a file system that can't lock a folder, two imports at once can still lose each other's progress (reasoned).

**Tests.** `TestAFinishedImportWritesNothingAgainThoughOtherClustersShareItsCheckpoint` and `TestAFinishedImportIsNotWrittenOverARestoredTable`.

**Since then** [an import makes its own table](../imports.md), which has replaced this fix. Its test is now `TestAnImportFillsNoTableButItsOwn`.

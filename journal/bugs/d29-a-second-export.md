# D29: the import of a second export left out files

Found by a tester.

**How it showed.** After a rehearsal with one export, and some trial writes, the final export was imported into the same table. The command succeeded, and 10 items were missing and 10 wrong. No fault was involved.

**Cause.** The checkpoint named the table, and counted progress by each file's checksum. A file that both exports had passed for written.

**Fix.** The checkpoint also has a digest of the whole export. Another export starts afresh, under new request IDs. If the last import didn't finish it is refused, since [a router may still hold one of that import's batches](d20-a-late-batch-of-an-import.md).

Our first fix then forgot the earlier export. Another tester ran a script with two imports twice, and the second run undid the application's writes. The checkpoint now lists every export that has ended.

**Cost.** An import that 0.2 began must start again, since its checkpoint names no export. So must one whose folder has gained or lost a file.

**Test.** `TestASecondExportIsImportedWholeThoughItSharesAFileWithTheFirst`.

**Since then** [an import makes its own table](../imports.md), which has replaced this fix. Its test is now `TestAnImportFillsNoTableButItsOwn`.

# D1106: a repeated `restore-all` said "Restored" of tables that had been written to since

**Found by** an independent check of 0.5.

An application was pointed at restored copies, and spoiled them. The same `restore-all` then said `Restored 1 table`, and had done nothing.

**The cause.** The command keeps no state, so that it can go on after an interruption. It took any table with that source and second for its own work.

**The fix.** Tables that were already open at its first look are no longer counted as restored. The result names them, says that they keep any later writes, and how to get fresh copies. `--json` has them as `RestoredEarlier`.

**The second fix.** The command still succeeded. It can't fail for every such table: control finishes the restores that an interrupted command has begun, so a second run often finds nothing to do. A restored partition now records its first write, and reports that. Control shows it as `WrittenSince`, and the command fails for that table and restores the rest. The ledger of usage was not used, since it is late and can have gaps.

**Limits.** It needs a table that was restored at level 6. The command waits 2 s for nodes' reports, so it can miss a write whose node has just lost touch with control, or any write in the first seconds after an election. It then names the table as restored earlier, with any later writes. Expiry counts as no write.

**Tests.** `TestATableThatWasRestoredEarlierIsNotCountedAsRestoredNow`, `TestARestoreFailsForACopyThatHasBeenWrittenToSince` and `TestARestoredPartitionKnowsWhetherItHasBeenWrittenTo`. The test of sets in `e2e/backup` demanded that such a run succeed, and now demands that it fail.

# D1106: a repeated `restore-all` said "Restored" of tables that had been written to since

**Found by** an independent check of 0.5.

An application was pointed at restored copies, and spoiled them. The same `restore-all` then said `Restored 1 table`, and had done nothing.

**The cause.** The command keeps no state, so that it can go on after an interruption. It took any table with that source and second for its own work.

**The fix.** Tables that were already open at its first look are no longer counted as restored. The result names them, says that they keep any later writes, and how to get fresh copies. `--json` has them as `RestoredEarlier`.

**Limit.** The command still succeeds. Control finishes the restores that an interrupted command has begun, so a second run often finds nothing to do, and must not fail for that. To fail only for a table that has been written to, each partition would have to record its first write and report it, which was not built.

**Test.** `TestATableThatWasRestoredEarlierIsNotCountedAsRestoredNow`.

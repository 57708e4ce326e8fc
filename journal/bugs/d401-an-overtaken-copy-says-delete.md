# D401: an overtaken copy told its operator to delete a table that was in use

**How it showed.** A copy was paused, and a second run finished it from another folder. The application then changed the table. When the first run woke, it rightly changed no item. But it went on to verify, and said that the items differed from the source's: "delete it in this cluster, and run the command again". Whoever did so would lose all that the application had written.

**Cause.** A run looks for its tag once a minute, and before each change to the table, but not before it gives advice. A rejected item and a changed file had the same flaw. So had the rerun of a finished copy whose source has no `TableId`.

**The fix.** Any error in filling or verifying is reported only if the run still has its tag. Otherwise the run says that it was overtaken. The rerun names both causes, and advises nothing.

**Tests.** `TestACopyThatWasOvertakenDoesNotAdviseDeletingTheTable`, `TestAnImportThatWasOvertakenDoesNotAdviseDeletingTheTable`, `TestAFinishedCopyWhoseSourceHasNoIDIsNotCalledBrokenOnceInUse`.

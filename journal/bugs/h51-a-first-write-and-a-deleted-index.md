# H51: deleting a global index crashed a partition's nodes, at every restart

**Found by** an independent tester of indexes, at `abcc0f6f`.

**How it showed.** `UpdateTable` deleted a table's last global index while an empty partition got its first write. Its replicas died of a nil pointer in `fileRecords`, and again at each start, since the entry was committed.

**Cause.** A write is evaluated by the settings, but a partition follows its settings only as it next logs a write, and only then raises the fence. If the index came and went in between, there was nothing to follow. So the write took effect with entries for an index, in a partition that had no log of changes.

**Fix.** Such a partition owes nothing, and files nothing (`recordsOwed`). A cluster that holds the entry applies it, and starts.

Raising the fence as settings apply would be the cleaner rule. But replicas of 0.3 and of this release would then disagree on which writes took effect, and the entries that are already committed would still need this fix.

**Elsewhere.** We read every other command for state that it assumes. A write's dates of expiry come from the state that the fence guards, and not from the settings. Sweeps are guarded by the fence and the generation, and a prepared write gets its entries anew as it commits.

**Cost.** None that we know of.

**Tests.** `TestAFirstWriteAppliesThoughItsIndexWasDeletedMeanwhile`, and `TestEachChangeOfSettingsRacesATablesFirstWrites`. Without the fix, the second panics in all 6 of its 24 runs that begin with the deletion. It has no transactions. The seeded simulation had missed the bug because it never deletes a table's first index.

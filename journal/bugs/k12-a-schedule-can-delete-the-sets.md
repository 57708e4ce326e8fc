# K12: a schedule can delete the sets of a cluster whose control folders were copied

**Found by** an independent reader of the documents and the journal, at `abcc0f6f`.

**A schedule can delete backups that are still wanted.** A cluster that was started from a copy of another's control folders counts as the same one, and deletes its sets if they share `--backups`. A deleted table's backups also expire with their sets. Only a restore checks a backup's checksums.

Loss of backups; operator's action. Source: `docs/backups.md`.

**How it showed.** In `experiments/operator/copied_cluster_deletes_sets.py` (at `539f7ade`), a copy with a short `--backup-keep` deleted the first cluster's only set. That script tried new addresses, which is fixed, and its copy no longer became ready under 0.4.

**Cause.** A set belongs to a schedule's ID, which is in the catalog, and so in each copy of it.

**Fix.** A schedule takes a new ID, and so deletes no earlier set, on either of two signs. Every control process has a new address (level 4). Or a set under its ID appears that it didn't begin. Sets that were there when control was elected don't count, since an old catalog has forgotten some of its own.

An independent tester of this fix saw that a copy taken during a set would give its members up after ten minutes, and so delete them. A copy at new addresses now leaves that set alone.

**Cost.** After control has moved to new addresses all at once, the operator must delete the earlier sets.

**What is left.** A copy at the same addresses, in another network, looks just like a restart until the other cluster makes a set. Its folders, flags and messages are those of a cluster whose operator has lowered `--backup-keep`, and that one must delete the sets. So no fix can serve both.

**An attempt.** We had each set remember the `--backup-keep` under which it was made, and let no shorter one delete it. The marked test passed, and two others failed, since setting or lowering that flag no longer deleted any earlier set.
Release 0.3 documents that it does, and it is how an operator frees a full store. So the case can be closed only by breaking that, and we didn't keep the change.

**Checksums.** A schedule checked only the sizes of the newest set's files, so it could delete the last sound set. Before it leaves one complete set alone, control now reads that set (`TestAScheduleLeavesNoSetAloneWhoseChecksumsAreWrong`). That holds other work on sets up for at most 30 s, and if it takes longer, two sets are kept. We don't read before every deletion, since one process can't keep up with what hundreds of nodes write, and the store would fill. So several sets that are all damaged in place still let an older one go.

That a deleted table's backups expire is what `--backup-keep` asks for, and stays.

**Tests.** `internal/control/backups/twins_test.go`, whose last test shows the first case that is left.

## How it ended

The attempt above stands, with its price: a set records its `--backup-keep`, and no schedule deletes it sooner. A copy also finishes no backup that the original had begun. [Backup writers](../backup-writers.md) has both.
Checksums that a schedule doesn't read give no wrong answer, since a restore checks them.

**Tests.** `TestNoScheduleDeletesASetSoonerThanItWasToBeKept` replaces the marked test. See also `TestACopyFinishesNothingThatTheOriginalHadBegun`. `e2e/scripts/backups/copied_cluster_deletes_sets.py` now starts a copy at the same addresses: 0.4 deletes the set, and this release keeps it.

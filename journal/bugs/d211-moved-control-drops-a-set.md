# D211: a backup set vanishes if control moves meanwhile

**Found by** an independent tester of the late fixes, at `9abd6f81`. It breaks P24, and came with a fix for K12.

The only control process moves to a new address, with its folder, while an acknowledged set is being made. The set is then unlisted, `DescribeBackupSet` gets `BackupNotFoundException`, and its files stay in the store. It showed in 3 runs of 3.

**Cause.** `checkHome` (`internal/control/backups/schedule.go`) takes the catalog for a copy, and abandons the set without a record.

**Script.** `e2e/scripts/backups/moved_control_drops_a_set.py`. It passes with `--control`, which keeps the address, and on a build without `177b673a`.

**Fix.** Control can't tell a move from a copy, so it finishes the set in a way that can't harm a cluster which is still making it (`moved_sets.go`). It keeps the backups that were published, and makes the rest again under new IDs, at the same cut. It writes the set's summary only if there is none, and the cluster that began the set replaces such a summary with its own.

**What we rejected.** Going on under the same IDs, and stopping only where a table would be given up. Publishing a backup deletes the files of every other attempt, so a copy would have destroyed the original's, and put its own items in their place.

**Cost.** The unfinished tables are copied again, and the files of their first attempt stay in the store.

**Tests.** `TestASetOutlastsControlsMoveToANewAddress` plays the script. `TestASetIsFinishedAtNewAddressesAndByItsOriginalToo` has both clusters finish one set.

**Since then.** [Only the founding that began a set writes under its ID](../backup-writers.md). A later one lists the set as failed, which replaced that fix and its tests.

# D103: a sound transaction of 3 MB is rejected on a table with five projecting indexes

**Found by** an independent tester of access and limits, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** broken promise. **Promises:** P80 (100 items and 4 MB), P13 (a sound request is never rejected).

**It takes** plain use at the examples' ceiling of 10,000. A table has five global indexes that `INCLUDE` its large attribute. A transaction puts 100 items of 30 KB under one partition key.

**Expected:** 200. **Got:** `ValidationException: Transaction size has exceeded the maximum allowed size`. `docs/transactions.md` and `docs/indexes.md` give no such limit.

**Runs:** 2 of 2. The control spreads the same items over partition keys, and succeeds. So whether a request is "malformed" depends on where its items lie.

**Cause:** `internal/node/partition/step.go:178` and `:194` bound a step's log entry at 16 MiB. `entryChanges` (`change.go`) copies the row into that entry for each index that doesn't project the whole item: 3 MB × 6 here. By the same arithmetic, 20 such indexes would allow about 0.8 MB.

**It is open.** No fix has been tried. `TestATransactionIsNotRejectedForItsIndexes` shows it.

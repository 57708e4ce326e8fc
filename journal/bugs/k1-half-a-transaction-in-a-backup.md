# K1: a backup held half of a transaction

**Found by** a review of the manual, which called it a limit. An independent tester of the promises then showed it on real processes.

**How it showed.** Beside 200 transactions a second on a table of eight partitions, 14 backups of 15 had some in only a part of their items. A restore then made or destroyed gold.

**Cause.** Each leader took its own snapshot when its turn came. It waited for locks, so it missed nothing that had been acknowledged, but nothing made two partitions agree on a transaction that ran between their snapshots.

**Fix.** A backup or a set has a numbered cut, every attempt at a transaction falls on one side of it, and partitions keep the old rows of what the later side changes. [The design](../backup-cuts.md) has the argument.

**Mistakes on the way.**

- The first version proposed the cut as soon as a step turned out to need it. That is in the middle of proposing writes, so proposals were recorded out of order, and a node panicked in both runs on real processes. The backups were whole all the same. The cut is now proposed after the group's turn.
- The first checker took a `ConditionCheck` for a write that the backup lacked.

**Cost.** While a backup runs, partitions keep the old rows of the items that later transactions change.

**Tests.**

- `TestSeedsWithBackupsOfTransactions` (`internal/lab/sim`) backs up two tables, alone and as a set, under every fault. It checks transactions, gold, request IDs, and that no old row is left.
- `TestASetAndATablesOwnBackupHoldWholeTransactionsThroughFaults` (`e2e/backup`) kills a node in mid-copy, restarts control and splits a partition.
- `internal/node/partition/cuts_test.go`, `internal/control/backups/cuts_test.go` and `internal/control/controller/backup_cuts_test.go` have the parts.
- The checker of histories now reports a torn backup, and the torture backs up a table with transactions in each round.

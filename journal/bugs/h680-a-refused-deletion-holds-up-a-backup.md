# H680: a deletion that the bucket refused held up an operator's backup

**Found by** an independent tester, before any release could back up into a write-once bucket. It is fixed.

**How it showed.** The bucket kept objects for longer than `--backup-keep`. From the first expiry on, `CreateBackupSet` was refused, and `heatsink backup-all` said that it was waiting for a deletion.

**Cause.** Control works on one set at a time. It gave a refused deletion up after ten minutes, and the schedule began the next a second later. So a backup could begin only in one second of each ten minutes.

**Fix.** A call that creates a set first stops the current deletion, if that is of a schedule's set and is held up. The schedule tries again afterwards.

**What remains.** In such a bucket a scheduled set can begin up to ten minutes late, and an operator's deletion of another set is nearly always refused. Make `--backup-keep` longer than the bucket's retention.

**Tests.** `TestADeletionThatTheBucketRefusesGivesWayToAnOperatorsBackup`.

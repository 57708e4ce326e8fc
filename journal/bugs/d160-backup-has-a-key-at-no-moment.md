# D160: a backup holds a key as it never was

**Found by** an independent tester of the core, by reading [the argument for cuts](../backup-cuts.md#why-it-is-safe). It came with the fix for [K1](k1-half-a-transaction-in-a-backup.md), so release 0.3 doesn't have it.

**How it showed.** A player's ticket and prize are two items of one key. A client writes the ticket, and once that is acknowledged, opens a gate in another table. A transaction gives the prize on condition that the gate is open.
The transaction was sent before the backup, and waited for a third table's budget. The restored table had the prize and no ticket, for 7 players in each of 5 backups. No fault is needed. A router's pause of 0.3 s does the same.
A backup must hold all of a key's items as they were at one moment.

**Cause.** `hiddenIn` (`internal/node/partition/undo.go`) puts a commit on the side of the cut on which its lock was taken, and hides every other write once the cut is kept.
The attempt can be decided well after that, since an anchor that isn't at the cut doesn't make it void. So the backup gets a later write to the key and lacks an earlier one. Point 4 of the argument is about each item, and the promise is about each key.

**Script.** `e2e/promises/run case-key-moment --promise 23`, and `case-key-moment-pause`. Both pass with `--control`, and on 0.3.

**Fix.** While a partition key has a lock from before the cut, its plain writes aren't hidden, and new transactions and expiry on it wait for that lock. The key's moment is then the release of its last such lock. A write that was evaluated before that release, and would be logged after it, is evaluated again.

**Cost.** At the start of a backup, a transaction can wait for a lock on another item of its key.

**Test.** `TestABackupHoldsAKeyAsItWasAtOneMomentThoughALockStraddlesItsCut` (`internal/node/shard`).

# D211: a backup set vanishes if control moves meanwhile

**Found by** an independent tester of the late fixes, at `9abd6f81`. It breaks P24, and came with a fix for K12.

The only control process moves to a new address, with its folder, while an acknowledged set is being made. The set is then unlisted, `DescribeBackupSet` gets `BackupNotFoundException`, and its files stay in the store. It showed in 3 runs of 3.

**Cause.** `checkHome` (`internal/control/backups/schedule.go`) takes the catalog for a copy, and abandons the set without a record.

**Script.** `experiments/second-look/moved-control-drops-a-set`. It passes with `--control`, which keeps the address, and on a build without `177b673a`.

**It is open.** We kept the change that causes it, since a copy that deletes finished backups is worse. The set could go on, and be abandoned only where it would give a table up.

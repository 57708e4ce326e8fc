# H117: a backup gets transactions on cold items throttled as a hot key's

**Found by** an independent tester of backups, at `7b20ed6e`. It came with the fix for D160.

**How it showed.** Twenty clients made 40 transactions a second in all, each on its own items, under shared partition keys. Another router was paused with a lock on one more item of such a key, and a backup began.
Over eight such pauses, 79 of the clients' 556 transactions were throttled as `hot-key`, and the slowest took 0.9 s. Without the backup none of 679 was, and at `27c4f313` none of 705. No request may be refused for a backup, and a refusal must give its true reason.

**Cause**, from reading. All of the key's transactions now wait at the place of the one lock (`cutter.obstacle`). `locks.block` takes them for one hot item's, and refuses those beyond `standingWaiters`. The lock is asked about only after `staleLock`.

**Script.** `experiments/restores/backup_refuses_a_keys_transactions.py` (at `539f7ade`). It passes with `--control`.

**Fix.** Only the steps for one item count as its crowd. The script's 526 transactions were then all served.

**Cost.** They still wait for the paused router's lock, for up to 0.95 s.

**Test.** `TestStepsThatWaitForABackupAreNotTakenForACrowd`.

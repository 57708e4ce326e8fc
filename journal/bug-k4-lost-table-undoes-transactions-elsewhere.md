# K4: deleting a table that has lost its disks undoes acknowledged transactions in other tables

The documents had called this a limit. **Shown on real processes by** an independent tester of the promises, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** lost data, and a hang.

**Promise:** P67, P1 and P36.

**What it takes:** tables `pool` and `purses` are on different nodes. Three transactions get a 200 while a cut holds back their commits to `purses`. Their router and the nodes of `pool` are killed, and those of `purses` restart. `pool` loses its disks, and is deleted.

**Expected:** `purses`, which lost no disk, serves, and has all 103 acknowledged payments.

**Got:** while `pool` is down, a strong `Scan` of `purses` gets `busy` (K28). After the deletion, 3 payments of 103 are gone (K4).

**Runs:** 3 of 3. The control, in which the nodes of `pool` return with their disks, passed 2 of 2. The exit status is for the loss alone.

**Cause:** only the deciding partition records the outcome, and a lock whose deciding table was dropped is aborted (`internal/node/shard/settlement.go:38`).

**It is open.** No fix has been tried. `TestALostTableUndoesNoTransactionElsewhere` shows it.

# K4: deleting a table that has lost its disks undoes acknowledged transactions in other tables

The documents had called this a limit. **Shown on real processes by** an independent tester of the promises, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** lost data, and a hang.

**Promise:** P67, P1 and P36.

**What it takes:** tables `pool` and `purses` are on different nodes. Three transactions get a 200 while a cut holds back their commits to `purses`. Their router and the nodes of `pool` are killed, and those of `purses` restart. `pool` loses its disks, and is deleted.

**Expected:** `purses`, which lost no disk, serves, and has all 103 acknowledged payments.

**Got:** while `pool` is down, a strong `Scan` of `purses` gets `busy` (K28). After the deletion, 3 payments of 103 are gone (K4).

**Runs:** 3 of 3. The control, in which the nodes of `pool` return with their disks, passed 2 of 2. The exit status is for the loss alone.

**Cause:** only the deciding partition records the outcome, and a lock whose deciding table was dropped is aborted (`internal/node/shard/settlement.go:38`).

## The fix

A deletion waits until each partition has said that no lock needs its commitments, and only that made it right to abort a lock whose anchor's table is gone. A lost partition was excused from the question, and the conclusion was drawn all the same.

Now the table's tombstone records that a partition could not be asked, and so does each node's record of the drop. The same holds if a catalog has forgotten how the table ended. Such a node answers *outcome lost*, and the lock stays, unless it would change nothing either way.
Control tells every node of such a drop, since all the table's own may be gone. `status` names a table with such a lock, and `heatsink settle-locks` lists the items, and commits or aborts each transaction on the operator's word. It can touch no lock whose anchor may yet answer.

**Tests:** `TestALostTableUndoesNoTransactionElsewhere`, `TestALockIsAbortedForADroppedTableOnlyIfThatKnewItsOutcomes` and `TestNodesAreToldIfADeletedTableMayHaveLeftTransactionsUnfinished`.

**Cost:** those items, and strong scans of their partitions, get a 503 until the operator has decided.

## Why the store can't decide by itself

The script first wanted the three payments served with no operator's help. Take its history, and a second one in which `pool` throttles or cancels those three. There the router tells its clients that they had no effect, and the same cut holds back its aborts.
Once the router and `pool` are gone, every disk and process that is left is the same in both. To commit is wrong in the second, and to abort is wrong in the first.

So the script now checks that no read denies an acknowledged payment after the deletion. It then decides each listed transaction by its clients' record, and wants all 103 as before.

| other option, only reasoned | why not |
|---|---|
| Acknowledge only once the locks have committed | Every transaction would take three rounds for two. With two locks, one could still be committed and the other in doubt |
| Commit whatever is in doubt, and answer a refusal only once its aborts are logged | It would carry out a transaction whose condition was false: a credit with no debit |
| Log each decision in a second partition too | It costs the same third round, and both can be on the same two disks |

**An independent tester's verdict:** the argument holds once the decision is lost, but the first option would keep every *acknowledged* transaction with no operator, so for those this is a choice of speed, and no proof.

# K2: an old catalog can undo an acknowledged change to a table

The documents had called this a limit. **Shown on real processes by** an independent tester of the promises, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** lost data.

**Promise:** P62 and P41.

**What it takes:** nodes are cut from control, `UpdateTable` raises the budgets from 10 to 99 and gets a 200, and control's folders go back to a copy.

**Expected:** budgets of 99, or no 200.

**Got:** the table is `ACTIVE` with budgets of 10.

**Runs:** 3 of 3. The control, in which there is no cut, passed 2 of 2.

**Cause:** control answers after `settleWait` (`internal/control/service.go:32`), whether or not any partition has logged the change.

**Fix.** A change that no partition has logged is kept in [escrow](../escrow.md), and is answered only once the keepers have it (level 4). A table with no majority can still be changed.

**Cost.** If control reaches too few keepers, the call gets a 500.

**Tests.** `TestAChangeThatNoPartitionHasLoggedIsKeptIfItIsAcknowledged`, `TestNoChangeIsAcknowledgedWhileTooFewNodesHaveIt`, and on real processes `TestAnOldCatalogUndoesNoChange` and `TestAnAcknowledgedChangeThatReachedNoPartitionOutlivesTheCatalog`.
The tester's script expected "budgets of 99, or no 200", but took a missing 200 for a failure of its rig. It now repeats the call until that is answered, on whichever side of the going back, and then demands the budgets.

**A second fault.** That script then had its retry rejected, since the budgets "will not change". We guessed that the change had reached a partition before the keepers, and closed that gap, but it wasn't the cause.
The router had read the table with the first attempt's change, and brought its rejection to the old catalog, which made it final. A rejection now names the founding that described the table, and any other answers with a 500 (`TestARetryIsNotRejectedForWhatALostCatalogDescribed`).

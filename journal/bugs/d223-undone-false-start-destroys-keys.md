# D223: undoing a false start overwrites the cluster's keys in the escrow

**Found by** an independent tester of the fix for [D199](d199-running-router-believes-a-new-cluster.md), which caused it. It breaks P62 and P104.

**How it showed.** A router undid a false start while the two new nodes were down. When control next lost its folder, every key but the first was gone, in 4 runs of 4.

**Cause.** The second catch-up of one founding numbered its versions as the first had. `renew` took the false start's sealed keys for the same version, and sent them to the true keepers.

**Fix.** A catch-up's versions begin above all that its controller has issued.

**Cost.** None.

**Test.** `TestUndoingAFalseStartSendsTheKeepersNoneOfItsDeposits`. The script is `experiments/imports-and-escrow/undone_false_start_destroys_the_keys.py` (at `539f7ade`).

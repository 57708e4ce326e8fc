# D1105: `drain --wait` called a node empty that held all its replicas

**Found by** an independent check of 0.5.

Control started from an empty folder while `drain --wait` was running. About one time in three, the command said that the node was empty and could be stopped.

**The cause.** It took a node that wasn't listed, or had no replicas in the catalog, for empty. As in [D1012](d1012-the-check-passes-with-every-table-down.md), no evidence passed for good news.

**The fix.** It waits while control is in doubt, and succeeds only for a node that is listed as drained. It fails if the node is gone from the list or is no longer draining, since that wait would never end. Without `--wait`, it doesn't say "empty" while control is in doubt.

**Test.** `TestADrainCallsANodeEmptyOnlyIfControlKnowsThat`.

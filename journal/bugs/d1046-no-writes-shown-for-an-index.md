# D1046: `hot-keys` showed no writes for a global index

**Found by** an independent check. It said to look at the index's budget, and showed 0 of 20 used, while `tables` showed 20 or more. The runbook for tournaments raised only the table's budget, and over half of the writes were refused.

**Cause.** Only clients' calls reached the recorder, and an index is written by its feed.

**Fix.** While somebody looks, a delivery records what it has paid, and the limit that stopped it. A part counts as refused only the first time: counting the feed's retries showed 916 units a second refused, where clients offered 90. The runbook raises the index's budget too.

**Test.** `TestAnIndexsWritesAreRecorded`

# D194: after an old catalog, a retry gets a 200 for a change that is never made

**Found by** an independent tester of old catalogs, at `017e3059`.

**Promises:** P57 and P62.

**How it showed.** With two nodes of three down, an `UpdateTable`, a `DeleteTable` and a `CreateTable` each got a 500. The third node stopped, and the catalog went back and caught up from the other two. The third then returned, and the calls were retried under their IDs.
All three got a 200. The first table kept its budget and stayed unprotected, the second stayed `ACTIVE`, and the third was never made.

**Cause.** For a deposit that turns up late, `escrowContents.take` takes the calls' outcomes but not their changes. `Once` then answers a retry from the outcome. The bug came with the escrow.

**Script.** `experiments/escrow/retry-gets-200-for-nothing` (at `539f7ade`). With `--control` that keeper stays away, and it passes.

**Fix.** A deposit that turns up after the catch-up gives no outcomes. It only bars copies that were signed no later than its unknown calls, so a retry is a new attempt.

**Cost.** If one of those calls came from a fast clock, changes are refused until its date.

**Test.** `TestARetryMakesAChangeThatOnlyALateKeeperKnewOf`.

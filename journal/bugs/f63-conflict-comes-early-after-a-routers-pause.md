# F63: after a router's pause, transactions are cancelled for conflicts without their wait

**Found by** an independent tester of the promises, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** broken promise. New.

**Promise:** P83: transactions that meet wait over a second before a `TransactionConflict`.

**What it takes:** one ordinary fault. Routers are paused for 2 s, and transactions that share items are sent just after they resume. It also showed after one router's pause in `tx-pool`, and in `tx-chaos`.

**Expected:** no conflict within a second of sending.

**Got:** conflicts in under a second, such as after 122 ms: 23 of the 65 conflicts in the first run. SDKs don't retry a cancellation, so the application sees each.

**Runs:** 4 of 4. The control, in which nothing is paused, passed 3 of 3, though it has few conflicts: 11 in all.

**Cause:** by reading: for a second after a pause, `unread` (`internal/router/routing/router.go:167-171`) returns the whole pause for every request, even one that was sent after it. `transaction.go:87` dates the arrival back by that, so `conflictLimit` (`attempt.go:75`) has passed before the transaction begins.

**Fix.** The wait counts from the transaction's first try. Its arrival is only a bound, and is still what leaders are told.

**Cost.** A transaction that did lie unread can now take that much longer to be cancelled, within its deadline.

**Test.** `TestAConflictWaitsAfterARoutersPause`. P83 now held in all of one run's 226 conflicts.

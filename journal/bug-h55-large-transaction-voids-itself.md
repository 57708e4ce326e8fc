# H55: a transaction of about 500 KB can void itself at every attempt

**Found by** an independent tester of transactions, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** hang (every retry fails), broken promise.

**Promise:** P80, P90, P14. `docs/transactions.md` says that the default ceiling refuses only about 1 MB to one partition, or an item of over 360 KB.

**It takes:** plain use, with default settings and no other traffic. The transaction updates a counter in one partition and puts four items of 120 KB in another.

**Expected:** 200, after about 1.5 s at the ceiling.

**Got:** on a budget of 4,000, `503 busy` after 3.5 s, every time. On a budget of 1,000, the same transaction commits in 1.5 s.

A second form (`run --reader`): on the budget of 1,000, two *eventually consistent* `GetItem`s a second of the counter make it fail every time too. Those reads give up waiting after 50 ms anyway.

**Runs:** 3 of 3 for each form, with four tries in each run. Both controls committed 4 of 4.

**Cause:** the decision waits over a second for its ceiling. The counter's leader then takes the lock for abandoned, and its question voids the attempt. The same happens to the next attempt. The earlier fix gives a respite only to `Slow` locks. But `Slow` is set only if the transaction paid first (`internal/node/partition/step.go:136`), which it does only if it costs over half the *budget* (`internal/node/shard/steps.go:54`). The wait depends on the *ceiling*.

In the second form, `await` calls `want` for any reader (`internal/node/shard/locks.go:226`), which ends the respite for good, though the reader has left 50 ms later.

**It is open.** No fix has been tried. `TestALargeTransactionDoesNotVoidItself` shows it.

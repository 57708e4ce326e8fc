# D97: a transaction that was rejected as too large committed later

**Found by** an independent tester of the promises, in 0.3.

**How it showed.** Small updates to 45 items of 390 KB under one key were rejected as too large. The items shrank, a delayed attempt arrived, and it committed.

**Cause.** The bound on a step's log entry depends on what is stored, but its rejection was not recorded, as if it had depended on the request alone.

**Fix.** The item that passes the bound fails like one with a false condition, so the outcome [goes on record](../cancellations.md). The router still words it as a `ValidationException`.

**Cost.** Such a rejection is logged, like a cancellation.

**Test.** `TestATransactionThatRewritesTooMuchStaysRejected`, in `internal/node/partition`.

# D96: a call was rejected for one table, after its effect on another

**Found by** independent testers of clients and of transactions, in 0.3.

**How it showed.** One of a batch's two tables was deleted while it ran. It got a 500, its retry got `ResourceNotFoundException`, and the other table had the item.
A committed transaction's retry got the same, and `TransactionCanceledException` once the table had been made again with other keys.

**Cause.** The router took a missing table, or an item that doesn't fit its table, for bad input. But bad input is the same for every attempt, and those are not.
Each kind of call decided for itself what to check before it said "no effect", and these paths checked nothing.

**Fix.** `dynamo/noeffect.go` decides what each answer needs. Such a reason is an *obstacle*. Before a call is rejected for one, each item in its other tables is barred, as a batch's unprocessed items are, so no delayed attempt can write it.
If an item has the ID's result instead, that is the answer: a transaction's first outcome, or a batch's 200 with the rest unprocessed. If a leader can't be asked, the answer is a 503.

Three things had to follow.

- **A digest that needs no schema.** The old one covered the encoded keys, so without the table a retry couldn't be told from another use of its token. A record that doesn't match may be of level 3, so the answer then is *unknown*, and not a mismatch.
- **A bar waits for a lock under its ID.** That attempt may have committed at an anchor in the deleted table.
- **A limit.** A program that goes on naming a deleted table would log bars without paying for any item. A leader logs 256 of those a second, and the other calls get a 503 at once.

A tester of this fix noted that a half-written batch was still *unknown*, with no fault, if its router had yet to hear that one table was replaced. It now begins again, and is unknown only if that fails.

**Cost.** Such a rejection takes a log entry for each item in the call's other tables.

**Tests.** `internal/router/dynamo/noeffect_test.go`, `TestABarWaitsForALockUnderItsID` and `TestALeaderLogsOnlySoManyUnpaidBarsASecond`.

## What is open

No fix has been built for these. `TestNoDelayedAttemptAppliesOnceItsMissingTableIsCreated` shows the first.

- A table that doesn't exist can't record a bar. If it is then created, an attempt that was held up meanwhile can write to it, unless it is a transaction with an item in another table. A cure is for a new table to refuse what was signed before its creation, which would spread D10 to every table.
  Control could instead note the names that writes were rejected for. But each such rejection would then be a write to the catalog that no budget pays for, and a 503 while control is down.
- A retry whose access key has been revoked is rejected without a question to any item.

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

## A table that doesn't exist

It can't record a bar, so an attempt that was held up could write to it once it had been created.

**Fix.** Before a router rejects a write for a missing table, it tells control the write's IDs and date. Control notes them in the same turn in which it finds no table, and gives them to every router that later loads one of that name. Those refuse such an attempt with a 503.

| option that lost (only reasoned) | why |
|---|---|
| A new table refuses all that was signed before its creation | It spreads D10 to every table |
| The router remembers | The attempt comes through another |
| Put the list in the catalog | A misspelt name would cost control a synced write for each request, and no budget pays for that |

**Cost.** Such a rejection asks control twice. Past 1,024 writes for one name, the older half is replaced by its latest date, so the new table then refuses slow clocks until they pass that.

**Tests.** `TestNoDelayedAttemptAppliesOnceItsMissingTableIsCreated`, and `rejected_writes_test.go` in the controller. In `experiments/refusals/rejected_before_its_table.py` (at `539f7ade`) a put, a batch and a transaction were all stored before, and none is now.

## A key that doesn't fit

**Found by** an independent tester of the last fix. Of 12 delayed attempts whose retries had been rejected for their keys, all were stored once the table had been made again with keys that fit.

**Cause.** Such a write has no key in its table, so no item could record a bar. Control wasn't told either, since the table existed.

**Fix.** The router already asked one partition whether the table was still there. That probe now also puts the write's ID on record, under no key.
A deleted table [lists its records for its successor](d10-a-late-copy-of-a-write.md), whose routers now look for that kind too. None of the 12 is stored. Telling control instead would have made the answer to bad input depend on control (reasoned).

**Cost.** Such a rejection takes a log entry, which no budget pays for. So it shares a leader's 256 unpaid bars a second, and beyond those it gets a 503. So it does if the partition can log nothing.

**Tests.** `TestNoDelayedAttemptOfAMisfitAppliesOnceItsTableIsMadeAgain`, and on real processes `TestNoDelayedAttemptOfAMisfitAppliesInItsTablesSuccessor`.

## What is open

- The list for missing tables is only in the memory of control's leader, for the latest 1,024 names, and a control process of 0.3 keeps none. `TestARejectedWriteStaysBarredThoughControlChangesLeaders` shows it. A flood from fast clocks can also push out its own writes.
- An attempt that is dated after both its rejected retry and the table's deletion isn't looked for in the list. It takes a fast clock that was corrected between the two. An independent tester of the last fix had 15 of 15 such misfits stored, and none with a steady clock.
- A retry whose access key has been revoked is rejected without a question to any item.

**An attempt, which was undone.** A new leader had its tables refuse every write that was signed before it took over. The marked test then passed.
But `TestANewTableRefusesOnlyTheWritesThatWereRejectedForIt` and `TestAFloodOfRejectedWritesIsBoundedAndBarsNoLaterDate` failed, and so did two further checks: a new write from a clock that was 10 s slow was refused, and a rejected one from a clock that was a minute fast still got in.
Dates can't do it, so the IDs must be in the catalog. That is left to try. It needs a new kind of record, and a bound on control's syncs, past which a write to a missing table would get a 503.

## How it ended

Fixed, by no longer looking for a place to record the bar. Control's list, the misfit's record and the new table's check of both are deleted.

**The rule.** If an SDK's count is over 1, a write that meets an obstacle is *unknown*, and the 500 names the obstacle. It holds no state, so no failover, flood or clock can defeat it, and it covers revoked and denied access keys too.

- **A transaction is still rejected** if an item in another table has logged a bar, since it commits on all its items or on none. A bar in the misfit's own table doesn't count: the attempt could fit that table's successor, under other keys.
- **A batch never is.** We first meant to treat it as a transaction, but its items are written one by one, so bars in one table say nothing of the other's. For the same reason an SDK's retry no longer gets a deleted table's items back as unprocessed.
- **Under an application's own ID**, the rejection ends with "This attempt had no effect; an earlier one may have". That application has seen its earlier calls.
- **An SDK's first attempt** gets DynamoDB's own words and no more, since programs parse them. If a proxy repeats it, those are two requests, each answered for itself, as on DynamoDB.
- **A bad signature stays a 400** on any attempt. SDKs correct their clocks by that error's type, and then retry.

| option that lost (only reasoned) | why |
|---|---|
| Put the IDs in the catalog | A misspelt name would cost control a sync for each request, and a revoked key would still have no place |
| Answer *unknown* under an application's own ID too | Its first call to a misspelt table could never get an error |

**Cost.** An SDK whose first attempt was throttled or lost, and whose table is then missing, uses up its retries on 500s. In return, such a rejection asks control once and not twice, and a misfit logs nothing.

**Beside 0.4.** The list was never stored, and its fields' numbers are reserved. A misfit's record is an ordinary bar with no key, so old ones open and expire as before. A router of 0.4 still sends its list, which the new control ignores, so until it is replaced it keeps this bug.

**Tests.** `obstacles_test.go` in package dynamo. On real processes, `TestNoWriteThatWasRejectedForItsTableIsStored` and `TestNoMisfitIsSaidToHaveNoEffectAndThenStored`.

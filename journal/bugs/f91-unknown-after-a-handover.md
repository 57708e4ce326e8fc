# F91: a planned handover could leave a transaction unknown

## How it showed

CI found it. Under the race detector, `TestTorture/disks_and_cuts` had a transaction answered *unknown* after 145 ms, with no fault near it. Promise 4 allows that answer only after a fault.

To repeat it, we ran only the torture's markets on 0.3, raced, on three cores, with no fault and a node drained every second. One run of four had three such answers, after 400 to 650 ms. Each was a payment into the hot prize pool.

## The cause

A leader that hands over can step down with entries that it has logged and not applied. It answers those tries *unknown*, and the router repeats them at the next leader, which has their results.

A transaction remembered that some try of some step had gone unanswered, even once the repeat had succeeded. If a later step was refused, as a hot anchor's often is, the router turned that refusal into *unknown*, for fear that the lost try had recorded a false condition.

With logging added, two runs had four `PREPARE`s that were lost, repeated successfully, and followed by a refusal. The history of CI's own failure was not kept, so that it had this cause is inferred.

## The fix

Only a try that could record an outcome leaves a doubt ([`lost_step.go`](../../internal/router/routing/lost_step.go)). It costs nothing.

| the lost try | why it records nothing | the test that fails without the fix |
|---|---|---|
| A `PREPARE` | It can leave only a lock, and its attempt is never decided. | `TestAHandoverDuringAPrepareLeavesNoTransactionUnknown` |
| A `DECIDE` whose repeat finds the attempt void | A void attempt decides nothing. We found this case by reading. | `TestALostDecisionOfAVoidAttemptLeavesNoTransactionUnknown` |

`TestATransactionWhoseDecisionIsLostIsNeverRefused` guards the other side.

We then ran `disks_and_cuts` 18 times under the race detector, on five cores of a busy machine, where CI gives it twelve. None had an unknown write without a fault, but only 13 passed, and at most 9 in a row. The other five refused 1 to 11 requests of bystanders, which looks like [F9](f9-bystanders-that-wait.md). We didn't trace those, or run 0.3 in the same way.

## What is left

- Until an upgrade from 0.3 is finished, a handover during a cancellation can still end so, because those steps do record failures.
- The same starved runs had writes that ended unknown at their deadline, after 3 to 4 s: two in four runs before the fix, and one in five after. That is the severe overload of [F15](f15-onset-of-a-plateau.md).

# H165: a large transaction's own retries kept it from being served

**Found by** an independent tester of the core, at `82ef80ec`.

**How it showed.** A transaction of 600 KB in one partition followed another at once. It and all its prompt retries got a 503 after about 3.5 s. So did the retries of one that had committed.

**Cause.** Its first item waited up to 2 s for the ceiling, and emptied that. There was then no time for the others, and the next attempt began as the last had. A replay had to wait for its full price too.

**Fix, for replays.** A transaction that costs more than a ceiling saves up looks for its record before it is admitted. In the simulation a replay then takes 9 ms.

**Cost.** Each step of such a transaction takes one more lookup.

**Test.** `TestALargeTransactionsPromptRetryGetsItsOutcome`, and `case-large-retry` in `experiments/promises`.

## What is open

A new transaction can still be refused at every prompt retry. `TestALargeTransactionIsServedRightAfterAnother` is marked for it. An independent tester of the fix also found that one of 600 KB in each of two idle tables is never served.

**An attempt, which was undone.** The first item waited only so long that the others could still be served, so a refusal spent nothing. `case-second-large` then passed.
But that tester tried other sizes on real processes. Two items of 350 KB were throttled after 0.7 s, and then four times as `hot-key`. Two of 250 KB took two attempts, where they had taken one. On a budget of 200, three of 200 KB were still refused 15 times running.
Admitting all of a partition's items as one claim has not been tried.

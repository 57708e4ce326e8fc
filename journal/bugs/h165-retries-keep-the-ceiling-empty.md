# H165: a large transaction's own retries kept it from being served

**Found by** an independent tester of the core, at `82ef80ec`.

**How it showed.** A transaction of 600 KB in one partition followed another at once. It and all its prompt retries got a 503 after about 3.5 s. So did the retries of one that had committed.

**Cause.** Its first item waited up to 2 s for the ceiling, and emptied that. There was then no time for the others, and the next attempt began as the last had. A replay had to wait for its full price too.

**Fix, for replays.** A transaction that costs more than a ceiling saves up looks for its record before it is admitted. In the simulation a replay then takes 9 ms.

**Cost.** Each step of such a transaction takes one more lookup.

**Test.** `TestALargeTransactionsPromptRetryGetsItsOutcome`, and `case-large-retry` in `e2e/promises`.

## What is open

A new transaction can still be refused at every prompt retry. `TestALargeTransactionIsServedRightAfterAnother` is marked for it. An independent tester of the fix also found that one of 600 KB in each of two idle tables is never served.
Nor is one of about 900 KB or more in one partition, which waits 3 s to be refused, and isn't told the limit (`TestATransactionOfOverAMegabyteInOnePartitionIsServed`).

**An attempt, which was undone.** The first item waited only so long that the others could still be served, so a refusal spent nothing. `case-second-large` then passed.
But that tester tried other sizes on real processes. Two items of 350 KB were throttled after 0.7 s, and then four times as `hot-key`. Two of 250 KB took two attempts, where they had taken one. On a budget of 200, three of 200 KB were still refused 15 times running.
Admitting all of a partition's items as one claim can't work, since no ceiling holds a claim of over 1.45 s of itself.

**A second attempt, which was undone too.** No work is done for the items that decide a transaction until all have been admitted. So their leader remembered for 10 s what each had paid the ceiling, and a retry paid only for the rest.
These are the attempts that it took in the simulation, 0.1 s apart and up to eight, under the default ceiling:

| tables × items × KB | idle, without it | with it | right after another, without it | with it |
|---|--:|--:|--:|--:|
| 1 × 2 × 300 | 1 | 1 | never | 2 |
| 1 × 3 × 200 | 1 | 1 | never | 2 |
| 1 × 3 × 200, on a budget of 200 | 1 | 1 | never | 6 |
| 1 × 3 × 300 | never | 2 | never | 3 |
| 1 × 40 × 25 | never | 2 | never | 2 |
| 2 × 2 × 300 | never | 2 | never | 4 |
| 2 × 24 × 25 | never | 2 | never | 2 |
| 2 × 2 × 350 | never | 3 | never | 7 |
| 1 × 60 × 25, or 2 × 40 × 25 | never | never | never | never |

On real processes, 13 of the 14 cases of `e2e/scripts/budgets/large_transactions_are_refused_on_idle_tables.py` were served within five attempts. The other was that on a budget of 200.

At first such an instalment was spent when the last item had been admitted. That could be too late for the others to be evaluated, and 3 × 200 KB was then never served.
With no bound on the price, even 4 MB was served, in six attempts. But that is 16 s of the ceiling in one log entry, so only a price of up to 4 s was paid in this way.
A leader that kept only two transactions' worth served three competing clients 12,000 units in a minute, and with four 24,000, of 30,000.

Over a minute the partition stayed under its ceiling, which was all that we had measured. An independent tester then counted over 10 s, where the bound is 5,250 units.
Six clients had 9,600 done, and one alone 6,400: the instalments were a second store of savings, 32 times the promised one. The ceiling is a promise, so the change was undone.

What is left to try is the same with a second limit, on the units that are evaluated in any window.

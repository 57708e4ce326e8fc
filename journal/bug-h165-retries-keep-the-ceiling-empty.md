# H165: a large transaction's own retries kept it from being served

**Found by** an independent tester of the core, at `82ef80ec`.

**How it showed.** A transaction of 600 KB in one partition followed another at once. It and all its prompt retries got a 503 after about 3.5 s. So did the retries of one that had committed.

**Cause.** Its first item waited up to 2 s for the ceiling, and emptied that. There was then no time for the others, and the next attempt began as the last had. A replay had to wait for its full price too.

**Fix, for replays.** A transaction that costs more than a ceiling saves up looks for its record before it is admitted. In the simulation a replay then takes 9 ms.

**Cost.** Each step of such a transaction takes one more lookup.

**Test.** `TestALargeTransactionsPromptRetryGetsItsOutcome`, and `case-large-retry` in `experiments/promises`.

## New transactions

A new transaction could still be refused at every prompt retry. An independent tester of the first fix also found that one of 600 KB in each of two idle tables was never served.

**An attempt, which was undone.** The first item waited only so long that the others could still be served, so a refusal spent nothing. `case-second-large` then passed.
But that tester tried other sizes on real processes. Two items of 350 KB were throttled after 0.7 s, and then four times as `hot-key`. Two of 250 KB took two attempts, where they had taken one. On a budget of 200, three of 200 KB were still refused 15 times running.
Admitting all of a partition's items as one claim can't work, since no ceiling holds a claim of over 1.45 s of itself.

**Fix.** No work is done for the items that decide a transaction until all have been admitted. So their leader now remembers for 10 s what each has paid the ceiling, and a retry pays only for the rest ([`instalments.go`](../internal/node/shard/instalments.go)).
These are the attempts that it took in the simulation, 0.1 s apart and up to eight, under the default ceiling:

| tables × items × KB | idle, before | now | right after another, before | now |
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

On real processes, 13 of the 14 cases of `experiments/large-and-late/shapes` are served within five attempts. The other is that on a budget of 200.

**Wrong turns.** At first an instalment was spent when the last item had been admitted. That could be too late for the others to be evaluated, and 3 × 200 KB was then never served.
With no bound on the price, even 4 MB was served, in six attempts. But that is 16 s of the ceiling in one log entry, so only a price of up to 4 s is paid in this way.
A leader that kept only two transactions' worth served three competing clients 12,000 units in a minute, and with four 24,000, of 30,000.

**Cost.** The work of up to 4 s of the ceiling is done at once, where it was about 3.5 s, and it may have been paid for in earlier attempts. Over a minute the partition stayed under its ceiling, and no bystander waited over 12 ms.

**Tests.** `TestALargeTransactionIsServedRightAfterAnother`, `TestALargeTransactionsRetryGoesOnFromWhatItHasPaid` and `TestRetriesOfLargeTransactionsGetNoMoreThanTheCeiling`.

## What is open

- A transaction that writes over 1,000 KB to one partition is never served, nor one with nearly that much in each of two. It waits 3 s to be refused, is not told the limit, and can be told `hot-key`. `TestATransactionOfOverAMegabyteInOnePartitionIsServed` is marked for it.
  Refusing it at once would hide its demand, by which its partition may split and then serve it (reasoned).
- Each attempt pays the budget anew, and the ceilings of the items that it locks. So some take more attempts than an SDK makes.

# H165: a large transaction's own retries kept it from being served

**Found by** an independent tester of the core, at `82ef80ec`.

**How it showed.** A transaction of 600 KB in one partition followed another at once. It and all its prompt retries got a 503 after about 3.5 s. So did the retries of one that had committed.

**Cause.** Its first item waited up to 2 s for the ceiling, and emptied that. There was then no time for the others, and the next attempt began as the last had. A replay had to wait for its full price too.

**Fix.** The first item waits only so long that the others can still be served. If it is refused it has spent nothing, so the retry finds a fuller ceiling.
And a transaction that costs more than a ceiling saves up looks for its record before it is admitted. In the simulation the second attempt is served, and a replay takes 9 ms.

**Cost.** Such a transaction can be throttled sooner, and each of its steps takes one more lookup. Items that are prepared side by side, outside the anchor's partition, have no such rule, and we didn't try those.

**A wrong guess.** To give the ceiling back would not have helped, by reading: a large item needs what has overflowed in the last second, and a refund fills only the bucket.

**Test.** `TestALargeTransactionIsServedRightAfterAnother`, and `case-second-large` and `case-large-retry` in `experiments/promises`.

# H55: a transaction of 480 KB voided itself at every attempt

**Found by** an independent tester of transactions, in 0.3.

**How it showed.** Four puts of 120 KB and a counter in another partition got a 503 every time on a budget of 4,000, and committed on one of 1,000. There, two eventual reads a second of the counter made it fail too.

**Cause.** The decision waited over a second for its ceiling, so the counter's lock was taken for abandoned. A large transaction's locks are spared that while nobody wants them.
But "large" meant that it had prepaid the budget, and the wait is for the ceiling. And an eventual read counted as wanting the lock, though it leaves after 50 ms.

**Fix.** A lock is also spared if its transaction costs more than a ceiling saves up. A reader that is about to leave doesn't end the respite.

**Cost.** If such a transaction's router dies, locks that nobody wants last 3 s longer.

**The second fix.** A write or a strong read of a locked item still ended the attempt after a second, since the lock's leader couldn't tell a slow router from a dead one.
The leader now tells the router that the lock is a slow one, and the router renews it every 400 ms, by a probe. Having the anchor spare an attempt whose decision is waiting there was simpler, but misses one that waits at a third partition (reasoned).

Those who want such an item now wait until the transaction ends, which can take 4 s. A dead router's locks go no later than a second after its death, as before.

**Tests.** `TestALargeTransactionOutlastsItsCeilingsOnAnyBudgetAndAmidEventualReads` and `TestALargeTransactionOutlastsItsCeilingsAmidStrongReads`.

# H55: a transaction of 480 KB voided itself at every attempt

**Found by** an independent tester of transactions, in 0.3.

**How it showed.** Four puts of 120 KB and a counter in another partition got a 503 every time on a budget of 4,000, and committed on one of 1,000. There, two eventual reads a second of the counter made it fail too.

**Cause.** The decision waited over a second for its ceiling, so the counter's lock was taken for abandoned. A large transaction's locks are spared that while nobody wants them.
But "large" meant that it had prepaid the budget, and the wait is for the ceiling. And an eventual read counted as wanting the lock, though it leaves after 50 ms.

**Fix.** A lock is also spared if its transaction costs more than a ceiling saves up. A reader that is about to leave doesn't end the respite.

**Cost.** If such a transaction's router dies, locks that nobody wants last 3 s longer.

**What remains.** A write or a strong read of a locked item still ends the attempt after a second, so that it needn't wait longer itself.

**Test.** `TestALargeTransactionOutlastsItsCeilingsOnAnyBudgetAndAmidEventualReads`.

# H179: after an update of a large item, a transaction on its key is refused for as long as it is retried

**Found by** an independent tester of the clients, at `b12e3428`. Release 0.3 has it too.

**How it showed.** An idle table had a budget of 25, and three items of 30 KB under one key. After an update of one, a transaction on all three was throttled 14 times of 14. Without that update it was served at once.
With items of 90 KB, which that budget could never hold, it isn't told so.

**Cause**, from reading. A key remembers its last price, and admission raises each step's units to that. So the steps spend the budget's savings before the transaction is found to be dear and told to pay first. Its retries keep the price from being forgotten.

**Fix.** Steps go by their own units, unless their key is hot: see [F141](f141-a-small-call-pays-the-last-price.md). On real processes the transaction is served, and the one that is too large is told so.

**Cost** (reasoned). A step on a large item is priced twice, until its key is hot.

**Test.** `TestATransactionIsServedAfterAnUpdateOfOneOfItsLargeItems`.

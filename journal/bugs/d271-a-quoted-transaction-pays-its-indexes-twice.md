# D271: a large transaction paid twice for its local indexes

**Found by** an independent tester of the clients, at `b12e3428`. The fix of H54 had caused it.

**How it showed.** Four updates that each moved an entry should cost 24 units. On a budget of 40 they cost 40. On a budget of 5 they got a 503 at every try, on an idle table.

**Cause.** A write's price is the largest of its request and its item, plus its entries. A step's units stand for its request's size. But once a transaction had asked for quotes they were the whole quote, and the entries were added again.

**Fix.** A quoted step's units are only the least that it costs in all. Both cases now cost 24, and are served.

At first that left the request's size out. An independent tester of the fix noted that a compare-and-swap, whose request is twice its item, then paid 4 units for 6, and took a table to 120% of its budget. The node now works that size out from the step's body.

**Cost.** The body of a delete or a check lacks its key. So if its condition is larger than its item, its key's bytes can go uncounted.

**Tests.** `TestAQuotedStepPaysForItsIndexesOnce` and `TestAQuoteCountsARequestThatIsLargerThanItsItem`.

# F141: after a call on a large item, small ones on its key are refused

**Found by** an independent tester of clients. 0.3 has it too.

**How it showed.** On an idle table with a budget of 2,000, an item of 300 KB was updated once. A transaction on three tiny items of that key was then refused as a hot key's for 12 s. On small budgets, so was a put or a read of one unit, as over the budget.

**Cause.** A key remembers its last price, so that a request needn't be read before it can be refused. That price was asked of the key's next request, whichever item it was for, and only one that was admitted at it could correct it.

**Fix** ([`prices.go`](../../internal/fairness/heat/prices.go)). The price holds only for the same item, and not for a transaction's step, which was [H179](h179-a-keys-last-price-starves-a-transaction.md).
A hot key is charged it as before. It still counts once as evidence, so that a flood on many large items of one key is noticed.

On real processes, the tester's three cases were each served at the first attempt.

**Cost** (reasoned). Until a key is hot, a request for another of its large items is read before it can be refused, as its first always was. A hot key's small items can still be charged a large one's price.

**Test.** `TestAnItemsPriceIsChargedToItsKeysOtherItemsOnlyIfThatIsHot`.

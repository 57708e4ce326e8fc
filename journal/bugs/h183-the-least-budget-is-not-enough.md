# H183: the least budget that a transaction is told doesn't serve it

**Found by** an independent tester of clients, at `b12e3428`. Release 0.3 has it too. It breaks P90.

**How it showed.** Three updates of 20 KB items were told that a write budget of 12 would serve them. With 12, and 12 idle seconds before each try, every try got `table-budget`. With 13 they were served.
It takes a price of over about 97% of ten seconds of the budget, and holds for `TransactGetItems` too.

**Cause**, from reading. Each attempt first spends a little on the steps that find its price, and on refunds that expire. So the savings are never whole when the payment comes.

**What was tried.** [H182's change to refunds](h182-a-price-found-in-two-steps.md) left all four tries refused.

**Left to try.** Count those steps in the least budget that is told, and in the test of whether a budget could ever serve the transaction.

**Test.** `TestATransactionIsServedOnTheLeastBudgetThatItIsTold` is marked, and plays the tester's script.

# H182: a write whose price is found in two steps is refused, though its table has saved that up

**Found by** an independent tester of clients, at `b12e3428`. Release 0.3 has it too. It breaks P90 and P14.

**How it showed.** An `UpdateItem` of a 150 KB item with a local index costs 441 units. On an idle table whose budget of 60 holds 600, it got `table-budget` at each of three tries, 12 s apart, in all of eight tables.
A retry within about a second can get through, since the key then remembers its price.

**Cause**, from reading. The leader first learns the old item's units, 147, and gathers them from the savings. Only then does it learn the whole price. `Reprice` refunds the 147 as tokens that expire within a second, and the second gathering falls short.

**What was tried.** A refund returned gathered tokens to the gathering, where the next dear claim counts them, and not to the ordinary bucket. All 24 tries were refused, as they were without it, so that was undone.
The tokens kept their expiry, which may be why. That was not traced.

**Left to try.** Return a refund to the ledgers that advanced it, or find the whole price before the first payment.

**Test.** `TestAnUpdateOfALargeIndexedItemIsServedOnceItsPriceIsSavedUp` is marked, and plays the tester's script.

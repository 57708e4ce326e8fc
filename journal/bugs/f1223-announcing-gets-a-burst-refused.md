# F1223: announcing keys gets part of a passing burst of their transactions refused

**Found by** an independent check of [F1002](f1002-a-hot-keys-transactions-spend-as-ordinary.md)'s fix, on real processes and with no fault. That fix caused it, at level 6. **It is open.**

**How it showed.** Every 3.3 s, 30 transactions each added to an announced key, and to four new keys of another table. A burst was 1.2 s of that table's budget, and its mean use 41%. Of 270 first attempts, 79 were refused as `hot-key`. None was in 0.5, or with nothing announced.

**Cause** (by reading). The other items now rank as a hot key's, so they can't use all the saved tokens. Once the table is short, their payment waits 30 ms and their steps 0.5 s, even if nobody else wants the budget (`mayWait`).

**Fix.** None has been tried. The short waits could apply only while the limit is under lasting pressure. F1002's fix stays, since that bug refused bystanders, and this one refuses only the announced keys' own transactions.

**Test.** `TestAPassingBurstOfAnAnnouncedKeysTransactionsIsServed` is marked: 33 of 150 are refused.

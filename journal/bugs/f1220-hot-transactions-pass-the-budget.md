# F1220: a hot key's transactions took a table to ten times its budget

**Found by** an independent check of [F1002](f1002-a-hot-keys-transactions-spend-as-ordinary.md)'s fix, on real processes and with no fault. That fix caused it, so no release has it.

**How it showed.** Each transaction added to an announced key, and to one stored item of 40 KB in another table, whose budget was 200. That table served 1,048% of its budget in 10 s. Four unannounced hot keys took it to 1,929%.

**Cause.** While a table is short, a hot key's transaction pays for its other items in advance. An update's request doesn't show what is stored, so it paid 2 units. The leader then sent it for a quote, which raised the price to 80 but left the item marked as paid. Its next step therefore paid only the ceiling. Before F1002, nothing was paid until after the quote.

**Fix.** A quote that raises an item's price clears the mark, so the item is paid for again, in full. The first case then served 84%.

**Test.** `TestAnAnnouncedKeysTransactionsKeepToTheBudget`: 554% without the fix, and 86% with it.

# F1221: overloaded, a hot key's transactions got almost none of the spare budget

**Found by** an independent check of [F1002](f1002-a-hot-keys-transactions-spend-as-ordinary.md)'s fix, on real processes and with no fault. That fix caused it, so no release has it.

**How it showed.** 60 transactions a second each added to an announced key, and to three stored items of 2.5 KB. The budget had room for 200 in 20 s, and 14 were served. Release 0.5 served 185.

**Cause.** As in [F1220](f1220-hot-transactions-pass-the-budget.md), the other items were paid for at their requests' price, which was a third of the true one. So three times as many transactions were let in as fit. Each item then had to pay its true price by itself, while newer transactions' cheap payments took the tokens. One refused item wasted the rest.

**Fix.** A router remembers for 2 s that an item of a table has cost more than its request showed. Meanwhile a hot key's transaction that must pay in advance has its other items quoted first. That costs it one more round trip, and only while the table is short.

**What failed.** We first quoted before every such payment. In F1002's test, whose items are all new, that is 20 useless quotes for each of 600 transactions a second. Bystanders' p99 rose from 4 ms to 16, and the transactions' own refusals came too late for the test.

**What is left.** On real processes, in one run on a busy machine, 139 of the 200 were then served, which is still fewer than in 0.5. A flood whose items are dear still pays for the quotes of those that are refused.

**Test.** `TestAnAnnouncedKeysUpdatesOfStoredItemsGetTheSpareBudget`: 50% of the budget without the fix, and 92% with it.

# F5: a hot key's debt takes bystanders' tokens, and a debt that was repaid returns with the next leader

This bug is open. The figures are of `8412c88`.

**A hot key's debt.** One key floods with items of 400 KB, and bystanders ask for a fifth of the budget. Of 150 with items of 1 KiB on a budget of 25, 16 were refused. Of 15 with items of 40 KiB on a budget of 100, 8 were.
There are two causes:

- A debt is repaid from all that lies above the hot keys' watermark, whoever is waiting. In one trace, a loan of 8.2 tokens came for a waiting request of 8, and went to the debt.
- A table has one debt at a time. The hot key holds it for 4 s, and a bystander that needs credit too gives up after 3.

**A debt that returns.** A debt is paid off, the table idles for 50 s, and its leader hands over. All 7 of the next writes were refused as `table-budget`, though they asked for a quarter of it.
Only a later write clears the debt in the partition's state, so each new leader owes it anew.

**What was tried.** A trial left to waiting requests what they awaited. That took the 16 refusals to none, and the 8 only to 7. It is not in the store, since the rest needs [F4's](bug-f4-large-items-pass-the-budget.md) new rules for credit.
For the debt that returns, the leader should log that it has been repaid. That was not tried.

**Tests.** `TestAHotKeysDebtRefusesNoBystander` and `TestADebtThatWasRepaidDoesNotReturnWithTheNextLeader`, marked as expected to fail.

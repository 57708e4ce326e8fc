# F5: a hot key's debt took bystanders' tokens, and a debt that was repaid returned with the next leader

The figures are of `8412c88`.

**A hot key's debt.** One key flooded with items of 400 KB, and bystanders asked for a fifth of the budget. Of 150 with items of 1 KiB on a budget of 25, 16 were refused. Of 15 with items of 40 KiB on a budget of 100, 8 were.
There were two causes:

- A debt was repaid from all that lay above the hot keys' watermark, whoever was waiting. In one trace, a loan of 8.2 tokens came for a waiting request of 8, and went to the debt.
- A table had one debt at a time. The hot key held it for 4 s, and a bystander that needed credit too gave up after 3.

**A debt that returned.** A debt was paid off, the table idled for 50 s, and its leader handed over. All 7 of the next writes were refused as `table-budget`, though they asked for a quarter of it.
Only a later write cleared the debt in the partition's state, so each new leader owed it anew.

**The fix.** [F4's](f4-large-items-pass-the-budget.md) advances took the place of debts. They are made up for by minting less, and only as far as leaves what ordinary keys have lately used.
Any number can overlap. Hot keys stop sooner than others, and leave 0.75 s of the savings. A leader logs that it has made up for them, and its table stays awake until it has.
All that an account can still owe is the surcharge after a stall, and that now leaves what waiting requests need.

**Cost.** See F4. Beside a hot key with large items, a bystander whose own item costs a second of the budget waited up to 2.1 s in the simulation. One with a still larger item may need a retry.

**Tests.** `TestAHotKeysDebtRefusesNoBystander` and `TestADebtThatWasRepaidDoesNotReturnWithTheNextLeader` showed it. Some of their items are now refused,
so `TestAHotKeysLargeItemsAreServedAndRefuseNoBystander` and `TestAnAdvanceThatWasMadeUpForIsNotWithheldByTheNextLeader` have ones that are admitted.

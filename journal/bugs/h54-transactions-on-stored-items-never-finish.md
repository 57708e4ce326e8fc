# H54: a transaction on stored items was never served

**Found by** independent testers of clients and of transactions, in 0.3.

**How it showed.** On an idle table with a budget of 40, a small update to each of 11 items of 8 KiB got a 503 every time. Puts at the same price committed at once. Reads failed likewise.

**Cause.** A large transaction pays first, from what its table has saved. But it paid only what its request suggested. Each item then proved dearer and waited by itself, at the budget's rate, until time ran out. The next attempt knew no better.

**Fix.** Before it pays, the router asks each item's leader for a *quote*: an evaluation that logs nothing. It does so when a leader says to pay first.
A leader now also says that if an item proves so dear that the transaction, were all its items alike, would pass half a second of the budget or the ceiling. It needs cluster level 4.

Paying the least price first and the rest later lost, by reasoning: each refused attempt would spend what the next needs to have saved.

**Cost.** Such a transaction takes one or two more round trips, and a unit of the ceiling for each item, also if it is then throttled. The tester's update now takes 0.1 s.

**Test.** `TestATransactionOnStoredItemsMayCostSecondsOfItsBudget`.

# F66: steady keys whose items grew got 42% of their neighbours' writes refused

**Found by** an independent tester of hot keys, at `abcc0f6f`.

**How it showed.** A table had a write budget of 400. 600 players each wrote about every 5 s, and ten matches were each written 15 times a second. When the matches' items grew from 0.5 to 7.5 KB, 42% of the players' writes were refused, for as long as that lasted. Lowering the budget to 180 did the same. If the matches had no calm past, no player was refused.

**Cause.** A baseline counts visits. The matches came no more often than before, so they had rank 0, ahead of every player who had come twice. The code assumed that baselines which were learned in calm must fit the limit together. That holds only while prices and limits stay as they were.
The tester found this by reading. The simulation showed the same share of refusals, and none once those baselines were set aside.

**Fix.** While a limit is short, a leader adds up the units that baselines excuse. A key that asks for more than an equal share of the room loses its excuse, if it has grown or the limit has fallen. [Overdrawn baselines](../overdrawn-baselines.md) has the design, what failed, and what is left.

In three runs of each of the tester's two cases, on real processes, no player was refused. Their p99 was 12 to 17 ms, and their longest wait 410 ms. The matches are now refused as `hot-key`, where the cause was `table-budget`.

**Cost.** A steady key that has outgrown an equal share is now refused while a limit is short.

**Tests.** `TestSteadyKeysWhoseItemsGrowDoNotGoAheadOfPlayers`, `TestSteadyKeysDoNotGoAheadOfPlayersOnceTheBudgetHasFallen` and `TestWhenASteadyKeyIsOverdrawn`, and the scorecard's shape `growing`.

# F82: keys with a past can still get players refused

**Found by** the grid in [overdrawn baselines](overdrawn-baselines.md), and by an independent tester of that change. It is what is left of [F61](bug-f61-keys-that-heat-up-slowly.md) and [F66](bug-f66-steady-keys-whose-items-grow.md), and 0.3 has it too.

| case | how it shows | cause (reasoned) |
|---|---|---|
| 100 to 600 keys heat up over 20 s or more | In the simulation, players are refused, and wait up to 3 s | Each key is past its baseline by no more than a steady key can be by chance |
| The items of 100 keys at 0.8 writes a second grow from 1 to 8 KiB | On real processes, 14 and 21% of players' writes were refused | Such keys have too few visits to count as steady, yet their baselines lower their ranks |
| Three steady keys' items grow from 1 to 4 KiB as 200 other keys surge | Likewise, 23 and 29% | Beside a crowd, no baseline is set aside |

With thirty keys that heat up or grow, no player was refused, but a few waited up to 1.6 s (`TestNoPlayerWaitsAsTheItemsOfThirtyKeysGrow`, which is marked too).

By design, unchanged keys also keep their baselines when it is the players who have multiplied. Growth that takes minutes becomes part of the baseline, and so counts as no change (reasoned).

**It is open.** Blaming every key that is over an equal share refused no player beside 100 keys that heat up in 20 s, but refused steady bystanders in ordinary surges. Nothing was tried for the other two cases. `TestKeysWithAPastGetNoPlayerRefusedInACrowd` is marked as expected to fail.

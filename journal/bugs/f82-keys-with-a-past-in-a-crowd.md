# F82: keys with a past can still get players refused

**Found by** the grid in [overdrawn baselines](../overdrawn-baselines.md), and by an independent tester of that change. It is what is left of [F61](f61-keys-that-heat-up-slowly.md) and [F66](f66-steady-keys-whose-items-grow.md), and 0.3 has it too.

| case | how it shows | cause (reasoned) |
|---|---|---|
| 100 to 600 keys heat up over 20 s or more | In the simulation, players are refused, and wait up to 3 s | Each key is past its baseline by no more than a steady key can be by chance |
| The items of 100 keys at 0.8 writes a second grow from 1 to 8 KiB | On real processes, 14 and 21% of players' writes were refused | Such keys have too few visits to count as steady, yet their baselines lower their ranks |
| Three steady keys' items grow from 1 to 4 KiB as 200 other keys surge | Likewise, 23 and 29% | Beside a crowd, no baseline is set aside |

With thirty keys that heat up or grow, no player was refused, but a few waited up to 1.6 s (`TestNoPlayerWaitsAsTheItemsOfThirtyKeysGrow`).

By design, unchanged keys also keep their baselines when it is the players who have multiplied. Growth that takes minutes becomes part of the baseline, and so counts as no change (reasoned).

Blaming every key that is over an equal share refused no player beside 100 keys that heat up in 20 s, but refused steady bystanders in ordinary surges.

## The fix

No single key can be told from a bystander here, but the crowd can. Bursts and large items already had the principle: **a trait counts against a key only as far as the demand is made of it.** It now covers two more. Both only rank a key, and make none hot.

- **Risen prices** ([`prices.go`](../../internal/fairness/heat/prices.go)). A baseline excuses a request at the price that it had in calm. The rest is surplus, once such rises add 15 to 30% to the demand.
- **Thin baselines** ([`thin.go`](../../internal/fairness/heat/thin.go)). One of under 12 to 24 visits is set aside, once the keys that such baselines hide make 10 to 20% of the requests.

A steady key also needs twice the surplus to be [overdrawn](../overdrawn-baselines.md). At the old threshold, that befell steady bystanders by chance: they lost 66 requests in two shapes, and none after.

These are five simulated seeds of each shape. The rows of growing items were played before the last two changes to the rules.

| shape | players refused, and waits of 0.5 s: before | after |
|---|---|---|
| The items of 30 keys grow | 0 and 15 | 0 and 0 |
| Those of 200 | 1,005 and 240 | 0 and 0 |
| Those of three, as 200 other keys surge | 819 and 1,314 | 0 and 0 |
| 100 keys heat up in 20 s | 172 and 202 | 0, and 0 to 13 |
| 300 do | 870 and 324 | 32 to 35, and 54 to 91 |
| 600 do | 1,035 and 315 | about 835 and 300 |

The ranges are for thresholds of 0.3 and 1 for a hidden key. We chose 0.6, between them.

On real processes, one run each of `grow-100keys-8k/default` and `grow-beside-a-crowd/default` refused no player, where [hundreds had been](#runs-on-real-processes). In the second, 14 of 1,425 requests still waited 0.5 to 1.4 s.

## What failed

- **Counting every thin baseline toward that share** did best beside ramps (501 refused beside 600 keys). But a young table's steady keys have thin baselines too. In `warm`, 92 requests waited over a second where none had, and two tests of small budgets failed. So a key counts only if its baseline hides it.
- **Calling baselines of up to 40 visits thin** ended the waits beside 30 keys, but refused 664 of steady keys' requests where 36 had been.
- **Letting a risen price fade over 10 s** kept a key suspect after its items had shrunk again. It now fades in about 2 s then.

## What it costs

On seeds 77001 to 77003 of the scorecard, no shape refused more, or kept more waiting for a second. In `warm`, 33 of 6,460 requests took over 100 ms where 4 had, and the longest 781 ms for 467. Keys whose items have grown wait longer for their first refusals: 432 ms for 84.

**Tests.** `TestKeysWithAPastGetNoPlayerRefusedInACrowd` and `TestNoPlayerWaitsAsTheItemsOfThirtyKeysGrow`.

## What is open

Beside 600 keys, each comes under once a second, and only two to four times as often as a player. Their counts overlap, as in [F17](f17-a-router-that-keeps-stalling.md). `TestHundredsOfSlowKeysThatHeatUpGetNoPlayerRefused` is marked as expected to fail.
Beside 30 keys that heat up in 20 s, a few players still wait up to 2 s.

## Runs on real processes

`e2e/scripts/heat/ramps_refuse_bystanders.py SHAPE` plays one of the shapes in `e2e/scripts/rig/ramps.py`.
These are the refused requests of each run, with [overdrawn baselines](../overdrawn-baselines.md) (`14935c81` and `83ab95cf`) and in 0.3. Only a sample of the shapes was played.

| shape | whose, of about | overdrawn baselines | 0.3 | `--control` |
|---|---|---|---|---|
| `full85-100keys/ceiling` | steady keys', 7,200 | 290, 301, 72 | 0, 0 | 0 |
| `full85-100keys/default` | steady keys', 2,900 | 328, 220 | 0, 0 | |
| `full92-10keys/budget` | steady keys', 6,300 | 80, 104 | 0, 0 | |
| `opening-300keys-2s/budget` | steady keys', 3,200 | 228, 125, 0, 128 | 0, 0, 0 | 0 |
| `opening-100keys-6s/default` | steady keys', 1,600 | 198, 200, 0, 154 | 0, 0 | 0 |
| `steady-beside-a-ramp/default` | steady keys', 1,800 | 212, 176, 70 | 0, 0, 0 | 0 |
| `dear-steady-beside-growth/default` | steady keys', 900 | 246, 343 | 64, 70 | |
| the same | players', 800 | 0, 0 | 141, 167 | |
| `grow-beside-a-crowd/default` | players', 1,400 | 434, 330, 317 | 260, 432 | 0 |
| `grow-100keys-8k/default` | players', 1,200 | 257, 163, 251 | 299 | 0 |
| `ramp-600keys-60s/budget` | players', 8,600 | 617, 589 | 727 | 0 |
| `ramp-600keys-20s/ceiling` | players', 4,700 | 132 | 85 | |
| `ramp-300keys-60s/budget` | players', 8,600 | 1 | 262 | |
| `grow-30keys-8k/default` | players', 1,200 | 0 | 229 | |
| `cut-30keys-to150` | players', 2,000 | 0 | 435 | |
| `cut-100keys-to150` | players', 2,000 | 0 | 514 | |

In both builds, a few players wait over half a second in many surges. No table passed 108% of its budget.

Later builds refuse none in `full85-100keys/default` (three runs), `grow-beside-a-crowd/default` or `grow-100keys-8k/default` (one each).

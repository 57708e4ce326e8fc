# Letting fewer hot requests through, only to be refused

**Built, and not landed.** Routers let twice as much of a shed key through after any quarter of a second without a refusal. [A patch](../experiments/thin-keys) waits until four of its requests in a row have been served. That spares leaders 30% of their refusals, but two fault tests then fail.

## The problem

On [one cell with 200 routers](where-the-time-goes.md#one-cell-with-200-routers), with bans and the ration, the two hot leaders served 1,700 hot requests a second, and refused 4,000 more that routers had let through. Each costs a packet both ways, and a write an inquiry too.

The 300 hot keys shared that room, so each key's reads or writes were served a few times a second. Most reviews saw none or one of its requests, and so no refusal, and doubled what routers let through. The rule was made for one hot key with thousands.

## Options

In the simulation: 60 hot keys behind 40 routers, at twice a budget of 1,056, with ten attempts under applications' own IDs. One seed, from 5 s into the surge. About 1,040 requests a second are served in every row.

| served in a row before doubling | trickle a second | surplus | refused at the leader, a second | the same with an early build of bans | hot keys' share of their room |
|--:|--:|--:|--:|--:|--:|
| 0, as before | 2 | 1.3 | 744 | 837 | 97.8% |
| **4** | **2** | **1.3** | **517** | **630** | **97.4%** |
| 4 | 1 | 1.3 | 435 | 515 | 97.7% |
| 8 | 1 | 1.15 | 306 | 359 | 97.3% |

With bans, inquiries fell with those: 562, 512, 403 and 302 a second. Without them they stayed at 2,100.

The scorecard (three seeds from 77001) was played for a trickle of 1. With four in a row, its totals didn't move: 67 bystanders refused before and after, and 2,861 and 2,854 waits over a second. Hot keys' share fell by up to 3 points in eleven shapes, and rose in two. With eight, 69 were refused and 2,874 waited, and `large-spread` got worse. The patch's row lies between the first and the third, and was not played by itself.

We left the trickle at 2, since at 1 a key that gets nothing sits at the edge of what its test allows. We left the surplus, since it is also the least change that routers are told of. The last row shows that a third more could be had.

## What it costs

A key that was served nothing takes longer to find that there is room: about 2 s for its first doubling, where it took a quarter of one (calculated). Room that a split makes is told at once, as before.

Its effect on latency was not timed apart from the ration's.

## Why it didn't land

- In `TestAKnownHotKeyIsNeverKeptWaitingForARefusal`, with large items, one request waited 284 ms to be refused, against a limit of 100. We didn't trace that.
- Seed 5196 had 1.6 s without a write, against a limit of 1.5. The patch only reshuffled it, since its probe passes no router. The leader's death took 0.9 s to notice, and the next leader had a slow disk and the key's backlog. That is near F139.

Another constant might have passed both by its draws, which would have shown nothing.

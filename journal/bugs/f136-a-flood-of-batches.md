# F136: keys that are flooded with batches of reads hold up players

**Found by** an independent tester of [the fix of F68](f68-one-batch-makes-a-player-hot.md), which caused it.

**How it showed.** On a budget of 400, 15 keys were each read by a batch of 100 items every 1.5 s. For 3 to 6 s, returning players waited up to 2 s. With 40 such keys, 10 of 609 and 26 of 585 of their reads were refused. At `82ef80ec` none was, and none waited 60 ms.

**Cause.** A batch counts as at most three visits, so its key isn't hot for its first few batches, whose items queue. What speaks against a key fades while it is quiet.
So after a second, hundreds of waiting items ranked before a player who had just returned.

**Fix** ([`batch.go`](../../internal/fairness/heat/batch.go)). A read in a batch of over 16 items of its key has a watermark that rises with that number, and doesn't fade.
As with large items, that counts only as far as the demand is made of such batches, so one player's batch beside a crowd of slow keys is treated as before.

On real processes, with 15 keys and with 40, no player was refused in four runs, and none waited 0.4 s. Before, 1 and 14 were refused, and the longest waits were 1.6 and 3 s.
These are from one node's admission alone, on six seeds, with a budget of 400:

| | before | the watermark and the rank | **only the watermark** |
|---|--:|--:|--:|
| 15 flooded keys: of 2,166 players' reads, refused, and over 300 ms | 3, 47 | 1, 0 | 1, 0 |
| 40 such keys | 116, 346 | 1, 0 | 2, 0 |
| 40 keys, in batches of 40 | 43, 159 | 5, 0 | 6, 0 |
| no flood, but players' batches of 100 at random times fill 85% of the budget: items refused | 1.1% | 1.9% | 1.2% |
| the same at 95% | 3.3% | 4.5% | 3.7% |

We didn't trace the few players who are still refused there. Those who return quickly can be in any surge ([F9](f9-bystanders-that-wait.md)).

**What lost.** Raising the rank too cost innocent batches their wait. At first one batch and a bit gave the size some weight, and a player's batch beside a crowd of slow keys then waited 3 s and lost 43 items, in one run.

**Cost.** Such batches leave up to 43% of a limit's savings to smaller calls. On a table that serves little else, they wait a few tenths of a second longer near the limit, and slightly more are refused. A batch that its budget could only just serve in 3 s can lose items.

**Tests.** `TestBatchesThatWaitStayBehindReturningPlayers` and `TestAFloodOfBatchesHoldsUpNoPlayerWhoAsksForLess`.

## What is open

An independent tester of the fix found that players who read 100 items themselves, beside 40 such keys, lost 62, 64 and 79% of them. Before the fix they lost 60% in both runs. Batches of 20 to 50 are spared.
The watermark goes by size alone, so they wait with the flood. That wasn't traced further, and no fix was tried. `TestAFloodOfBatchesCostsNoPlayerItsLargeBatch` is marked.

The flood's own first batches still wait up to 3 s to be served or refused, which is a case of [F10](f10-hot-keys-wait.md). Nothing tells a key's first batch from a player's, and refusing those at once was F68.
The tester's script counts those calls too, so it still fails. Its check is unchanged, and `TestAFloodOfBatchesHoldsUpNoCall` is marked.

# F136: keys that are flooded with batches of reads hold up players

**Found by** an independent tester of [the fix of F68](bug-f68-one-batch-makes-a-player-hot.md), which caused it. It is open.

**How it showed.** On a budget of 400, 15 keys were each read by a batch of 100 items every 1.5 s. For 3 to 6 s, returning players waited up to 2 s. With 40 such keys, 10 of 609 and 26 of 585 of their reads were refused. At `82ef80ec` none was, and none waited 60 ms.

**Cause**, from reading. A batch now counts as at most three visits, so its key isn't hot for its first few batches, whose items queue.

**What was tried.** At first a batch was one visit, and 15 keys were enough for refusals.

**Why the fix stays.** F68 refused up to half of a player's batch in any surge. This takes a surge that is itself made of large batches, and ends after seconds.

**Test.** `TestAFloodOfBatchesHoldsUpNoPlayer` is marked.

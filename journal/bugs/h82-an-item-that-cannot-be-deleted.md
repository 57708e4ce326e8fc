# H82: a large item that has gained entries in many local indexes can't be deleted

**Found by** an independent tester of the core, at `abcc0f6f`.

**How it showed.** An item of 150 KB was given the keys of five local indexes, one update at a time. `DeleteItem` was then always too large for the ceiling.

**Cause**, from reading. A write pays only for the entries that it changes, so each update cost 300 units and the delete 900, of the 725 that the default ceiling ever admits.

**Fix.** The entries that a write removes are free if they would take its price past what the ceiling or the budget can admit. Each is a tombstone, and no real work is left unpaid. That covers a put or an update that drops the indexes' keys, too.
Refusing the update that makes an item too dear would have left the items that are stored already.
We first only capped the price at the ceiling's limit. A tester noted that this forgot small budgets, and needed an idle partition.

**Cost.** Such a write reports fewer units than DynamoDB's would.

**Test.** `TestAnItemCanLoseAllItsEntriesAtOnce`.

# H88: a transaction with a key that doesn't fit its table can get a 500 or a 503 in place of its error

**Found by** an independent tester of the last fix for D95, which caused it.

**How it showed.** With a token that had been used before, such a transaction got a 500 at every try. Five of 100 items a second got about 60% of 503s on an idle cluster. 0.3 gives a 400 for both.

**Cause**, from reading. `entry.learn` takes a bar's mismatch for doubt. And each item that fits takes two unpaid bars, of the 256 a second that a leader allows.

We kept the fix, since a cancelled transaction that commits is worse.

**Fix.** The doubt had a reason: below level 4 a digest covers the encoded keys, so without the table a retry's own record looks like another's. A record now says whether it has [the digest that needs no schema](d174-retry-after-going-back.md) (level 4), and then a mismatch is a mismatch.

A transaction commits on all its items or on none, so one bar rules it out. The router now asks four items of each table, and the rest only if one of those has an outcome.

**Cost.** The other items record a cancellation for a key that doesn't fit only up to a ceiling's worth in a second. At first they recorded none, until a tester noted that the token could then be used again on them. A record takes four more bytes. A token that was used below level 4, or as a single write's ID, still gets the 500 until it is forgotten. A leader still takes only 256 such bars a second, which is now 32 calls or more.

**Tests.** `TestAUsedTokenIsAMismatchThoughItsTransactionMeetsAnObstacle` and `TestAWideTransactionIsRuledOutByAFewOfItsItems`.

**How it ended.** The 500 remained in clusters below level 4, and [no release runs at those levels any more](../oldest-level.md). A token that 0.3 recorded in its last minutes is truly unknown, and `TestACommitOutlastsOneOfItsTables` expects that answer.

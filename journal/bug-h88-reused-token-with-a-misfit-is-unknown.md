# H88: a transaction with a key that doesn't fit its table can get a 500 or a 503 in place of its error

**Found by** an independent tester of the last fix for D95, which caused it.

**How it showed.** With a token that had been used before, such a transaction got a 500 at every try. Five of 100 items a second got about 60% of 503s on an idle cluster. 0.3 gives a 400 for both.

**Cause**, from reading. `entry.learn` takes a bar's mismatch for doubt. And each item that fits takes two unpaid bars, of the 256 a second that a leader allows.

We kept the fix, since a cancelled transaction that commits is worse.

**It is open.** No fix has been tried. `TestATransactionWithAMisfitKeyGetsItsError` shows it.

# H175: overlapping large transactions starved a strong `Scan`

**Found by** an independent tester of transactions, who read it in the code. A developer and an independent tester of the core then each showed it on real processes.

**How it showed.** A transaction began every half second, and each locked one item of a table for 2 s. A strong `Scan` of that table got a 503 after 3.8 s (`experiments/large-and-late/waits scan` (at `539f7ade`)).

**Cause.** A read waits only for the locks that were there when it came. But it began again after each second, and so also waited for those that had been taken meanwhile.

**Fix.** It waits once, until its deadline. A change of leader, a split or a merge still sends it back to the start. The same `Scan` is now served in 1.8 s.

**Cost.** None that we know of.

**Test.** `TestAStrongScanIsServedThoughLongLocksOverlap`.

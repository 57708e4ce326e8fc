# F134: expiry is late in large partitions

**Found by** an independent tester of the promises, at `82ef80ec`. It was documented as a limit.

**How it showed.** Among 6,000 items of one partition that had a day to live, an item expired 28 s late: `e2e/promises/run case-late-expiry --promise 20`.

**Cause.** [Entries are sorted by hash](../time-to-live.md#finding-expired-items), so a pass reads them all, and then rests 5 ms for each that wasn't due.

**It is open.** No fix has been tried. A shorter rest only moves the size at which it shows, and multiplies the background work of every partition with a time to live.
A pass would have to skip what isn't due, for example by keeping the earliest date of each stretch of hashes. That changes the replicated state, and its splits and merges.
`TestAnItemExpiresOnTimeAmongManyThatLast` is marked as expected to fail.

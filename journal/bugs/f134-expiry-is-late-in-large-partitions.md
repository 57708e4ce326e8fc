# F134: expiry is late in large partitions

**Found by** an independent tester of the promises, at `82ef80ec`. It was documented as a limit.

**How it showed.** Among 6,000 items of one partition that had a day to live, an item expired 28 s late: `e2e/promises/run case-late-expiry --promise 20`.

**Cause.** [Entries are sorted by hash](../time-to-live.md#finding-expired-items), so a pass reads them all, and then rests 5 ms for each that wasn't due.

**Fixed** by [a calendar in the leader's memory](../expiry-calendar.md), which lets a pass skip what isn't due. We had expected that to need replicated state, and it didn't.

**Tests.** `TestAnItemExpiresOnTimeAmongManyThatLast`, `TestExpiryReadsInProportionToWhatExpires`.

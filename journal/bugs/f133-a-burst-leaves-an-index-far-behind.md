# F133: a burst of large items leaves a global index far behind

**Found by** an independent tester of clients, at `82ef80ec`.

**How it showed.** For 3 s, items of 9 KB were put, each under its own key of an index with a budget of 20. Of 244, the index showed none after 18 s and 3 after 33 s, though it had been paid for 70.
Small writes to new keys were refused for over a minute. The script is `e2e/scripts/indexes/burst_leaves_index_far_behind.py`.

**Cause.** Keys get equal turns, and a turn bought only a unit of credit. So all entries were paid for side by side, and arrived together at the end.

**The fix** ([`credit.go`](../../internal/node/feed/credit.go)). The turns stay equal, but a key passes its credit to another of the same partition whose entry is both older and nearer to being paid for.
Letting a turn last until its entry is paid for is simpler, but a small entry would then wait for all the large ones before it (reasoned).

**What it costs.** An entry that gives its credit away can arrive a little later than it did, if newer ones keep coming (reasoned).

**The test.** `TestLargeEntriesArriveAsFastAsTheyArePaidFor`. In one run of the script, the index showed 31 entries after 20 s and 67 after 35 s, and 9 of 10 small writes were served.

## What is open

The burst is still let in, so the index is as far behind as before, and the script still fails. A node refuses nothing until changes are half a second late, and it doesn't know the index's budget.
A fix would tell it that budget, and bound what waits in units from the first write on. That was not tried. `TestABurstLeavesAnIndexOnlySoFarBehind` is marked as expected to fail.

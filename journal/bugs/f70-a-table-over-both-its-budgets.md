# F70: a table over both its budgets can keep its clients' other tables waiting for 9 s

**Found by** an independent tester of hot keys, at `abcc0f6f`.

**How it showed.** Game servers with pools of connections sent a table three times its budget, half reads and half writes. In two runs of three the store queued for about 12 s before it refused at once. Their other, quiet table's p99 was 9 to 12 s.

**Cause.** When clients' pools are full, a budget sees an overload only by [a queue that keeps its length](f24-pools-hide-an-overload.md). Reads and writes share the pools, so only their sum does.

**Fix.** Once requests have waited on a node for both budgets for 100 ms, each budget watches the sum.

`experiments/bugs/heat/a-table-over-both-its-budgets/run` (at `539f7ade`) plays it on real processes, with no retries. The quiet table's longest wait fell from 1.8 and 2.2 s to 0.56 and 0.57 s, which is what it is with only writes over their budget.
That script never showed the tester's 9 s. No cell of the scorecard changed, on five seeds.

**A regression.** At first the sum counted from the first moment. An independent tester of the fix saw that bursts of reads would then hide a stuck queue of writes.
Beside batches of reads, the quiet table waited 1.7 s in one run of two. With the 100 ms it waited 0.5 s in both, as before the fix. Bursts that each wait longer than that can still hide it, until its line is given up after 3 s (reasoned).

**Cost** (reasoned). A budget that is only just full, beside one that is overloaded, may be taken for overloaded too, and refuse what could have waited. With reads at 90% of theirs, none was refused in two runs.

**Tests.** `TestATableThatPoolsHoldOverBothItsBudgetsServesAtItsUsualSpeed` and `TestBurstsOfReadsHideNoStuckQueueOfWrites`.

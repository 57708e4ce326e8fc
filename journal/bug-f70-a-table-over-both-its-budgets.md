# F70: a table over both its budgets can keep its clients' other tables waiting for 9 s

**Found by** an independent tester of hot keys, at `abcc0f6f`.

**How it showed.** Game servers with pools of connections sent a table three times its budget, half reads and half writes. In two runs of three the store queued for about 12 s before it refused at once. Their other, quiet table's p99 was 9 to 12 s.

**Cause**, from reading. It is unknown. With only puts the longest wait was 0.4 s, so passing two budgets together may be the trigger. It resembles F24.

**It is open.** `TestATableThatPoolsHoldOverBothItsBudgetsServesAtItsUsualSpeed` is marked as expected to fail.
It fails with three or five game servers, and passes with seven or more.

`experiments/bugs/heat/a-table-over-both-its-budgets/run` plays it on real processes, with no retries. In one run the quiet table waited up to 1.96 s, just within the script's limit, and 0.5 s if only writes were over their budget. It has not shown the 9 s.

**A likely cause.** A budget takes its queue for stuck once that keeps its length. Reads and writes share the pools, so only their sum does.
Watching the sum made the test pass, in one run. That is `watch-the-sum.patch` beside the script. It isn't applied, since it has been judged neither on the scorecard nor on real processes.

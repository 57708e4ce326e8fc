# F70: a table over both its budgets can keep its clients' other tables waiting for 9 s

**Found by** an independent tester of hot keys, at `abcc0f6f`.

**How it showed.** Game servers with pools of connections sent a table three times its budget, half reads and half writes. In two runs of three the store queued for about 12 s before it refused at once. Their other, quiet table's p99 was 9 to 12 s.

**Cause**, from reading. It is unknown. With only puts the longest wait was 0.4 s, so passing two budgets together may be the trigger. It resembles F24.

**It is open.** `TestATableThatPoolsHoldOverBothItsBudgetsServesAtItsUsualSpeed` is marked as expected to fail.

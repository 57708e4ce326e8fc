# F80: after a backup, a large transaction was throttled once at each router

**Found by** an independent tester of [backups' cuts](../backup-cuts.md), before those were released.

**How it showed.** A transaction put 200 KB in each of two idle tables of 100 units a second. After a backup of one, it was throttled the first time that each router took it.

**Cause.** A router learns of a cut from a void attempt. That attempt's steps had spent what their budgets had saved up, which a refund can't give back, and the next attempt had to pay again.

**Fix.** A leader voids a step for its cut before it admits it. The items that were prepared by then count as paid for in the next attempt. They still pay their ceilings again, which made this transaction take 1.1 s in the simulation.

**Test.** `TestAnAttemptThatACutVoidsCostsNoBudget` (`internal/lab/sim`).

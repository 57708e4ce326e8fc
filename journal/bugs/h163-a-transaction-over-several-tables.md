# H163: a large transaction over several idle tables was never served

**Found by** an independent tester of the core, at `82ef80ec`.

**How it showed.** It put 250 KB into each of four tables with budgets of 100. Every attempt was refused after about 4 s.

**Cause.** The tables paid their budgets in turn. Each round prepared the items of those that had paid, and spent their ceilings, only to stop at the next table.

**Fix.** Once one table must pay first, so does every table in which the transaction has several items, side by side. In the simulation it is now served in 1.5 s.

**Cost.** A few small items in another table now also pay as a page does, and so give way to ordinary keys there. If one table refuses, what the others have paid is lost.

**Test.** `TestALargeTransactionOverSeveralIdleTablesIsServed`, and `case-many-tables` in `e2e/promises`.

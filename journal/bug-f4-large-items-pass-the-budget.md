# F4: large items take a table past 110% of its budget, and a partition past its ceiling

This bug is open.

**How it shows.** No fault is needed. In the simulation at `8412c88`, one large write among small ones gave:

| budget | 5 | 25 | 100 | 200 | 500 | 25 | 10 |
|---|--:|--:|--:|--:|--:|--:|--:|
| the item, in units | 400 | 400 | 400 | 400 | 400 | 64 | 16 |
| most in 10 s | 900% | 260% | 140% | 120% | 108% | 126% | 116% |

Reads of a 400 KB item on a budget of 10 reach 200%, and 400% in a rolling restart. On real processes a table reached 254%, and a partition 838 units in a second where 750 are allowed.

**Cause.** A large item is admitted for a down payment, and owes the rest. Ordinary keys may spend the whole budget beside that debt. The ceiling lends in the same way, and a new leader forgets what a read owed.

**What was tried.** Nothing was built. This is reasoned, for an item of cost *c* on a budget of *B*:

- If *c* is over 11 *B*, any window that holds it is over. It must be refused at once as `table-budget`, with the least budget that would serve it. Small tables could then not hold items that DynamoDB's can.
- Otherwise it must be paid for on both sides: *c*/10 a second left unspent in the 10 s before, and as much withheld in the 10 s after. A new leader would have to allow no credit for 10 s, and learn what is still to be withheld.

**Tests.** `TestALargeItemKeepsATableWithinItsBudget`, `TestReadsOfALargeItemKeepToTheBudgetThroughRestarts`, `TestLargeItemsKeepToTheBudget`, `TestLargeItemsStayWithin110PercentOfTheBudget` and `TestLargeItemsStayUnderTheCeiling`,
all marked as expected to fail. The other checks still allow for one debt, and a fix should take that allowance out.

# F4: large items took a table past 110% of its budget, and a partition past its ceiling

**How it showed.** No fault was needed. In the simulation at `8412c88`, one large write among small ones gave:

| budget | 5 | 25 | 100 | 200 | 500 | 25 | 10 |
|---|--:|--:|--:|--:|--:|--:|--:|
| the item, in units | 400 | 400 | 400 | 400 | 400 | 64 | 16 |
| most in 10 s | 900% | 260% | 140% | 120% | 108% | 126% | 116% |

Reads of a 400 KB item on a budget of 10 reached 200%, and 400% in a rolling restart. On real processes a table reached 254%, and a partition 838 units in a second where 750 are allowed.

**Cause.** A large item was admitted for a down payment, and owed the rest. Ordinary keys could spend the whole budget beside that debt. The ceiling lent in the same way, and a new leader forgot what a read owed.

**The fix.** Nothing is admitted unpaid any more, and the budget's debts are gone.

- A request of over 10 s of the budget, or 1.45 s of the ceiling, is refused at once, with the least that would serve it.
- For any other, tokens are [gathered](../../internal/fairness/budget/gather.go) from all hosts. Leaders mint what is lacking in advance, and a [ledger](../../internal/fairness/budget/ledger.go) keeps every 10.8 s of a slice within its length.
  A debt alone protects only the windows that begin with the item, and saving only those that end with it, so it takes both.
- It is the minters who make up for it, and not the node that spent the tokens. That one may die, and could not keep the others from spending their slices anyway.
- A leader first logs a [pledge](../../internal/fairness/admission/large.go), which binds its successors, and takes it back as it makes up for the advance.
- A [ceiling](../../internal/fairness/budget/ceiling.go) lends only what has overflowed in the last second, and is repaid before that is forgotten.

**Wrong turns.**

- Holding the request while it pays would only have hidden the excess from a client that counts whole requests. It was not built.
- Gathering through the pool would draw all tokens to one node, where they expire, so that no minter has savings. That was only reasoned.
- At first any two nodes could draw at once, and both fell short: hot keys got 33% of the room, where they now get about 66%.
- At first every successor made up for the whole of a ceiling's pledge. With hot items of 300 KB, 107 of 19,256 bystanders waited, up to 0.4 s after each handover. A leader now settles before it hands over.

**What attacking it found.** Two cases in which the fix got bystanders refused whom the code before it had served. Both were seen on real processes, and both are mended.

- What was withheld was a share of the budget, so it grew when the budget was raised. After one item of 399 KB on a budget of 50, raised to 120, a load of 70 had 222 of 516 requests refused over 10 s.
  A raise now scales the ledger (`TestARaisedBudgetWithholdsOnlyWhatALargeItemCost`).
- Large items that queued were advanced until 60% of the budget was withheld. After a table of 100 had been loaded with items of 64 KB, a load of 70 had 38 of 229 requests refused over 5 s.
  A queue now gets what one of its items needs, or two if that is more (`TestAQueueOfLargeItemsLeavesTheBudgetToThoseWhoComeAfter`). So a burst of them waits longer: on that table at half its budget, up to 2.9 s in one run, where it had been 0.5 s.

These held: every kind of call on items of 4 to 399 KB and budgets of 5 to 1,000, on new tables, after a split and through a crash, with no small bystander refused and no scan stuck. Before the fix, scans on a budget of 5 were refused ten times in a row.

**Cost.**

- Small tables can't hold every item: one of 400 KB needs a write budget of 40, and a read budget of 10. A request of between 10 and 11 s of the budget would fit the promise in theory, and is refused too. `heatsink import` stops at such an item, and says why.
- A new table, or one with new leaders, has no savings. An item of 400 KB on a budget of 100 then takes about 4 s, and so a retry.
- Items of 4 s of the budget fill only about two thirds of what bystanders leave, in the simulation. Those of 0.4 s fill all of it.
- A hot key whose items cost over a quarter of the ceiling is served up to a fifth less at that ceiling, and fifty keys with items of 390 KB 28% less: the bucket must overflow before each, and no second can hold two of those. Letting large items dig deeper into the bucket was tried, and gained nothing.
  For those no rule could do much better: two items of 390 units must be 1.06 s apart at a ceiling of 500, which is 74% of it.
  With five such keys in one partition that may not split, real processes served about 280 units a second of a ceiling of 500.
- After a crash, a partition that served an item of over a quarter of its ceiling in the last 2 s waits up to 0.55 s longer at a ceiling of 500. One that had advanced withholds that share for the rest of the 11 s, and up to 3 s more.
- Logs and states have a new entry, nodes three new messages, and a leader 2 KB more for each partition. What 0.2 logged as a debt is forgotten.

**Tests.** `TestALargeItemKeepsATableWithinItsBudget`, `TestReadsOfALargeItemKeepToTheBudgetThroughRestarts`, `TestLargeItemsKeepToTheBudget`, `TestLargeItemsStayWithin110PercentOfTheBudget` and `TestLargeItemsStayUnderTheCeiling` showed it.
Some of their items are now refused, so `TestALargeItemIsServedAndMadeUpForWhoeverLeads`, `TestReadsOfALargeItemAreServedThroughRestarts` and `TestAHotKeyDoesNotKeepALargeItemFromBeingServed` have ones that are admitted.
`TestNoSpanIsGivenMoreThanItsLength` and `TestNoItemPassesTheCeiling` try the two rules alone. The history's checker no longer allows for a debt.

## While leaders keep changing

The fix above passed no limit, but refused too much while leaders changed more often than every 11 s.

**A successor withheld the pledged share for a whole span again**, since a pledge didn't say how much time was left. Under a load that saves nothing, each change renewed it.
After one item of 400 KB on a budget of 100, a load of 80 still had a fifth refused 20 to 33 s later, with a handover every 5 s (`TestAnAdvanceIsMadeUpForThoughLeadersKeepChanging`).
A pledge now also says how much of the 11 s has passed. The leader counts that down in the log, in sixteenths, so it holds after a crash too, and compares no two clocks. An advance needs a pledge of the whole time.
That costs up to 13 more small log entries after each advance, and two fields.

Writing that showed another fault, which was only reasoned. A ledger had no pages for the time before its process started, so a successor under 11 s old withheld more than was pledged, up to all of its slice.
`TestASuccessorWithholdsThePledgedShareForTheTimeThatRemains` covers both.

**A new leader knew of no savings**, so its ledger had room for little. On real processes, a table with a budget of 45 that was split or merged about once a second, amid failovers, served none of 105 attempts to write 390 KB in 65 s.
With the debts that the fix replaced it served 5, but passed the budget. In the simulation a handover every 5 s was enough: none in a minute, against 5 if leaders stay (`TestALargeItemIsServedInTheEndThoughLeadersKeepChanging`).

- A leader that resigns now [sends its savings](../../internal/fairness/admission/savings.go) to the partition's other members. Only the leader of the next term may use them, since nobody can have minted in between.
  It [takes them to end](../../internal/fairness/budget/savings.go) when it began. That moves them later by a gap of unknown length, which is safe because the gap was itself saved.
- A merge keeps the left side's ledger, and takes the right's savings in the same way.
- Tokens count as saved only once they expire, so the last 0.8 s would be lost at each change. A leader that resigns destroys those that nobody here needs.

With a handover of every partition every 2 s, 4 such items are now served in a minute, and with a split or a merge twice a second 5. It was none (`TestALargeItemIsServedAmidHandoversSplitsAndMerges`).
`TestSavingsThatLeadersPassOnAreSpentOnlyOnce` attacks the 110%: 150 seeds reached 105%, and a ledger that was made to overstate its savings reached 214%. `TestOnlyTheNextLeaderHasItsPredecessorsSavings` tries who may use them.

It costs a new message of up to 900 bytes to each member at a change of leader, only in tables that have had a large item. Each change loses 0.2 s of savings, and all of them if no leader has yet been asked for an advance.

## What is open

**A leader that crashes takes its savings with it.** So an item that needs nearly all of them is not served while that happens more often than every 11 s. `TestALargeItemIsServedThoughLeadersKeepCrashing` is marked as expected to fail.

Two ways were only reasoned. Followers could be told the savings all along, but they can't know how old the last report is, and all since then counts as spent.
A leader could log a promise to withhold its slice, which would hold for its successors. But ordinary requests would then wait for the log to release it, and for tokens after that.

## What a tester tried

A tester attacked the savings that leaders pass on. On real processes, 14 small tables had items that cost 1.5 to 9 s of their budgets, amid handovers, moves, splits, merges, pauses, kills, cuts and changes of budget.
In 11 runs no table passed 106.2% in 10 s, and in one run against the ceiling no partition passed 86.7% of what is allowed. No process exited by itself.
In the simulation, 1,000 new seeds of `TestSavingsThatLeadersPassOnAreSpentOnlyOnce` reached 107.5%, and 4,000 of a harsher variant 107.2%.

Hostile values were not sent. From reading the code, honest peers can't cause a NaN or a panic, but `Inherit` and `Adopt` don't check a peer's numbers.

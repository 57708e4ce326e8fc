# F44: transactions over the budget wasted it

This bug is mended for reads of small items, and open for large ones. [How it was found](../transactions-checked.md#f44-reads-over-the-budget-waste-it), and why paying first lost, are told with that check.

Each item of a `TransactGetItems` is admitted by its own leader. Over the budget each is refused by chance, and one refusal throws away what the others have paid.

## What was built

Routers already remembered for 2 s that a table was short of tokens. Such a table is now first sent one of a transaction's reads, the *scout*. If that is refused, nothing has been spent.
If it is admitted, the other reads are marked as *begun*. They keep their keys' ranks, but wait ahead of the other requests of that rank, and aren't refused at once where a limit has stopped letting requests wait.
A hot key's read is refused as before, and every read pays as before, so the 110% is untouched. A table that isn't short gets no extra round trip.

## Results

These are real processes: 3 nodes, 2 routers, and tables that were created large and then given a budget of 200. Each was offered three times that for 20 s, and the figure is the share of the budget that answered transactions used in the last 15 s.
The two builds ran in turn, on a busy machine. The [script](../../e2e/scripts/budgets/transactions_over_budget_waste_it.py) counts answers, and doesn't check their values.

| transaction | before, % | after, % |
|---|---|---|
| reads of 2 small items | 40, 41, 40 | 100, 99, 100 |
| of 3 | 21, 23, 24 | 100, 99, 100 |
| of 10 | 14, 4, 10 | 99, 100, 102 |
| of 3 items of 20 KB | 22, 13, 46 | **46, 52, 61** |
| of 60 items of 5 KB | 24, 24, 8 | **24, 8, 24** |
| updates of 3 items of 10 KB, whose path is unchanged | 11, 8, 22 | **24, 30, 19** |

The last two rows rest on 1 to 14 transactions each, and show how rough the figures for large items are.

**What it costs.** If no key is to blame for the overload, a call for one item now has the same chance as a whole transaction, where it had that of one of its items.
In the simulation, beside reads of three new keys at three times the budget, about 50% of such calls are served, where 80% were, and their p99 goes from 0.3 s to 1.5.
Where the transactions' keys keep coming back, as 300 accounts do, all calls for new keys are served, as before.

## The parts, and what was left out

These are single runs of the simulation, with 12 partitions and a budget of 200, of which calls for single new keys ask a tenth. Each cell has the transactions that were served, as a share of what fits in the other nine tenths, and then the share of those calls that were.
Each column adds to the one before it.

| | no scouts | scouts | **begun reads go first** | scouts yield to single calls |
|---|---|---|---|---|
| reads of 3 small items | 30, 80 (one partition) | 107, 54 | 109, 50 | 108, 64 |
| the same, of 300 accounts | 23, 100 (one partition) | 92, 100 | 90, 100 | 88, 100 |
| reads of 3 items of 20 KB | | 69, 100 | 85, 100 | 81, 100 |
| updates of 3 small items | 95, 90 | 91, 53 | 109, 50 | 108, 62 |
| of 3 items of 3 KB | 64, 91 | 79, 77 | 100, 82 | 112, 89 |
| of 3 items of 10 KB | 33, 100 | 37, 100 | 46, 100 | 44, 100 |

- **Scouts for writes** gain much only for items of a few KB, since refunds already cover small ones. They cost single writes as much as reads do, and they change the order in which locks are taken. They are [a patch](../../experiments/transactions/scouts-for-writes.patch).
- **Scouts that yield to single calls** are in that patch too. They win back about half of the cost, but a table that single calls alone overload would serve no transaction (reasoned).
- **A sixteenth of the watermark for begun items** gained 0 to 9 points where keys come back, and lost up to 7 on large items. It lets one new key carry any number of suspects ahead of returning players.
- **Not holding a begun item's size against it** gained, by itself, at most 3 points for transactions of three items.

## What is open

A large item on a small budget waits up to 3 s for tokens to be gathered, which leaves a transaction's other items little of its time. The median such transaction ends after about 3 s.
A transaction that costs over half a second of the budget now [learns its true price first](h54-transactions-on-stored-items-never-finish.md), which mended the case of 60 items in the simulation. The table above is from before that, and the other cases were not measured again.

One later run of the script gave 51% for reads of 3 items of 20 KB, 80% for 60 of 5 KB, and 13% for updates of 3 of 10 KB. `TestTransactionsOfLargeItemsOverTheBudgetStillGetMostOfIt` is marked for the last.

# F29: steady keys that stay just over a budget wait for seconds

**How it showed.** The first version of the simulation with [local indexes](../local-indexes.md) kept the other families' budgets, and two seeds of 50 then kept a steady key's writes waiting for over 1.5 s. In one of them there was no fault.

**It needs no indexes.** One key is written ten times a second, and a dozen others 40 times a second in all, at random. These are their answers from the 10th second to the 25th, about 760 in each of two seeds:

| load, over the budget | units of a write | slower than 250 ms | longest |
|---|--:|--:|--:|
| 1.1 | 1 | 147 and 85 | 3.0 s |
| 1.1 | 4 | 97 and 122 | 2.4 s |
| 1.33 | 1 | 0 and 0 | 0.05 s |
| 1.33 | 4 | 135 and 0 | 3.0 s |
| 2 | 1 | 0 and 0 | 0.2 s |
| 2 | 4 | 0 and 4 | 0.4 s |

A table that stays over its budget is promised to refuse the excess at once, and to serve the rest at its usual speed. A large excess is, and a small one isn't.

**Cause (reasoned, not traced).** A queue is given up once it [stands](f2-standing-for-good.md#overloads-that-no-queue-shows): when it has long held more than eight requests, or when demand has outrun the limit.
Five requests a second too many, spread over several lines and nodes, make no line that long. And the requests of keys that come so often are partly left out of the demand, so that retries don't count.

**Why it is open.** Both rules were tuned against bystanders being refused after an overload, and loosening either needs the whole scorecard.
`TestSteadyKeysThatStayJustOverTheBudgetAreNotKeptWaiting` is marked as expected to fail.

## Traced, and two attempts that failed

We logged each wait of over 250 ms. The reasoned cause was only part of it.

- At a tenth over the budget, the savings last for about 8 s, so the queue begins just as the test starts to count. It takes some seconds more to show that the excess lasts, and until then it looks like a chance run of a load that fits.
- Once the busiest keys are being refused, the level settles at about their watermark. A key that ranks near there waits for its rank to fall, which a steady key's never does. Some waited over 2 s with only two requests in the queue.

| | slower than 250 ms, of about 760, in the test's four runs | cost |
|---|---|---|
| as it is | 144, 97, 149, 48 | |
| Demand counts as excessive from 90% of the limit | 46, 84, 78, 13 | 18 bystanders were refused in seven shapes of the scorecard, where none had been |
| A busy key waits only 200 ms for a budget that has been short for 6 s | 30, 74, 56, 36 | None in those shapes. But it would refuse steady keys that use 95% of a budget, or that meet a hitch in a long surge (reasoned) |

The test allows 7. Neither was kept, and the second is in [`experiments/ranking`](../../experiments/ranking).

A third attempt passed the test: an early rule for [overdrawn baselines](../overdrawn-baselines.md), which set aside those of unchanged keys too. It was narrowed because it refused steady bystanders in surges.

## With pools

Since [suspects have seats](../pools.md), such waits seldom reach a client's other tables. These are those tables' requests that took over 100 ms, and the longest, beside a table with a budget of 2,000 and five pools (simulated, one seed):

| the table's keys | its load | before | after |
|--:|--:|---|---|
| 500 | 1.1 | 321 of 1,607; 0.40 s | 2; 0.12 s |
| 20,000 | 1.1 | 663; 1.3 s | 0; 0.06 s |
| 5,000 | 1.3 | 1,292; 3.4 s | 5; 0.11 s |
| 10,000 | 3 | 581 of 618; 10.9 s | not counted; 0.48 s |
| 12 million | 3 | 36 of 618; 0.36 s | the same |

The table's own requests still wait, and the marked test still fails.

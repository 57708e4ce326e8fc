# D25: boto3's paginators gave items twice

Found by a tester.

**How it showed.** With no fault and no writes, a walk of 1,200 items with `MaxItems` and `StartingToken` returned up to 1,238, on a read budget of 50. The AWS CLI's `--max-items` and `--starting-token` use the same code. No item was left out.

**Cause.** The token that botocore gives out means "ask for this page again, and drop its first N items". Here a page ended after a second, or at a refusal. If it had fewer than N items the second time,
botocore dropped them all and forgot the rest of N, so the next page repeated items. Each page and each `LastEvaluatedKey` was right.

**Fix.** botocore's paginators name themselves in `User-Agent`, and they go on to the next page unasked. So they get *fixed pages*: the items that one read would return if the table had one partition.
That is a quarter of a second of the read budget or the ceiling, whichever is lower, from 16 KiB to 1 MiB. It depends on the data and the settings alone.

- A `Query`'s page is one read, which is admitted or refused whole. So is a `Scan`'s, unless it reaches the end of a partition.
- A `Scan` then reads on to the same item, whatever has split or merged. If a read is refused for want of tokens, the router sends it again, for up to 3 s.

**Cost.** Those paginators make more calls: 2 for a megabyte at the default ceiling, and 64 on a budget of 5. `PageSize` is reached less often. A `Scan` can take 3 s where it took one, and pay for one item that it doesn't return.
A read's result has a new field. A proxy must pass `User-Agent` on.

## What was tried

Real processes, tables of 600 items of 900 bytes in 12 partitions, `MaxItems` of 100, and one run of 45 s for each row. Each cell has the items that were given twice, and in brackets the new ones.
The runs shared three cores, so the figures in brackets are rough.

| | 1 or 2 clients, budgets of 5 to 100 | `Query`, 32 clients, budget 100 | `Scan`, the same |
|---|---|---|---|
| before | 963 (22,900) | 304 (7,300) | 1,439 (7,200) |
| for every caller, pages of 1.5 s of the budget, cut short after 3 s | 58 (14,500) | 716 (5,500) | 420 (6,900) |
| the same, but refused after 3 s | 0 (16,500) | 0 (300) | 0 (**0**) |
| for every caller, one read to a page | 0 (38,500) | 0 (6,900) | 0 (10,500) |
| **fixed pages for paginators** | 0 (43,200) | 0 (6,900) | 804 (8,600) |

With 8 clients the last row had no item twice either.

Refusing a page throws away reads that have been paid for. Clients that share a budget then spend all of it, and none gets a page.

One read to a page looks best, but gives other wrong answers. Many applications `Scan` a small table or `Query` a few items without following `LastEvaluatedKey`, and would get only the first partition, or 16 KiB.
And if only paginators get such pages, a split makes one shorter though the budget is ample. That was right before, and scans themselves cause splits.

## What is open

1. **A `Scan`'s fixed page is still cut short** if it spans partitions and can't be read in 3 s: when dozens of clients share a small budget, in an outage or an overload, or if it spans more partitions than 3 s of the budget pays for.
2. **A paginator that doesn't name itself gets pages as before.** We checked botocore 1.43.11. Older releases may not list their features.
3. Lowering the read budget or the ceiling between two calls makes the page shorter. This one is only reasoned.

A tester met the first with three clients, items of up to 390 KB and a budget of 2,000, in one walk of about 80. The short page was empty each time: its first read met the end of a partition, and the costly second was refused for 3 s.
Refusing such a page would mend that case. It was not tried, since by reasoning a `Scan` whose second read always loses to other clients would then never get past that point.

No fix is complete. A router can't tell the second request for a page from the first, so every answer to it must be as long, to within one item. Splits can put any number of partitions between two partition keys,
and each costs a unit to read. So a page with the items of several keys can come to cost more than any call may spend. It must then be cut short, or be refused for ever. That leaves pages of one or two keys,
which would cost a unit and a call for each small item, some 40 times as much for items of 100 bytes.

**Tests.** `TestBotosPaginatorGetsEachItemOnceThoughReadsAreRefused`, `TestOnlyBotosPaginatorsGetFixedPages`, and `TestBotosPaginatorGetsTheSamePagesWhateverThePartitions`, which pages of one read fail. The tester's 15 walks are now all exact.
Marked as failing: `TestBotosPaginatorGetsEachItemOnceThoughOthersKeepTheBudget` and `TestAPaginatorThatDoesNotNameItselfGetsEachItemOnce`.

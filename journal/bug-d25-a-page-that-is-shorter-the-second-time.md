# D25: boto3's paginators gave items twice

Found by a tester.

**How it showed.** With no fault and no writes, a walk of 1,200 items with `MaxItems` and `StartingToken` returned up to 1,238, on a read budget of 50. The AWS CLI's `--max-items` and `--starting-token` use the same code. No item was left out.

**Cause.** The token that botocore gives out means "ask for this page again, and drop its first N items". Here a page ended after a second, or at a refusal. If it had fewer than N items the second time,
botocore dropped them all and forgot the rest of N, so the next page repeated items. Each page and each `LastEvaluatedKey` was right.

**Fix.** botocore's paginators name themselves in `User-Agent`, and they go on to the next page unasked. So they get *fixed pages*: the items that one read would return if the table had one partition.
That is a quarter of a second of the read budget or the ceiling, whichever is lower, from 16 KiB to 1 MiB. It depends on the data and the settings alone.

- A `Query`'s page is one read, which is admitted or refused whole. So is a `Scan`'s, unless it reaches the end of a partition.
- A `Scan` then reads on to the same item, whatever has split or merged. If a read is refused for want of tokens, the router sends it again, for up to 3 s.
- **A fixed page is never cut short.** If a read fails, or the 3 s are over, the call is refused. The router keeps what it has read, and the SDK's retry of that call goes on from there ([`unfinished_pages.go`](../internal/router/dynamo/unfinished_pages.go)).
- So that every page can be read in time, one ends with the partition that takes its cost to 2 s of the budget, or with its 256th partition.
- A leader leaves out an item that doesn't fit, even if it is the first of its read. Such an item used to be paid for and then dropped, and could take seconds of the budget.

**Cost.** Those paginators make more calls: 2 for a megabyte at the default ceiling, and 64 on a budget of 5. `PageSize` is reached less often. A `Scan` can take 3 s where it took one, and is refused where it got part of a page.
If many paginators overload a small budget, and their retries are few or go to other routers, most of the budget can go to pages that are then refused: see the second table.
A router keeps up to 16 MiB of unfinished pages. A read has one new field, and its result two. A proxy must pass `User-Agent` on.

**Version 2 of the AWS CLI got no fixed pages** at first, since its `User-Agent` doesn't name botocore. The author of the next fix found that in published headers. Its own name now counts too.
Its source lists the paginator among its features as botocore's does, but it wasn't run (`TestOnlyBotosPaginatorsGetFixedPages`).

## What was tried

Real processes, tables of 600 items of 900 bytes in 12 partitions, `MaxItems` of 100, and one run of 45 s for each row. Each cell has the items that were given twice, and in brackets the new ones.
The runs shared three cores, so the figures in brackets are rough.

| | 1 or 2 clients, budgets of 5 to 100 | `Query`, 32 clients, budget 100 | `Scan`, the same |
|---|---|---|---|
| before | 963 (22,900) | 304 (7,300) | 1,439 (7,200) |
| for every caller, pages of 1.5 s of the budget, cut short after 3 s | 58 (14,500) | 716 (5,500) | 420 (6,900) |
| the same, but refused after 3 s | 0 (16,500) | 0 (300) | 0 (**0**) |
| for every caller, one read to a page | 0 (38,500) | 0 (6,900) | 0 (10,500) |
| fixed pages for paginators, cut short after 3 s | 0 (43,200) | 0 (6,900) | 804 (8,600) |

With 8 clients the last row had no item twice either.

Refusing a page of 1.5 s of the budget throws away many reads that have been paid for. Clients that share a budget then spend all of it, and none gets a page.

One read to a page looks best, but gives other wrong answers. Many applications `Scan` a small table or `Query` a few items without following `LastEvaluatedKey`, and would get only the first partition, or 16 KiB.
And if only paginators get such pages, a split makes one shorter though the budget is ample. That was right before, and scans themselves cause splits.

### Refusing a fixed page

At first a fixed page was still cut short after 3 s. A tester met that with only three clients and items of up to 390 KB, in one walk of about 80.
Refusing it had been ruled out by the third row above. But a fixed page is a sixth of that size, and wastes far less.

These are `Scan`s by boto3 through two routers, in 12 partitions unless it says otherwise, with one run of 45 s for each cell. The cells read as above. Other runs shared the cores, and each table has its own hashes, so the figures in brackets are rough.

| clients, read budget | cut short | refused | and bounded | **and kept for the retry** | with 3 attempts: cut short | **the same, now** | with 1 attempt: cut short | **the same, now** |
|---|---|---|---|---|---|---|---|---|
| 8, 100 | 276 (9,000) | 0 (8,900) | 0 (7,600) | 0 (9,300) | 314 (8,800) | 0 (8,700) | 469 (8,900) | 0 (8,200) |
| 32, 100 | 641 (8,500) | 0 (9,000) | 0 (4,300) | 0 (8,700) | 356 (9,500) | 0 (3,700) | 205 (8,900) | 0 (5,500) |
| 4 beside a hot key, 100 | 490 (6,400) | 0 (7,300) | 0 (5,900) | 0 (7,800) | 587 (5,200) | 0 (7,800) | 49 (8,300) | 0 (7,600) |
| 12, 500, items of up to 390 KB | 73 (1,400) | | 0 (1,000) | 0 (1,700) | 46 (1,400) | 0 (1,300) | 50 (1,100) | 0 (1,200) |
| 32, 20, 100 small items | 266 (2,000) | 0 (780) | 0 (480) | 0 (1,900) | 335 (2,300) | 0 (1,800) | 239 (2,100) | 0 (510) |
| 96, the same | 380 (2,300) | | 0 (550) | 0 (1,900) | 130 (2,400) | 0 (1,600) | 270 (2,500) | 0 (480) |
| 1, 1, 40 small items | 15 (55) | 0 (**0**) | 0 (70) | 0 (55) | 0 (55) | 0 (55) | 0 (55) | 0 (55) |
| 1, 5, 100 partitions | 0 (130) | 0 (**0**) | 0 (130) | 0 (130) | 0 (100) | 0 (130) | 0 (100) | 0 (130) |

The first four columns have boto3's usual ten attempts. Refusal alone never serves a page that costs over 3 s of the budget, which is why pages are bounded. Keeping what was read wins back most of what refusals waste.
Four paginators beside 28 other `Scan`s got 12,500 new items and none twice in six runs of a minute, against 10,000 and 579 before. In one run of the six, some of them got no page, both before and now.
Admission is unchanged: each read is paid for as it is made. Only reasoned: letting a page's later reads go first, or into debt, would take tokens that are kept for bystanders.

## What is open

A fixed page no longer depends on load or faults. It can still be shorter the second time in these cases:

1. **A `Scan`'s page has reached its bound on partitions, and one of them splits between the two calls.** That takes a table with little in each partition: a page spans 256 of them, or at least 7 on a read budget of 5.
   A page that could be read in 3 s was safe from this before it had a bound.
2. **A paginator that doesn't name itself gets pages as before.** We checked botocore 1.43.11. Older releases may not list their features.
3. Lowering the read budget or the ceiling between two calls makes the page shorter. This one is only reasoned.

No fix is complete. A router can't tell the second request for a page from the first, so every answer to it must be as long, to within one item. Splits can put any number of partitions between two partition keys,
and each costs a unit to read. So a page with the items of several keys can come to cost more than any call may spend. It must then be cut short, or be refused for ever. That leaves pages of one or two keys,
which would cost a unit and a call for each small item, some 40 times as much for items of 100 bytes.

**Tests.** `TestBotosPaginatorGetsEachItemOnceThoughReadsAreRefused`, `TestOnlyBotosPaginatorsGetFixedPages`, and `TestBotosPaginatorGetsTheSamePagesWhateverThePartitions`, which pages of one read fail. The tester's 15 walks are now all exact.
For refusals: `TestBotosPaginatorGetsEachItemOnceThoughOthersKeepTheBudget`, `TestAFixedPageThatRunsOutOfTimeIsRefusedAndThenServedWhole`, `TestOnlyARetryOfTheSameCallGoesOnWithARefusedPage`,
`TestAFixedPageSpansNoMorePartitionsThanCanBeReadInTime`, `TestAFixedPageDoesNotPayForALargeItemThatItLeavesOut` and `TestARouterKeepsOnlySoMuchOfRefusedPagesAndOnlySoLong`.
Marked as failing: `TestBotosPaginatorGetsEachItemOnceThoughASparseTableSplits` and `TestAPaginatorThatDoesNotNameItselfGetsEachItemOnce`.

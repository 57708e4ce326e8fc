# D25: boto3's paginators gave items twice

**All that is described here has since been replaced by [one rule for pages](../pages.md).**

Found by an independent check.

**How it showed.** With no fault and no writes, a walk of 1,200 items with `MaxItems` and `StartingToken` returned up to 1,238, on a read budget of 50. The AWS CLI's `--max-items` and `--starting-token` use the same code. No item was left out.

**Cause.** The token that botocore gives out means "ask for this page again, and drop its first N items". Here a page ended after a second, or at a refusal. If it had fewer than N items the second time,
botocore dropped them all and forgot the rest of N, so the next page repeated items. Each page and each `LastEvaluatedKey` was right.

**Fix.** botocore's paginators name themselves in `User-Agent`, and they go on to the next page unasked. So they get *fixed pages*: the items that one read would return if the table had one partition.
That is a quarter of a second of the read budget or the ceiling, whichever is lower, from 16 KiB to 1 MiB. It depends on the data and the settings alone.

- A `Query`'s page is one read, which is admitted or refused whole. So is a `Scan`'s, unless it reaches the end of a partition.
- A `Scan` then reads on to the same item, whatever has split or merged. If a read is refused for want of tokens, the router sends it again, for up to 3 s.
- **A fixed page is never cut short.** If a read fails, or the 3 s are over, the call is refused. The router keeps what it has read, and the SDK's retry of that call goes on from there ([`unfinished_pages.go`](../../internal/router/dynamo/unfinished_pages.go)).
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

At first a fixed page was still cut short after 3 s. An independent check met that with only three clients and items of up to 390 KB, in one walk of about 80.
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

## Two more fixes, and one that was undone

The figures are from real processes, with boto3 1.43.11 and tables of 600 items of 900 bytes unless it says otherwise. Each is one run.

### A budget that is lowered

A fixed page's size followed the budget. With `MaxItems` of 100, lowering that from 2,000 to 20 between two calls gave 78 items twice, in a `Query` and in a `Scan`.
We gave a paginator that sets no page size pages of 16 KiB, which any budget can serve. Neither walk then gave an item twice, and whole scans were 4 to 8 times as slow.

**That was undone**, since an independent check showed that it broke plain use on any budget. With 200 items of 900 bytes, boto3's resource layer raised a `TypeError` for `MaxItems`, because botocore can't make a token of a `Decimal` key, and needs none for a first page.
And `aws dynamodb scan --query Count --output text` printed twelve counts. DynamoDB's clients meet both past 1 MB, and ours past a quarter of a second of the budget.

### An older CLI

It doesn't name its paginator, but it pages unless it is told not to. So a CLI that lists no features now gets fixed pages for every call. With release 2.9.19, on a budget of 100 beside two other `Scan`s, three walks gave 0, 22 and 150 items twice before, and none now.

**Cost.** With `--no-paginate` or `--limit` it gets a quarter of a second of the budget, where it got about a second: 112 of 200 items of 900 bytes on a budget of 100, with a key to go on from. `--output text` then prints a `--query` once for each page.

### Items that were skipped

We found this while checking the other fixes for skipped items. Some applications set `MaxItems` and `PageSize` alike, and go on from the last page's `LastEvaluatedKey`. DynamoDB gives them one whole page each time, unless there is a filter or it passes 1 MB.
After a shorter page botocore asks for another, drops the items past `MaxItems`, and leaves that page's key as it is. With both at 50 and a budget of 20, 144 of the 600 items were skipped, with no fault.

A paginator's short page now says in its key, as `heatsink:rest`, how much of the page size is left, and the next page ends there. No item was then skipped.
If there is no filter and `MaxItems` is a multiple of `PageSize`, botocore now never cuts a page, so its tokens are exact too, whatever splits or is lowered.

**Cost.** That key has an attribute that isn't the table's, and there is up to one more call for each page size. Any caller may send the attribute back, or leave it out.

Then 156 walks were made with random calls, filters, page sizes and `MaxItems`, while the budget went between 2,000 and 60 and partitions were split. All were exact, but that was with the pages of 16 KiB. Before, 6 of 61 were not.

## What is open

1. **A `Scan`'s page has reached its bound on partitions, and between the two calls one of them splits, or the budget is lowered.** That takes a table with little in each partition: the page spans 256 of them, or at least 7 on a read budget of 5.
2. **An older boto3 gets ordinary pages**, so it can repeat items, and skip them as above. Release 1.29.27 of botocore doesn't name its paginator. Nor does a client whose `User-Agent` has been replaced.
3. **The read budget or the ceiling is lowered between two calls.**
4. **A new paginator starts from a key that has `heatsink:rest`, and `MaxItems` cuts one of its pages.** Its count starts at nothing, while the router finishes the old paginator's. In one check, a worker, stopped after a short page and resumed on a larger budget, skipped 18 of 300 items.
   `heatsink:rest` brought this case. We kept it, since without it that worker skipped 14 to 56 items when it was never stopped. A router can't tell the new paginator from the old (`TestAPaginatorThatGoesOnFromAnothersShortPageSkipsNothing`, expected to fail).

### What a complete fix would take

A token may say to drop all but one of a page's items. So once a request has been answered with *n* items, every later answer to it must have at least *n* − 1, or be a refusal.
A router can't tell the second request from the first, and knowing would not make those items cheaper to read. Now take a `Scan`'s first page, and suppose that it has two items or more.

- Every later answer must hold the table's first item.
- Splits can put any number of partitions before that item, and each must be read, for a unit, to learn that it is empty.
- A call and its retries can spend only so many units, since they end, and the table is held to its budget.

So after enough splits the page is either cut short, which repeats items, or refused every time, which leaves a table that can't be scanned. The same holds for any page that doesn't begin right at its items' partition key.
To avoid both, pages must hold little more than one key each. For items of 100 bytes that is a call and a unit for each one or two, 20 to 40 times what they cost now, and a first page of one item.

In the same way, a page must be no larger than the least budget can serve if it is to outlast any lowering. And an older boto3's paginator sends the same headers and body as its plain `query` and `scan`, so those get whatever it gets.

### What was tried for them

**For the first, a position that promises the next page's end.** A page without a promise holds one item, and its key names the end of that item's partition. The next page runs to there, whole or refused, however that stretch has split.
With a budget of 5, and 8 partitions split into 32, it gave no item twice, where we give 16. But when one partition was split into 64 on a budget of 1, the call was refused in all ten attempts, and the walk failed.
Without the promise that walk ends, with 27 items twice. Every paginator's `Scan` also began with a page of one item. We left it out: a scan that can't go on is worse than one that repeats.

**For the second, fixed pages for all of an older boto3's calls.** Its paginator's test then passed. But on a budget of 100 a plain `query` or `scan` of 300 items returned 112 of them, where it returns all.
Many applications don't follow `LastEvaluatedKey` for so little, and would silently lose the rest. Larger fixed pages take several reads, and are the row of the first table in which nobody got a page.

**For the third, pages of 16 KiB**, as [above](#a-budget-that-is-lowered). And with those a caller that sets `PageSize` and `MaxItems` to 50, and takes the one page that DynamoDB would give, would get 18 items of 900 bytes, on any budget and every time.

Charging nothing for a page's later reads would remove the bound on partitions. But one unit could then buy thousands of reads on the nodes that other tables share (reasoned).

**Tests.** `TestBotosPaginatorGetsEachItemOnceThoughReadsAreRefused`, `TestOnlyBotosPaginatorsGetFixedPages`, and `TestBotosPaginatorGetsTheSamePagesWhateverThePartitions`, which pages of one read fail. The check's 15 walks are now all exact.
For refusals: `TestBotosPaginatorGetsEachItemOnceThoughOthersKeepTheBudget`, `TestAFixedPageThatRunsOutOfTimeIsRefusedAndThenServedWhole`, `TestOnlyARetryOfTheSameCallGoesOnWithARefusedPage`,
`TestAFixedPageSpansNoMorePartitionsThanCanBeReadInTime`, `TestAFixedPageDoesNotPayForALargeItemThatItLeavesOut` and `TestARouterKeepsOnlySoMuchOfRefusedPagesAndOnlySoLong`.
For the last changes: `TestBotosPaginatorGetsASmallResultInOnePageIfTheBudgetAllows`, `TestBotosPaginatorGetsItsPageSizeIfTheBudgetAllows`, `TestAnOlderCLIGetsEachItemOnce`,
`TestAShortPageAndThoseAfterItAddUpToThePageSize` and `TestTheRestOfALimitBindsOnlyAPaginatorThatStillHasALimit`.
Marked as failing: `TestBotosPaginatorGetsEachItemOnceThoughTheBudgetIsLowered`, `TestBotosPaginatorGetsEachItemOnceThoughASparseTableSplits`, `TestBotosPaginatorWithAPageSizeGetsEachItemOnceThoughTheBudgetIsLowered`,
`TestAPaginatorThatDoesNotNameItselfGetsEachItemOnce` and `TestAPaginatorThatDoesNotNameItselfSkipsNothingAfterAShortPage`.

# One rule for where a page ends

## The problem

A page of a `Query` or `Scan` took several reads. Each paid the budget as it was made, and the page ended when one was refused or a second had passed.
So its end depended on load, and three bugs followed.

- [D25](bugs/d25-a-page-that-is-shorter-the-second-time.md): boto's paginators ask for a page again, and repeated or skipped items if it was shorter. We had given them pages of their own, by `User-Agent`, and then an attribute `heatsink:rest`. Each patch opened another case.
- [D34](bugs/d34-mappers-trim-the-position.md): a page could end with no item, and so needed a made-up key, which mappers trimmed or rounded.
- D44: an idle table on a small budget gave 12 of 20 items of 27 KB in all, and once none of 3. Many applications look at only the first page of so little.

## The rule

A page ends at its `Limit`, at the end of the data, or at a size that follows from the table's limits: 1 MiB, or 4 s of a limit under 64, and at least 32 KiB. It is sent whole or refused.
Empty partitions cost the budget nothing, so a page never has to end among them, and its position is always an item's key. That was what D25's proof of impossibility had assumed away.

The item that reaches the size is included, as in DynamoDB, unless the page would then cost over 10 s of the budget, which could never be admitted.

## How a page is paid for

| option | verdict |
|---|---|
| Each read pays as it is made, and the router keeps what it has for the retry | Measured for D25: with pages of 1.5 s of the budget, 32 scanners spent all of it and got **no** page. It also breaks the 110% as clients see it (reasoned): pages of 4 s that leave every 4 s put three in one window of 10 s, and on a budget of 1 two pages make 160%. |
| The first read pays for a full page, and the rest is refunded | Three items would have to wait for 4 s of the budget, and tokens that are refunded late have expired (reasoned). |
| Measure the page, pay, and then read it | Reads everything twice, and the ceiling can hold the reads for seconds after the payment, which loosens the 110% (reasoned). |
| **Read it, and then pay once** | Chosen. To the budget a page is one large item, and [those](bugs/f4-large-items-pass-the-budget.md) already keep the 110%. Nothing is paid for that isn't sent. |

Reads are charged to their partitions' ceilings as they are made. The ceiling can't take a page whole, since it holds at most 1.45 s of itself and a page can be 4 s.
A read is at most a quarter of a second of the ceiling, as before, and its size no longer says where the page ends.
That needs a full bucket, which hot keys never leave. We first made each read as large as the ceiling could spare, down to a twentieth of a second. A `Scan` of 12 MB then took 2.17 s where it had taken 1.81, since each small read waited for the level again,
and it would have held the level below every hot key's watermark (reasoned). Now a page that has had nothing for half a second may take one read from the bucket's lower half. Only a `Query`'s first read follows what is spare, since a hot key's can't wait.

A small page that takes one read pays in that read, so the usual `Query` still takes one round trip.

The risk is work that no budget pays for. It is bounded by the ceiling, by keeping a refused page for its retry, and by a check before a page's first read: the budget's level must be that at which hot keys are served, and under 30 s of the budget may be waiting on that node.

Those reads were of different moments, which was [D1008](bugs/d1008-a-page-of-several-moments.md). From level 6 a partition is read once, and its ceiling is paid in instalments of the same size.

## Empty partitions

A page can't end among them, and a table may have 10,000. One at a time, at 2 ms each, they would outlast three attempts. So a `Scan` that has crossed partitions with little in them reads up to 16 at once, by the router's map.
A read that was made ahead is used only if it holds all of its partition and the page has room for it, so it can't change where the page ends.
That alone took 3 items in 128 partitions from 32 to 84 ms down to 8 to 12. Three items in 2,048 partitions, on a budget of 1, came in one attempt of 1.6 s.

## Who goes first

- **Oldest first**, at the ceiling and at the budget, and among nodes too. A page's age counts from the SDK's first attempt. Large items go smallest first, which would starve a scanner whose pages are a unit dearer than the others' (reasoned).
- **A page may have 60% of a slice withheld for it, and leaves no reserve**, where a hot key's item may have 35% and leaves 0.75 s. By the ledger's arithmetic, those would have held a lone `Scan` to 71% of a budget of 100, and 60% of one of 64. What ordinary keys have lately used is still never withheld.
- **A wait for a page's turn makes no queue stand.** One page can be 8 s of a budget, so its wait is no sign of overload.
- **A key that floods yields to a page, but only half the time.** A flood leaves nothing to be saved. At first it yielded whenever a page was short: beside one scanner, a key that asked for 180 a second then got 3.4 of a budget of 100. It now yields once pages have had nothing for 3 s, and gets 31 while the scanner gets 59.

## Results

Three nodes, a router and the clients shared three cores of a busy machine, so times are rough. Items have about 1 KB, and the ceiling is 500.
Times are through the SDK for Go with its default retries. Each is a median of 3 to 301 calls, and a range spans the runs: three of the old release, and one of the last version. The first row's earlier runs gave 1.77 and 1.84 s.

| | before | now |
|---|---|---|
| `Scan` of 12 MB in 16 partitions | 1.77 to 1.81 s | 1.77 s |
| `Query` of 3 MB | 1.18 to 2.78 s | 1.17 s |
| `Query` of 300 KB | 6.7 to 8.6 ms | 6.5 ms |
| `Query` of 5 items | 2.3 to 2.7 ms | 2.2 ms |
| `Scan` of 3 items in 128 partitions | 51 to 77 ms | 8 ms |
| `Scan` of 3 MB on an idle budget of 100 | 9.6 to 11.5 s | 1.4 s |
| `Scan` of 18 MB on a budget of 100, by boto3, one run | 55 s | 50 s |
| `Scan` of 14 MB on a budget of 64, likewise | 71 s | 67 s |

The `Query` of 300 KB was at first 2 to 4 ms slower. Its key's last price had been taken at admission, and so seemed to be missing from what the ceiling could spare.

These ran for 45 s on a budget of 100, in 12 partitions, with ten attempts for each call. The share is that of the budget which reached the scanners as items.

| | share | |
|---|---|---|
| 32 scanners of 4,000 items | 83% in three runs; 66% before | the busiest 10 s had 100% |
| 32 scanners of 600 items | 98% | |
| 32 scanners beside `GetItem`s that use 28% | 61% | none of those was refused |

With three attempts, one reader scanned on budgets of 1, 5, 10 (items of 400 KB), 64 and 100, and at a ceiling of 64.
One run with a dozen of these loads in one Python process, on full cores, saw a window of 112% and an answer after 5.4 s. That client dated a page after parsing it. Five runs that dated it on arrival gave at most 102%, and the slowest answer of all other runs took 4.6 s.

## Deleted items

The engine steps over each deleted item until a compaction drops it, and nobody paid for that (F21). Behind 20,000 of them, a `Query` of one unit took 12 times the usual CPU.

| option | why not (all reasoned) |
|---|---|
| Charge the budget | A page's price would depend on compactions |
| End the page after so many steps | So would the place where it ends |
| Charge the ceiling | It needs the engine to count them, and would throttle a queue without making it cheaper |
| Compact a span that reads find full of them | That flushes the whole memtable, and a busy queue would need it every few seconds |

We removed the work instead, where it is repeated. A shard is the only writer of its keys, so it can remember the empty span with which a key's last `Query` began, and shorten that when a key is set in it ([`gaps.go`](../internal/node/store/cached/gaps.go)).
The next `Query` starts behind the gap. If something is set in the gap while it reads, it might see a later write and miss that one, so it is made again, and skips nothing. No page changes.

That covers queues and stacks, in a table or an index. It doesn't cover deleted items that lie after a `Query`'s first item, or a `Scan`, and so F21 stays open for those.

## Limits that remain

- boto's token can repeat items if the data changes between two calls, as on DynamoDB, or if a limit is lowered to under 64.
- An item that costs over 10 s of the budget can't be read at all: one of 400 KB needs a budget of 10. The refusal says so.
- Any 10 s hold only whole pages. So a long `Scan` gets about 75% of a budget of 64 or less.
- On a budget of 1 full pages are 11 s apart, and so take all three of an SDK's attempts.
- Readers that share a small budget take turns, and one turn can be 4 s. Four segments on a budget of 100 needed up to four attempts, and eight on a budget of 20 up to five. boto3 makes ten, but the SDKs for Go and JavaScript only three.
- The SDK for Go also has a quota of retries, which pages of three attempts slowly drain: on a budget of 1 it may give up after some 100 pages (reasoned).
- A crowd of hot keys that are each under 25 a second, and together use the whole budget, leaves nothing for a large page (reasoned).

# One rule for where a page ends

## The problem

A page of a `Query` or `Scan` took several reads. Each paid the budget as it was made, and the page ended when one was refused or a second had passed.
So its end depended on load, and three bugs followed.

- [D25](bug-d25-a-page-that-is-shorter-the-second-time.md): boto's paginators ask for a page again, and repeated or skipped items if it was shorter. We had given them pages of their own, by `User-Agent`, and then an attribute `heatsink:rest`. Each patch opened another case.
- [D34](bug-d34-mappers-trim-the-position.md): a page could end with no item, and so needed a made-up key, which mappers trimmed or rounded.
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
| **Read it, and then pay once** | Chosen. To the budget a page is one large item, and [those](bug-f4-large-items-pass-the-budget.md) already keep the 110%. Nothing is paid for that isn't sent. |

Reads are charged to their partitions' ceilings as they are made. The ceiling can't take a page whole, since it holds at most 1.45 s of itself and a page can be 4 s.
Since a read's size no longer says where the page ends, the leader makes it as large as the ceiling can spare just then.
A small page that takes one read pays in that read, so the usual `Query` still takes one round trip.

The risk is work that no budget pays for. It is bounded by the ceiling, by keeping a refused page for its retry, and by a check before a page's first read: the budget's level must be that at which hot keys are served, and under 30 s of the budget may be waiting on that node.

## Who goes first

- **Oldest first**, at the ceiling and at the budget, and among nodes too. A page's age counts from the SDK's first attempt. Large items go smallest first, which would starve a scanner whose pages are a unit dearer than the others' (reasoned).
- **A page may have 60% of a slice withheld for it, and leaves no reserve**, where a hot key's item may have 35% and leaves 0.75 s. By the ledger's arithmetic, those would have held a lone `Scan` to 71% of a budget of 100, and 60% of one of 64. What ordinary keys have lately used is still never withheld.
- **A wait for a page's turn makes no queue stand.** One page can be 8 s of a budget, so its wait is no sign of overload.
- **A key that floods yields to a page, but only half the time.** A flood leaves nothing to be saved. At first it yielded whenever a page was short: beside one scanner, a key that asked for 180 a second then got 3.4 of a budget of 100. It now yields once pages have had nothing for 3 s.

## Limits that remain

- boto's token can repeat items if the data changes between two calls, as on DynamoDB, or if a limit is lowered to under 64.
- An item that costs over 10 s of the budget can't be read at all: one of 400 KB needs a budget of 10. The refusal says so.
- Any 10 s hold only whole pages. So a long `Scan` gets about 75% of a budget of 64 or less, where it used to get nearly all, and passed the 110% as clients saw it.
- On a budget of 1 full pages are 11 s apart, and so take all three of an SDK's attempts.
- A crowd of hot keys that are each under 25 a second, and together use the whole budget, leaves nothing for a large page (reasoned).

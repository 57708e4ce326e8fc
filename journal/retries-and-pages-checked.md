# Retries and pages, checked on real processes

[The fix of D43](bugs/d43-throttled-but-stored.md) and [the rule for pages](pages.md) were tried by a checker that uses none of the store's code, and whose author wrote neither.
Each run had three or four nodes, three routers and three control processes, in network namespaces, on three cores of an overloaded machine. So it says little of speed.

## How

**Writes.** Each write has an item of its own, so a last `Scan` tells whether it was stored. Half of the writes have an SDK's headers, and half an ID of their own. Each attempt goes to any router, and the client believes its last answer.
The keys were hot, announced or evenly spread, and came singly, in batches, and with items of 60 KB. Partitions were split, merged and moved meanwhile. Leaders, majorities, all nodes and routers were killed, paused, restarted and cut off.

**Pages.** Up to 48 readers paged through tables that didn't change, on budgets from 5 to 5,000, with items of up to 390 KB, segments and limits, beside ordinary `GetItem`s. The same request had to get the same page.
In two more runs the items changed, and each item of a strong page had to be as new as its call's first attempt.

## What broke

| | what happened | state |
|---|---|---|
| [D51](bugs/d51-an-attempt-that-was-given-up.md) | A retry was throttled while its first attempt waited for tokens: 221 of 493 were stored. | fixed |
| [D52](bugs/d51-an-attempt-that-was-given-up.md#d52-it-has-yet-to-reach-the-leader-fixed) | The same while a fault held the first attempt up: 12 of 371. | open |
| D53 | A strong `Scan` that reused the `amz-sdk-invocation-id` of a refused one got that one's page, and missed a write of 10 s before. No stock SDK reuses one. | fixed: only an attempt that is counted as a retry takes a kept page. A client that reuses IDs *and* counts attempts can still meet an old one, on another router than its first attempt's. |
| D54 | A page that was read before its budget was lowered was called "too large ever to serve", and was kept, so every retry heard the same. This was found by reading, and shown only in a unit test. | fixed: it is dropped, and the retry reads a smaller one |
| D55 | A write that had been answered as unknown was stored after its retry had been throttled. | fixed |

D55 showed in 2 of 241 such writes in a run with every fault, after another run had had none of 425. With nine cuts between a router and the nodes, it was 16 of 39.
When a cut heals, TCP delivers what was sent as it began. The node took the delay off each timeout, but left a millisecond, since zero means no limit. That is enough to log a write.
A timeout of one millisecond now means that the time has run out, and such a write is refused. One whose time runs out in the node's queue, as in a pause, is treated alike. Nine more cuts then gave 0 of 19.
Our first guess was that announced keys skipped the inquiry, since the first two cases were both theirs.

## What held

| | cases |
|---|--:|
| With no fault, no write was unknown, also through splits, merges and moves, and in batches for a flooded key | 110,000 attempts at an item |
| A write that was only ever refused was not stored | 190,000 |
| A write that was done was stored once | over 100,000 |
| A repeated request got the same page, which ended at its last item's key | 1,837 checks |
| A walk returned each item once | 635 walks |
| An item of a strong page was fresh | 4,439 |
| No bystander was refused beside the readers | 26,681 |
| The busiest 10 s of a budget, by `ConsumedCapacity` | 101.4% |

No attempt at a page took over 5 s in the four runs that timed them. boto3's and the CLI's paginators returned each item once, as did pages of a local index. Three items in 1,500 partitions came in one attempt, on a budget of 1.

With 24 readers on a budget of 100, one page in 20 to 40 needed over ten attempts, which is more than any stock SDK makes. A quarter of those readers changed routers, and so lost their places.
A key's writes of 60 KB got next to nothing beside a flood of small ones on a budget of 200: none of 231 in one run, and 9 of 108 in another.

## What wasn't tried

The ceiling was checked for pages only on a table of one partition. Rights were left to the unit tests. A write whose stream is cut right after its handshake can still be logged late (reasoned).

## The tests that those changes altered

They are as strict as before, or wanted what has been decided against: a hot key's write given up in 30 ms, pages that depend on `User-Agent`, and boto's token across a limit that is lowered to under 64.

- Seven seeds lost their marks for [F9](bugs/f9-bystanders-that-wait.md). We ran them and they pass, but only because they were reshuffled: F9 is not fixed, and six of them are no longer run. Seeds 13 and 5000000019 gained marks, which excuse one promise of prompt service each. The fixes above reshuffled 5000900026 too, which now passes and has lost its mark.
- The new check of unknown writes is excused by any fault anywhere in the 10 s before, so it says little in a run that is full of faults. The simulation's faults that were added for it excuse nothing else.
- The check of throttled retries lets off a write whose earlier attempt got no answer, unless its effect had already shown. So it could not have found D51 or D52.

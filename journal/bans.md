# Bans: throttling without a question

**Decision.** A leader denies most of a hot item's writes ahead of time, and routers throttle those at once. [`retry_doc.go`](../internal/node/shard/retry_doc.go) has the protocol.

## The problem

[Every throttled write was asked about](checking-every-throttle.md), so that "no effect" is true for good. From eight routers on those questions no longer share packets. With 200, bystanders on the hot keys' leaders waited four times as long.

[Lots had been tried](bugs/k16-repeated-first-attempt-throttled-but-stored.md), and gave wrong answers, because a router guessed what other routers and the leader had done. Now the leader gives its word, in the log.

## Invariants

They were written before the code.

1. From a term's proposal until its end, no write in its lots is logged, unless it is on parole. Nor is one afterwards whose client may have given up during the term.
2. For 41 minutes every leader refuses those lots' attempts up to the term's date, but for an SDK's retries. So does the next table of the name.
3. A hint lists every write in its lots that has a result, or may get one.
4. A router uses a term only until it ends, however late the hint came.
5. A ban is on one item that routers were told to shed, and for that share.
6. All is bounded: 128 items in a partition, three terms each, 4,096 listed results and 64 paroles. Beyond that, routers ask.

## What changed from the first sketch

The sketch covered only SDKs' first attempts, and went by dates alone. All of these reasons are reasoned, not measured.

| the sketch | what was built | why |
|---|---|---|
| A ban stays true, so a stale router may use it | A term is also a lease | A later attempt is stored once the ban has ended. A stale router would then throttle a copy of the first, though the write is stored |
| Attempts dated beyond the ban are served | A running term stops every date and count | A fast clock may be put right between two attempts. And a client may say `attempt=1` again |
| Applications' own IDs must ask | They are covered | Their attempts are ordered by date, which is just what a term denies. Most benchmarks send them |
| List the results and what is in the log | Log the term first, and then search | Once the term is applied, so is every write before it. A lot is the start of a result's key, so the search is one range |
| Send the list with each hint | Each stream gets it once, and then its additions | 2,000 results to 200 routers would be 1.6 MB a second from one leader |
| Lots could rotate, to starve nobody | Paroles | Every result must be in an open lot or listed. With rotation the list would grow by all that is served, for half an hour |

Terms end on the second, since a signature tells no more. So one entry a second does for a partition, and a ban lets go within 1.6 s.
Hints ride on replies. A router that has heard nothing asks about one throttle, and the answer brings all of that node's bans.

## What it gained

On one 32-core machine, with `bench tournament --openings 1 --warm-up 1s --calm 4s --surge 7s`. *Before* and *first build* ran alternately, and later *never asks* (which gives wrong answers) and *bans*. Cells list three runs. No bystander was refused, and no answer was wrong.

| | a throttle's median, ms | bystanders' p99 over the calm | their reads' p99, ms | cores |
|---|---|---|---|---|
| `twice`: before | 8.0, 7.4, 8.2 | 1.64, 1.24, 1.38 | 6.2, 3.3, 3.8 | 7.9, 6.9, 7.3 |
| first build | 0.5, 0.5, 0.5 | 1.36, 1.24, 1.20 | 3.6, 3.7, 3.6 | 6.6, 6.9, 6.6 |
| bans | 0.5, 0.5, 0.5 | 1.28, 1.21, 1.19 | 3.6, 3.2, 3.2 | 6.8, 6.7, 6.5 |
| never asks | 0.5, 0.4, 0.4 | 1.55, 1.22, 1.24 | 4.8, 3.0, 3.3 | 6.9, 6.0, 6.4 |
| `write-storm`: before | 8.6, 9.4, 8.1 | 1.53, 0.79, 1.42 | 5.6, 4.8, 4.2 | 9.8, 9.6, 9.3 |
| first build | 0.4, 0.4, 0.4 | 1.67, 1.56, 1.43 | 4.7, 4.3, 3.7 | 7.7, 7.9, 7.6 |
| bans | 0.4, 0.4, 0.4 | 1.31, 1.18, 1.47 | 3.7, 3.9, 3.9 | 7.6, 7.6, 7.7 |
| never asks | 0.4, 0.3, 0.4 | 1.56, 1.20, 1.37 | 4.8, 3.1, 3.9 | 6.9, 6.3, 6.7 |
| `retries`: before | 8.5, 8.9, 9.4 | 1.62, 1.61, 1.79 | 4.8, 4.0, 4.1 | 12.3, 12.2, 12.0 |
| first build | 1.2, 1.2, 1.0 | 1.42, 1.82, 1.60 | 4.4, 4.9, 4.1 | 11.2, 11.3, 10.9 |
| bans | 1.2, 0.9, 1.2 | 1.53, 1.86, 1.56 | 4.2, 4.3, 4.1 | 11.2, 10.5, 11.3 |
| never asks | 0.7, 0.6, 0.7 | 1.52, 1.51, 1.34 | 4.2, 3.8, 3.9 | 9.4, 9.2, 9.6 |

- **A throttle is 7 to 20 times quicker**, and the cluster saves 0.7 to 2 cores. Hot keys got 97 to 103% of their room.
- **Bystanders' ratios miss their targets** of 1.2, 1.25 and 1.35, `twice` narrowly. But so does the build that never asks, so what is left on one machine is not the questions. One opening a run is too few to tell these rows apart.

**Packets** at the hottest leader, with ten attempts under applications' own IDs, fell from 2.7 to 3.4 times those of the build that never asks to [1.4 or 1.5](rationed-inquiries.md#second-series). With SDKs' IDs and ten attempts bans gain nothing, since most throttles are retries'. In one run of `write-storm` on eight routers, with a budget of 800 and 12 hot keys, they were 1,120 against 1,030, or 1.09 times. All those are of early builds.

## What failed

- **A merge dropped the right side's bans**, since they were pruned by the left's range before that had grown. The property test found it in its first run, and so did four families of the simulation's seeds.
- **A ban kept hot keys from the room of a split**, for 1.45 s where 1 s is promised. Now none is made in a partition's first 1.5 s at its ceiling.
- **Keys that were barely over a budget got bans**, which saved a few questions a minute. A ban must now save 10 a second.

An independent check on real processes then found these. It met no wrong answer in 214,000 unasked throttles under faults.

- **Clients that retry each call until it is stored** all end up in banned lots. They got half of the budget, and after a surge their key never recovered. We had reasoned that the falling demand would open the ban, and overlooked that it then closes again. Now a ban under which writes stop coming is not renewed for a minute.
- **A hundred such clients beside a flood starved**, with 32 paroles among them. Now the 65th plea ends the ban for a minute. Their median was then 3.1 s.
- **The next leader of an idle partition throttled a key that had cooled 30 s before.** Only the old leader knew that the clock had moved on. Now a ban's end is logged.
- **A late copy hung its leader**, and the next copy the next one. A merge into a partition whose clock lagged had set an old term's end to zero, which one check took for no ban and another didn't. The write went round between them.
- **Lots could go unsearched**, which it found by reading, and which would have been a wrong answer. The leader went by the log to tell which lots had stayed closed, but the log joins old terms over their gaps. It now goes by its own terms. The property test had missed this: it takes three terms in one second.
- **A slow clock was shut out**, which is [partly open](bugs/h1400-a-slow-clock-after-a-ban.md).

A second check found that [a clock 2 s slow starved](bugs/h1401-a-slightly-slow-clock-starves.md) in a lot that had opened again. The joined past term stopped it, and it never pleaded. Now the leader paroles it without a plea.

## Tied retries

Under an application's own ID and no SDK's count, a retry in its denial's second can't be told from a copy, and must be refused. Bans keep the banned lots' retries from the leader. But all attempts of a call in an open lot are sent, so each first attempt that the leader refuses still brings several tied ones.

We had the leader [check those itself](../experiments/tied-retries), to spare the router's question. In two runs each, questions fell from 148 and 174 a second to 59 and 89, but the leader's packets were 1,595 and 1,530, against 1,488 and 1,433. So it didn't land. What should help is to let fewer first attempts through only to be refused.

## The property test

`TestThrottledUnaskedIsTrueForGoodUnderAnyLeader` plays two routers with clocks of their own against three shards. Nothing waits: a term, a fault or an attempt can come between any two events.

| bug put in | of 40 seeds, failed |
|---|--:|
| A merge drops bans | 22 |
| A term stops writes only once it is applied | 6 |
| A write that was evaluated before the term isn't judged again | 1 |
| Lots that have been open aren't searched again | 26 |
| A running term goes by dates alone | 27 |
| A router's term ends a second late | 2 |
| A router uses an ended term while a later one runs | 0; a test in package heat has that case |
| A parole isn't listed | 15 |
| A parole counts at once | 37 |

## Limits

- SDKs' retries under the SDK's ID, transactions, and a flood over more than eight items of one key are still asked about.
- An item with over 4,096 results in the wanted lots gets a narrower ban, or none, until those expire. That is any that was steadily written a few times a second before its surge, or a long surge whose share swings widely. We didn't measure how long a ban lasts.
- A dozen callers that retry until they are stored, beside a flood, wait 6.2 s at the median for their paroles. Without bans they waited 2.1 s.
- At 2.5 times the budget, the second check saw half of the retrying calls with right clocks wait 6 to 9 s. On 0.5 the worst was 1.3 s, in one run.
- One slow clock among a table's clients turns its bans off.
- A ban adds up to about 80 bytes to its partition's state for 41 minutes. Two partitions don't merge while they have over 128 between them.
- A client could choose IDs that draw low lots. Its writes would pass the routers, and the leader would still ration them.

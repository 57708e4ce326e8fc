# Overload on thin streams

## The problem

With 200 routers and 600 nodes, a stream carries about 12 requests a second. A [window's lines](overload-rules.md#the-window) were sized for streams that carry hundreds, and their spare room was counted in calls. Eight spare calls are then 0.7 s.

No test had that shape, so we built one: [25 routers that share one node](../internal/router/routing/thin_streams_test.go), which serves 300 requests a second in order of arrival, with random arrivals from 200 tables. All figures here are from that model, one seed each, unless they say otherwise. It showed three faults.

1. **A line that had been cut still held a second's work.** At twice capacity, the median served request took 1.35 s.
2. **With any ranked key waiting, the line was never cut.** It may then grow to 20 times its room, "about 3 s". That is 200 calls, or 16 s on a thin stream. So requests waited for their deadlines, and the median *refusal* took 3.7 s.
3. **The window didn't bound the node's queue.** It doubles for each 175 ms without an answer from a node that answers pings, on the theory that the tries wait for something of their own. On a thin stream such gaps are usual. Beside one loud table, quiet ones took 1.6 s, most of it in the node.

## What was built

- While the ordinary line stands, a table that already has its places there is refused as it comes. It used to wait 100 to 150 ms for the next review.
- A [census](../internal/router/routing/census.go) counts the calls of quiet tables against the answers, in spans of 2 s. If they alone are the excess, the spare room protects nobody, and the line keeps half a window.
- A line shrinks as its calls leave. Cutting it at once refused calls that had already waited, each time that the window's size wavered.
- After its first 6 s, a line with ranked keys behind it is cut at about 2 s of work.
- A window is loosened only after a gap longer than its usual answer.

These are from 8 s into the overload, in ms. *Ranked* means that a fifth of the keys are suspects.

| load, of capacity | served p50: before | lines | and loosening | refused p50, p99: before | lines | and loosening |
|---|--:|--:|--:|--:|--:|--:|
| 1.2 | 1,189 | 904 | 815 | 0, 742 | 0, 741 | 0, **584** |
| 2 | 1,350 | 424 | 419 | 0, 150 | 0, 0 | 0, 0 |
| 5 | 1,359 | 662 | 481 | 0, 128 | 0, 0 | 0, 0 |
| 1.2, ranked | 1,618 | 1,525 | 1,391 | 2,882, 3,978 | 537, 3,979 | **280, 3,949** |
| 2, ranked | 2,131 | 614 | 452 | 3,690, 3,985 | 0, 3,672 | 0, **126** |
| 5, ranked | 1,080 | 513 | 478 | 0, 3,972 | 0, 2,822 | 0, 0 |

About 350 ms of what is left is in the node, since every router may have at least two tries there.

| quiet tables beside one at three times capacity | their p50, ms: before | after | refused: before | after |
|---|--:|--:|--:|--:|
| at 0.2 of capacity, 1,096 requests | 1,579 | 464 | 4 | 0 |
| at 0.5, 2,701 | 723 | 565 | 13 | 3 |
| at 0.8, 4,400 | 868 | 825 | 382 | 239 |

Stalls of 0.3, 1 and 1.8 s, at 50, 70 and 90% of capacity, refuse nobody in three seeds, before or after. The exception is 1.8 s at 90%, which refused 217 of 12,700 and now 159.

A real router agrees. With `heatsink-lab scale router --nodes 60 --capacity 12 --rates 1800 --warm-up 14s --each 8s`, which is 2.5 times capacity, three runs each served 715 to 720 a second:

| ms | before | after |
|---|---|---|
| A served request's median time in the router | 800, 800, 800 | 135, 137, 136 |
| Its p99 there | 896, 977, 910 | 787, 819, 805 |
| A refusal's p99 | 156, 152, 145 | 9, 10, 12 |

The scorecard's five shapes of full links, in four seeds, have exactly the same figures as before.

## What it misses

The aim was to refuse every excess within 100 ms. That holds once a line stands, and the bold figures miss it. **It doesn't hold at the onset**: in the first 8 s at twice capacity, a tenth of the refusals take over 444 ms, and with ranked keys half take over 1.3 s.

One stream sees 24 requests in 2 s, give or take 5. So it can't tell a load of 1.2 from the backlog of a stall at 0.9 until some 20 calls wait, which is why that bound is still a count. The node could tell, since it sees all routers' notices. Having it say so in its replies is the next thing to try.

## What lost

| attempt | gain | why it lost |
|---|---|---|
| A census of only the calls that wait, with no margin, that counted a loud table's first four | The same plateaus | It found a crowd by chance and then kept finding one. Quiet tables at 0.5 were refused 362 times, for 13 |
| [Cutting at 2 s of work from the start](../experiments/thin-streams), unless hot keys are being refused | At twice capacity with ranked keys, the onset's median refusal took 0 ms for 1,338 | That is also how a surge looks before its keys are found, and a cut refuses bystanders with them (reasoned). The long stall refused 186 for 159 |
| [A try is overdue only after twice the usual delay](../experiments/thin-streams), so that fewer pass it | Served p50 of 339 ms for 419 | The long stall refused 418 for 159, and quiet tables at 0.8 lost 444 for 239 |

Our first model showed a total collapse, with 63 of 6,000 served. That was its own fault: probes took places in its node's queue.

# F12: after an overload, service can take over 15 s to return for good

This bug is open. Everything should be served again within 10 s of the cause's end, with the load still on.

**How it shows.** In 13 of [the 90 cases of `heatsink bench overload`](../docs/overload.md#what-was-measured), and after three of six plateaus of CPU, service had not returned for good after 15 s. Four of the 13 followed one slow machine.
Those runs came before the fixes of [F2](bug-f2-standing-for-good.md) and [F7](bug-f7-waits-shut-the-window.md), which may explain some.

The simulation shows it with those fixes in. Three nodes take 1,200 requests a second, and their links can carry at least 1,600. One link is cut to a tenth for 5 s. Service returns while it is still slow, and fails again after it has recovered.
This is the percentage that was refused, or took over a second, in one run. The link is back at 10 s.

| second | 5 | 6 | 7 | 8–12 | 13 | 14 | 15 | 16 | 17 | 18–19 | 20 | 21 | 22 | 23 | 24 | 25 | 26 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| % | 30 | 20 | 6 | 0 | 53 | 87 | 89 | 62 | 27 | 0 | 11 | 40 | 48 | 28 | 26 | 6 | 2 |

Four seeds of six lost 10 to 23% from the 20th second on. With no fault, all six were served whole. At 600 and 900 a second there was no relapse, nor after a squeeze of all links, a delay or an outage (one seed each).

**Cause.** Not traced. The first relapse comes about when leaders may move back to the node that was slow, so that is where to look.

**What was tried.** Nothing since [the earlier work on recovery](recovery.md). The simulation can't show the cases in which CPU is the limit.

**Test.** `TestServiceReturnsForGoodAfterOneSlowLink`, marked as expected to fail.

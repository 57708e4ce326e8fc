# D883: with right clocks, seconds were refused in which control had not heard the nodes promptly

**Found by** `e2e/scripts/recovery/right_clocks_refuse_no_second.py`, which pauses, starves and restarts nodes and control 15 times, and wants one unbroken window. While two control processes ran for only 50 ms in every 4 s, it lost 4 s in one run. After the first of these fixes it lost 10 s. No restore was wrong. The causes come from reading, and which one each run met is not known.

- One report that had lain unread bore out another as a fall of the clocks. Now a report that ends a silence longer than its fall bears nothing out.
- A new leader believed each node's first report, which may have lain unread too. It now waits for a second.
- A round that ends while most nodes' clocks are unknown still learns of timestamps. [The next reading](d781-clocks-that-were-ahead-hide-writes.md) compares those with the clocks from before, and takes them for a lead. A round now waits up to 3 s for the clocks.

## What was left

The last of those still happens after a longer silence, and costs the seconds from the last reading to that round. Carrying the old reading forward would end it, but would miss a fall of the clocks in that time, in a window that has ended.

It ended with [one clock for writes](../one-clock-for-writes.md), since a round no longer needs the nodes' clocks. **Test.** `TestNoSecondIsRefusedThoughMostNodesGoUnheardForARound`.

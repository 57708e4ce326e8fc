# D861: one machine's fast clock stopped recovery and exports for as long as its error

**Found by** the independent checker, at `9fdfed88`, with `HEATSINK=… e2e/promises/run tx-clocks`.

That scenario has three nodes. It sets the clocks of one node, one control process and one router ahead, reboots them so, and puts the clocks right some 11 s later. `heatsink status` then said that the tables' writes were dated an hour ahead, and in one run a year. No later second could be restored, and exports waited.

**The lead seems to be false.** In the one failed run whose history was read, no stream record was dated ahead. Its items, indexes and streams were right. So this is not [D880](d880-no-restorable-time-until-a-lead-has-passed.md), which takes most nodes' clocks, and a real lead.

| build | runs that were held up |
|---|---|
| `9fdfed88` | 3 of 3 |
| `1716678c` | 0 of 2 |
| `a1c04c04`, which logs leaps of the clocks for [D881](d881-a-lead-that-nobody-saw-end.md) | 2 of 2 |
| its parent | 0 of 3 |
| earlier builds, from `7c705abd` on | 0 of 7 |

That pointed to `a1c04c04`, and the first guess was that a node that has just started takes its own wrong clock for its group's date, and logs that as a leap. The checker shifts a clock about 50 ms after its process starts, so such a node may also have read the right time first.

But that code can only lower a write's date, and control cuts a partition's note short at its own reading of the clocks. A refusal that runs from now to the wrong clock's date has to come from that reading.

## The fix

Control leaves out the furthest clock on either side, but only if it has heard three. A newly elected process took two of three nodes for enough. If one was the wrong one, the span ended at its date, and seemed to fall by the whole error when the third was heard. Nodes' reports had just been [spread over the second](../busy-control.md), which probably made that moment common.

Two of three that disagree now give no span, as if most were unheard. At worst that costs [the seconds until the third is heard](d883-right-clocks-refuse-seconds.md#what-was-left), which is all of a node's outage if the other two clocks stay over a second apart.

Seven runs of `tx-clocks` then held, with seeds 1 to 7. In one, exports waited out 50 s. The scenario had put one node's clock back by that much, and another's ahead 0.2 s later, so most clocks seemed fast for a moment. The cause was found by reading, and not in a failed run's records.

**Test.** `TestOneWrongClockOfThreeIsNoPartOfTheSpanWhileTheThirdIsUnheard`.

These detectors, and their tests, have since given way to [one clock for writes](../one-clock-for-writes.md).

# D861: one machine's fast clock can stop recovery and exports for as long as its error

**Found by** the independent checker, at `9fdfed88`, with `HEATSINK=… e2e/promises/run tx-clocks`. It is open, and has no marked test.

That scenario has three nodes. It sets the clocks of one node, one control process and one router ahead, reboots them so, and puts the clocks right some 11 s later. `heatsink status` then said that the tables' writes were dated an hour ahead, and in one run a year. No later second could be restored, and exports waited.

**The lead seems to be false.** In the one failed run whose history was read, no stream record was dated ahead. Its items, indexes and streams were right. So this is not [D880](d880-no-restorable-time-until-a-lead-has-passed.md), which takes most nodes' clocks, and a real lead.

| build | runs that were held up |
|---|---|
| `9fdfed88` | 3 of 3 |
| `1716678c` | 0 of 2 |
| `a1c04c04`, which logs leaps of the clocks for [D881](d881-a-lead-that-nobody-saw-end.md) | 2 of 2 |
| its parent | 0 of 3 |
| earlier builds, from `7c705abd` on | 0 of 7 |

That points to `a1c04c04`. A guess, not traced: a node that has just started takes its own wrong clock for its group's date, and logs that as a leap. The checker shifts a clock about 50 ms after its process starts, so such a node may also have read the right time first.

The scenario waits minutes for each export, so `all` kills it before it gives a verdict. `heatsink status` shows the bug within about 20 s.

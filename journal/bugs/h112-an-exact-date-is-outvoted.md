# H112: expiry stays late though one node's machine has timed the outage

**Found by** an independent tester of lost and old disks, at `6f234acb`. It came with [K7](k7-items-expire-early-if-most-machines.md)'s fix.

**How it showed.** Every process stopped for 30 s, and two of three nodes got a new kernel's boot ID. The third started 10 s after the rest. Items then expired late until `trust-clocks` (P20), and `status` said nothing of it.

**Cause**, from reading. The first processes take the saved lower bound as their memory. `countMemories` in `sys/clock` goes by the majority, so they outvote the exact date.

**Script.** `experiments/salvage/reboots --spare` (at `539f7ade`). It showed in 2 runs of 2, and neither in its control nor at `27c4f313`.

**The fix.** Control takes the latest memory that the nodes' and the routers' clocks have both reached. A single wrong memory still deletes nothing, since it only lifts a cap on those clocks.

**What it costs.** One machine whose monotonic clock has run far ahead would lift that cap, if all wall clocks were as far ahead.

**The test.** `TestAMachineThatHasTimedTheOutageCountsThoughItsNodeStartsLast`.

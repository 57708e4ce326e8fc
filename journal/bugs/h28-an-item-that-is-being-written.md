# H28: time to live skipped an item that was being written

Found by a tester.

**How it showed.** A counter with a date, to which 1 to 16 clients kept adding, was deleted up to 16 s late, where a second is promised. It was never early.

**Cause.** A pass left out every item that had been written since its step began, or had a write under way, and the next pass tried its luck again. An item whose writes always overlap would never have gone.

**Fix.** The deletion now takes its place among the item's writes, and gives way to none.

- A write that is already in the log comes first. The pass judges the item as that write leaves it, as the census always has. So a write that put off the date saves the item.
- A write that is being evaluated comes second. It started from an item that is about to go, so it is evaluated again once the deletion has applied. It isn't charged again.

The deletion could instead have waited for that evaluation. But a step deletes many items, and one slow write would then hold up the writes to all of them.

**Cost.** Up to 16 writes to an expired item are evaluated twice, and wait for one entry of the log. A renewal that comes after the item's date, and is being evaluated just then, now finds the item gone. It always could, by coming a moment later.

**Tests.** `TestAnExpiredItemIsDeletedThoughItIsBeingWritten`. One case of `TestASweepAndAWriteToItsItemTakeEffectInSomeOrder` now expects the other order. `TestAWriteThatArrivesInTheSameTurnAsItsItemIsClaimedWaitsForTheSweep` fails if a job may begin on a claimed item.
On real processes, six items that took 430 to 1,700 writes a second all went 1.0 or 1.1 s after their time. Before, the same run gave 1.0 to 16.1 s.

**What an attack on the fix found.** A tester saw, in a test of the shard, that writes were never answered if their job had evaluated only some of its calls, and the leader was deposed while a sweep held the item.
They were put back behind a claim that nobody would lift. They now go back to the start with the rest (`TestWritesThatAJobDidNotReachAreAnsweredThoughTheirItemStaysClaimed`).
On real processes, 116,000 writes and 1,147 expiries amid kills, pauses, splits and merges lost, doubled and deleted early nothing, and the counts were exact.

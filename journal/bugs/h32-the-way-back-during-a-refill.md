# H32: the way back from two stores that were set aside left a partition waiting for an operator

Found by a tester.

**How it showed.** b set its store aside, and c did too while b's new store was being refilled. The operator put b's store back, and then c's. With all three original disks running, the partition waited for `trust-disks`, "since b has lost its disk".
That happened in 5 runs of 7. No data was lost.

**Cause**, from a trace of real processes.

1. The refill ended after c had gone. The leader, a, had no majority, and still logged the entry that gives b's new store a vote (`enterJoint`).
2. Putting b's old store back removed the new one.
3. When c came back, b ended its recovery first. a and b were a majority of the old voters, and committed the entry.
4. c, still asking, heard of a voter whose store was gone. Such a voter may have held the only other copy of a write, so c waited for an operator ([D17](d17-false-witnesses.md)). The new voters had no majority without c.

If c ends its recovery before step 3, all is well. On the shard's stage it always did, until a test held back b's answer to c.

**Fix.** A leader that is stranded gives no newcomer a vote (`settleLearner`). It does so once it has a majority again, if the newcomer is still there. This can't lose a write: it only puts off an entry that couldn't have been committed then.
The operator's page now says to put back first the store that was set aside last, which lets the refill finish.

**Cost.** None was measured.

**Tests.** `TestStoresThatWereSetAsideDuringARefillGoBackInEitherOrder` and `TestStoresThatWereSetAsideAsARefillEndedGoBackLastFirst`.
On real processes the page's order healed in 4 runs of 4 before the fix, and 2 of 2 after it. The other order healed in 2 of 6 before, and 6 of 6 after. Under load, with splits and merges, 10 rounds of 10 healed.

## What is open

The second store may be lost just as the refill ends: after the leader has logged that entry with a majority, as far as it knew, and before the move is over. That is normally a few milliseconds.
If the stores are then put back against the page's order, the partition waits as above. `TestStoresThatWereSetAsideAsARefillEndedGoBackInTheOtherOrderToo` is marked.

**Not done** (reasoned). A recovery could overlook an incoming voter if all the old voters have answered, since a joint configuration commits nothing without a majority of those. But they may not know that it has ended.
Let a and c commit `leaveJoint`, and a be cut off before it hears so. c and b's new store then commit a write. If c comes back on an old copy, and b on its old store, all three old voters answer with the joint descriptor, and none has the write.

**The wait is right, as things then stand.** In the marked test the leader had logged `leaveJoint` too, and b's new store had acknowledged it. When b's old store takes part again, that entry is committed.
The voters are then a, c and b's *new* store, which is gone, and c can't prove its disk. That is [D17](d17-false-witnesses.md)'s deliberate wait.
All that c can learn would be the same had a been cut off after that commit, had c and b's new store then committed a write, and had c come back on an old copy (reasoned). So no rule for c's recovery can end the wait safely.
Only the leader could keep out of that state, by taking back the new store's acknowledgement, and Raft has no way to do that within a term.

**A way out that needs nobody's word.** The operator's page keeps the new store as `data.new`. If that is put back, it answers for itself, and the partition heals
(`TestPuttingTheNewStoreBackEndsTheWaitWithNoWordFromAnOperator`, on the shard's stage only). The page now says so.

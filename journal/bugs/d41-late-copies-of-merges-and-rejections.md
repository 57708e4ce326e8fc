# D41: a retried merge undid a later split, and copies of two rejected calls take effect

Found by an independent check.

**How it showed.** While another partition had no leader, a `MergePartitions` was retried through a second router. After its 200 the client split the partition again, and that split was undone: 17 times in 120.

**Cause.** A merge takes steps until the boundary is gone, and asked only before the first whether its call had been decided. The slower attempt saw the new boundary, and went on.

**Fix.** Each step asks, in the same turn on the controller. **Cost.** None.

**Test.** `TestAnAttemptTakesNoStepOnceItsCallIsDecidedOrItsKeyRevoked` checks the rule. The race itself was shown only by that check's script, in which all 40 splits now stood.

Another check had a slow merge take effect though it was said to have had none: one with no request ID that followed its twin within a second, and one whose key was revoked as control failed over.
Both now get a 500. `TestARevokedKeysMergeIsNotSaidToHaveHadNoEffect` shows the second; only the check's script showed the first.

## What that left open

The same check delivered late copies of rejected calls, and two took effect, in three runs of three.

- **A call that met a key's limit.** Control doesn't record a `LimitExceededException`, since SDKs retry it under the same ID and must be able to succeed. It would have to record the date alone, and only for the limits that aren't there to bound its records.
  `TestALateCopyOfACallThatMetAKeysLimitHasNoEffect` is marked as failing.
- **A split of a table that didn't exist yet.** Splits work without control, so their IDs are kept by the table, and there was none to keep it. This case has no test.

No fix was tried for either. The copy does just what its client had asked for, and touches no item.

And if a budget is raised 50 to 90 ms into a merge, and splits the partition again at the same hash, the merge is rejected though it was made: 10 times in 12, in another check. Once a step has been taken, any rejection should be a 500. That wasn't tried, and has no test.

## Decide once, record that, and then act

The three cases had one cause: something was answered, or done, without a record of it.

**A limit.** Control now records the date of each attempt that meets one, and gives the same answer to any attempt of that call which is signed no later. A retry with a later date is tried afresh.
A key that has no room for decisions gets one date for all its calls. The records of refusals are charged to the key's allowance of bytes, so a flood still writes no more than that.
We considered one date for the key in every case. It writes less, but one client with a fast clock would then shut out the key's other clients for minutes.
The cost is that a retry within the same second is refused, even if the limit has just been freed.

**A split of no table.** The router now has control make that rejection. Control adds the call's fingerprint to the writes that the next table of that name refuses, which splits were already checked against.
A router can't learn that a table doesn't exist without control, so this needs control no more than before.

**A merge.** It used to be a loop that was judged again at every step, and decided only by the last. It is now decided first, and the decision names the partition that is to go.
That partition's ID is never used again, so any attempt may carry the merge on, and none can touch a later split. From then on the answer is a 200 or a 500.
We had planned a stored job, which control would finish by itself. The decision turned out to be all the record that is needed, and a merge still stops when its caller gives up.
One thing is weaker than before: a copy of an attempt that got a 500 can now carry the merge on, as only a retry could. Its client has been told that the merge may be made.

**Tests.** `TestALateCopyOfACallThatMetAKeysLimitHasNoEffect`, `TestALateCopyOfACallThatFoundNoRoomHasNoEffect`, `TestALateCopyOfASplitThatMetAKeysLimitHasNoEffect`, `TestALateCopyOfASplitOfNoTableSparesTheNext`,
`TestNoAttemptOfAMergeUndoesALaterSplit` and `TestAMergeThatHasBegunIsNeverRejected`. The last two replace the tests of the loop.

# D41: a retried merge undid a later split, and copies of two rejected calls take effect

Found by a tester.

**How it showed.** While another partition had no leader, a `MergePartitions` was retried through a second router. After its 200 the client split the partition again, and that split was undone: 17 times in 120.

**Cause.** A merge takes steps until the boundary is gone, and asked only before the first whether its call had been decided. The slower attempt saw the new boundary, and went on.

**Fix.** Each step asks, in the same turn on the controller. **Cost.** None.

**Test.** `TestAnAttemptTakesNoStepOnceItsCallIsDecidedOrItsKeyRevoked` checks the rule. The race itself was checked only by the tester's script, in which all 40 splits now stood.

Another tester had a slow merge take effect though it was said to have had none: one with no request ID that followed its twin within a second, and one whose key was revoked as control failed over.
Both now get a 500. `TestARevokedKeysMergeIsNotSaidToHaveHadNoEffect` shows the second; only the tester's script showed the first.

## What is open

The same tester delivered late copies of rejected calls, and two took effect, in three runs of three.

- **A call that met a key's limit.** Control doesn't record a `LimitExceededException`, since SDKs retry it under the same ID and must be able to succeed. It would have to record the date alone, and only for the limits that aren't there to bound its records.
  `TestALateCopyOfACallThatMetAKeysLimitHasNoEffect` is marked as failing.
- **A split of a table that didn't exist yet.** Splits work without control, so their IDs are kept by the table, and there was none to keep it. This case has no test.

No fix was tried for either. The copy does just what its client had asked for, and touches no item.

And if a budget is raised 50 to 90 ms into a merge, and splits the partition again at the same hash, the merge is rejected though it was made: 10 times in 12, for another tester. Once a step has been taken, any rejection should be a 500. That wasn't tried, and has no test.

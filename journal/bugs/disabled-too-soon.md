# Time to live was called disabled while it could still delete

Suspected by a tester, and shown by the author of another fix.

**How it showed.** With two of three nodes paused, time to live was turned off, and `DescribeTimeToLive` said `DISABLED`, though no partition could have logged that. A partition deletes by its old setting until it has, so one that control can't reach goes on. That last step was reasoned.

**Cause.** The answer came from the table's description alone. Only the table's status, `UPDATING`, told that the change was under way.

**Fix.** Control notes that an earlier attribute may still be in use, until every partition has logged the new settings. Meanwhile the status is `DISABLING`, or `ENABLING` if it has been turned on again, as in DynamoDB.
Turning it on for the first time is still `ENABLED` at once, since that can only make a deletion late.

**Cost.** A new field in a table's record.

**Tests.** `TestTimeToLiveIsStoppingUntilEveryPartitionHasStopped` and `TestTimeToLiveIsNotCalledDisabledWhileItemsMayStillExpire`. On real processes the same steps now give `DISABLING`, and `DISABLED` once the nodes are back.

# D13: a batch that was "rejected" had written items, and a retry could call a written item unprocessed

**How it showed.** A `BatchWriteItem` whose request ID had been used for another write to one of its items got a 400, which promises no effect. Its other items were written.
And a client that repeated a batch under its own ID, while one key was hot, was told that this item was unprocessed, though the first attempt had written it.

**Cause.** The router passed one item's rejection on as the call's. And it knew a retry only by `amz-sdk-request`, which only SDKs send, and which counts only their own attempts.

**Fix.** A call that has written some items and had another rejected is *unknown*, with a message that says why.

A call that could be a retry without saying so, and is partly refused, asks the leader of each refused item whether the ID is on record there. The question is a probe with a key and an ID,
which admission doesn't refuse. The item is unprocessed only if the leader has no record, and no write with that ID in the item's queue or log. Otherwise, or if it can't be asked, the call is unknown.

Two simpler ways lost. Looking for a replay among the other items misses a retry in which those are written for the first time. Calling every partly refused batch with such an ID unknown would be exact,
but its client could then never learn which items a hot key has held up.

At first any replica that took itself for the leader answered that probe. One that had been deposed without knowing it then denied a write that its successor had acknowledged.
It now confirms its lead first, as for a strong read (`TestADeposedLeaderDoesNotSayThatARequestIDHasNoRecord`).

**An earlier attempt that was still on its way**, as in a paused router, could write the item after that answer (`TestAnItemWhoseEarlierAttemptIsOnItsWayIsNotCalledUnprocessed`).
So the probe now goes through the item's queue and the log, and leaves a [bar](../../internal/node/partition/bar.go) under the ID: attempts that were signed up to this one's date get the same refusal.
A bar is a record like any other, so it outlives leaders, splits and merges, and leaves its date behind. An attempt that is signed later is served, so a client can still send the item again under the same ID.

A bar can't be narrower than that. An attempt that was held up, and one that is sent again within the same second, are the same bytes. Nor can it be wider: an earlier attempt with a *later* date, from a client whose clock
has been set back, looks just like one that is sent again, and that must be served.

**Cost.** For such a call, one more round trip to the leader, and a small entry in the log for each refused item, which no budget pays for. A batch must have had an item admitted to cause any,
so there are at most 24 for each write that was. The call is unknown if a leader has 2,048 under way, or logs over 256 a second on full disks. An unprocessed item that is sent again under the same ID is refused for the rest of that second.
If one of its partitions is unreachable, such a call is now unknown, where it used to list that partition's items as unprocessed.

**What an attack on the fix found.** At first a leader logged only 256 bars a second on any disks. A hundred clients that flooded a table with a budget of 400 then got "unknown" for 30 of the 104 batches that were partly refused, though nothing had failed.
Now none of 385 did, and another table's median and 95th percentile stayed at 5 and 12 ms (one run each, on four cores). And a bar could say `unreachable`, on which a router looks for another leader until its time is up (reasoned). It now says `busy`.

**Attacked, and held.** On real processes, 48,611 items were called unprocessed amid 108 splits and merges, while nodes were killed and one was wiped. A third of the calls were sent twice at once, and every partly refused one again afterwards.
None of those items was ever written, and all the others of their batches were.

**Tests.** `TestABatchThatIsRejectedHasWrittenNothing`, `TestAnItemThatAnEarlierAttemptWroteIsNeverCalledUnprocessed`, `TestABarStopsEarlierAttemptsAndNoOthers`, `TestABarOutlivesItsLeaderAndADeposedOneSetsNone`,
`TestALeaderThatKeepsUpRefusesNoBar`, `TestALeaderHasOnlySoManyBarsUnderWay`, `TestALeaderWhoseDisksAreFullLogsOnlySoManyBarsASecond` and `TestABarNeverSaysThatItsLeaderIsUnreachable`.

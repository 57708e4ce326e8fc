# S5: nothing bounded a key's calls that aren't for items, and they exhausted control or a router

**How it showed.** A limited key made only valid calls on its own table. `MergePartitions` on 4,000 connections took control past 2 GB. `LocateKeys` on 3,000 had a fifth of another table's writes refused.
Padded calls that waited for a table to settle held all of a router's memory for bodies, and two thirds of another table's large writes were refused.

**Cause.** No budget pays for these calls, and once one was decoded nothing counted it.

**Fix.** Each key has a lane for each kind of call at each router (`dynamo/callers.go`): 64 wide, 512 for making and deleting tables, and 8 for those that go through all of a table's partitions. The excess waits for up to 5 s, so a tool with many connections is only slowed.
Then it is refused as `busy`, before anything has been sent, so it is never called unknown. A key's calls may hold 32 MiB of bodies. A lane for each kind, and not one for each key, means that a revocation never waits behind a flood.
A call that has waited looks again whether its key has been revoked.

Requests for tables that the router doesn't know take a lane in the same way, so one key's made-up names can't fill the router's queue of names. Control makes at most 32 surveys at a time.

**What is left.** [The reference](../request-limits.md#what-bounds-each-kind-of-request) lists it. Control has no total but for surveys, and these lanes bound how many calls a key has in hand, not how often it makes them.

**Calls for items had the same hole.** Padded writes that waited for the cluster could hold all of a router's memory for bodies, for up to 4 s each. A body that is being served can't be evicted, so other keys' newcomers were.
The same 32 MiB for each key would have refused an honest writer of large items. Dropping the body once it is compiled would have stopped only padding, and a call needs it again if its table has been replaced (both only reasoned).
Now every large body counts against its key from the check of its signature, and a key may hold seven times what it leaves free (`dynamo/bodies.go`). So it needs no fixed share, and those who hold the most are refused first.
They share half of the memory for bodies, since those that wait to be hashed can take the other half. Many keys that act together can still leave too little for a large body.

**Cost.** One key gets 64 changes of a kind at a time through a router. If each takes the full 2 s to settle, that is 32 a second. At a width of 64, one key made 30,000 tables from 500 connections at 1,870 a second,
against 3,040 with no bound (one run each, on four cores). That is why those calls get 512. With control down, calls past the first 64 are refused as `busy` after 5 s, not as `unreachable` after 15.
One key alone may have about 450 writes of 400 KB under way at a router, where about 1,000 could be. The next is refused as `busy`, whichever item it is for.

**Tests.** `TestAGuestKeyCannotExhaustControl`, `TestAGuestKeysOperatorCallsRefuseNobodyElse`, `TestAGuestKeysSlowCallsLeaveRoomForLargeWrites`, `TestAKeysExcessCallsWaitAndHoldUpNoOthers`, `TestAKeysCallsHoldOnlySoMuchMemory`
and `TestAKeysPaddedWritesLeaveRoomForOthersLargeOnes`.

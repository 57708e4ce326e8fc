# D3: a late `DeleteTable` deleted the next table of that name, and late updates undid later ones

**How it showed.** A router was paused with a `DeleteTable` in its socket. The SDK finished the call through another router, and the application made the table again.
The first router woke, and deleted the new table with its acknowledged writes. Nobody was hostile, and TLS would not have helped.
Copies of updates, tags, time to live, backups and restores took effect again in the same way.

**The cause.** Control knew a second try by a number that each router drew for itself, and updates had not even that. The client's request ID and date never reached control.

**The fix** is one rule for every change, in [`decisions.go`](../../internal/control/controller/decisions.go). The router sends a digest of the access key, the call, its body and its request ID, with the signature's date.
Control commits what it decided together with the change, and answers any repeat from that.

- Rejections are remembered too. A `DeleteTable` that was told "not found" must not find the next table. What the router rejects because of the table's state it therefore passes to control.
- After 41 minutes only the dates are kept, as partitions do for writes. The minutes are counted while some process is elected, so no wall clock shortens them.
- The digest is only a key of this memory. A table's ID is still drawn at random, so no client can choose it.
- A call without a signed ID is known by its contents. It is refused if the same call has been decided with its date or a later one, which catches both a captured copy and a first attempt that its retry overtook.
- Two honest calls in one second have the same signature. Over TLS or on a private network nobody can have captured the first, so the second is served.
  Elsewhere it is refused after a second's wait, so that one retry, signed anew, is enough.
- Access keys share 64 MiB of decisions as they share the places for backups. The excess is refused: forgetting early would let a copy in.

Two options were only reasoned. Refusing a `DeleteTable` that is dated before its table's creation shuts out slow clocks, and does nothing for updates.
Holding each answer until the client's second is over would keep all honest signatures apart, but limits boto3 to a change or two a second.

**What it cost.** About 70 bytes in the catalog for each change, or twice that without a signed ID, for 41 minutes. A rejected change now waits for a write to the catalog.
`BenchmarkControlAtScale` created 30,000 tables at 640 a second, and at 672 before (one run each, on four cores of a busy machine).
A client with no signed ID whose clock is behind another's is refused, for that long, if it makes the very call that the other has just made.

**`SplitPartition`** works with control down, so at first a late copy split again what had since been merged (`TestALateCopyOfASplitUndoesNoMerge`). Now the table remembers the call, as it does a write:
the router asks the leader at that hash whether the ID is on record, splits, and logs [a record](d13-rejected-batch.md) before it answers. That costs a split two more round trips, and one entry in the log.
A split whose router dies before that entry was never answered, and a copy of it counts as its retry. 
A router that was paused between its question and its split could at first still undo a merge, within the 15 s that a call lasts. It now asks again before each try, which costs a third round trip,
and the try names the generation that the partition had before that question (`TestASplitThatIsHeldUpUndoesNoMerge`, `TestASplitThatIsOvertakenByItsRetryDoesNothing`).

**What it doesn't cover.** A late `RebuildMap` asks the leaders again, and takes what they say *then*, so it has nothing to undo. Without any ID, a retry that is signed anew can't be told from a second call.

**Tests.** `TestALateCopyOfDeleteTableSparesTheNextTable`, `TestADeleteTableThatAPausedRouterHeldSparesTheNextTableOfThatName`, `TestALateCopyOfAChangeUndoesNoLaterOne`, `TestAFirstAttemptWithoutAnIDSparesTheNextTable`
and `TestALateCopyOfAMergeUndoesNoSplit`, on real processes. `TestHonestChangesWithOneSignatureAreAllMade` guards against a wrong fix. The rules and the bounds are in [`decisions_test.go`](../../internal/control/controller/decisions_test.go).

**Attacked, and held.** Plain boto3 created, deleted, tagged, untagged and switched time to live in quick succession, and every call had its effect. On a private network it needed no retry; elsewhere, five in 31 changes.
Splits and merges at one hash, repeated with no pause, with a signed ID, an unsigned one or none, each took effect at the first try on a private network.

**A bug that the fix caused.** At first every outcome was remembered as final but two that clients retry. `TestABackupOutlivesFaultsAndItsCluster` then failed once:
its caller gave up on a slow `MergePartitions`, control remembered "context canceled", and every retry was told that. Now only success and the four kinds of rejection are final
(`TestAnAttemptThatWasCutShortDecidesNothing`).
So a call that was refused for a limit is not remembered, and a late copy of it can still take effect, once, as can that of a write that was refused. It can't be otherwise: one of the limits is the room to remember it in.

A merge whose caller gave up could also happen and never be decided, and a late copy of it would then undo a later split (reasoned). Control now remembers each attempt's date before its first step, and lets only a later one carry on
(`TestACopyOfAnAttemptThatWasCutShortTakesNoStep`). That costs one more decision for each attempt, and a retry that is signed within the same second is refused once.

**Naming the generation slows no honest split.** On real processes, 200 splits of one table at once, through two routers, all took effect within 0.2 s, with it or without (one run each).

# H31: disks that the results of writes had filled stayed full

Found by a tester.

**How it showed.** With no fault, 980 overwrites of 20 items of 200 KB, with `ReturnValues=ALL_OLD`, filled three small disks. Two hours later the request IDs were forgotten, and every write was still refused.
On full disks, deletes that failed their conditions and returned their items also used up the reserve, after which only `DeleteTable` worked.

**Cause.** A write's result is kept under its ID, with any item that it returned. Forgetting those only wrote a tombstone, and a full disk takes no writes that would set off a compaction. And any delete could use the reserve, even one that only added such a result.

**Fix.** Once fewer than eight reserves are free, forgotten results are compacted away at once, as deleted items are on a full disk. A delete that returns its item on failure counts as any other write.

**Cost.** More compactions on a disk that is near to full (not measured). Such deletes are refused on full disks. By reading, a node that restarts just between the tombstone and its compaction keeps that room until something else is deleted.

The tester's three scenarios now recover. One still finds that deletes with `ALL_OLD` free nothing *at once*. They can't: a retry must get the same item back.

**Tests.** `TestForgottenResultsOfWritesFreeAFullDisk` and `TestADeleteThatMayOnlyCopyItsItemDoesNotUseTheReserve`.

# H1001: four slow readers stopped every other table's pages

**Found by** an independent check. While one key read four 20 MB batches at 1 MB a second, every `Scan` and large `Query` of another key's tables got a 503 at that router.

**Cause.** A page could wait only while answers held under 128 MiB, whoever's they were, and nobody was evicted below 256 MiB.

**Fix.** The [room for answers](../room-for-answers.md) is shared out by access key and by table, under one rule for all answers.

**Tests.** `TestSlowReadersLeaveRoomForOtherTablesKeysAndSingleItems` and `TestTheRoomIsNeverOverdrawnAndANewcomerFindsSome`.

# H360: a refill stopped every other repair

**Found by** an independent tester with large data, on real processes. It is fixed.

**How it showed.** While a wiped node was slowly refilled, none of a dead node's 500 replicas was rebuilt in 30 s. Without the refill, all were.

**Cause.** Control and the senders took hundreds of refills that were only waiting for work under way.

**Fix.** A refill is charged to its receiver alone, surplus offers are refused at once, senders go by danger, and a long refill is dealt out over its zone. [The entry](../repairs-side-by-side.md) has the options and figures.

**Tests.** `TestRefillsHoldUpNoRepair`, `TestADeadNodesReplicaIsSentBeforeOlderRefillsAndAMereMoveAfterThem`, `TestASurplusSnapshotIsRefusedAtOnceUnlessWritesAwaitIt` and `TestADeadNodeIsRebuiltAndASlowRefillIsSpread`.

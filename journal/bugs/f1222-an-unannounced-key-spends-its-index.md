# F1222: an unannounced busy key can still spend its global index's budget

**Found by** an independent check of [F1001](f1001-a-hot-key-spends-its-indexs-budget.md)'s fix, on real processes and with no fault. Release 0.5 has it too. **It is open.**

**How it showed.** A table's budget was 3,000, and its index's 200. One key wrote 60 items of 20 KB a second, each under a new index key, and about 80% of other keys' writes were throttled. At 100 items of 2.5 KB a second it was 28%. None was throttled if the key was announced, or wrote 200 small items a second.

**Cause** (by reading). The index's feed asks whether the key is hot in the table. The table is far from its own limits, so it counts as calm however far the index is behind, and learns the key's rate as its baseline. The key is then a steady one, and its changes are ordinary.

**Fix.** None has been tried. The feed could rank a write by the larger of its index key's count and its table key's, weighted by units. Or an index's backlog could end the table's calm.

**Test.** `TestAnUnannouncedKeyThatFeedsManyIndexKeysHoldsUpNoOtherWriter` is marked. It shows only the first effect: others' entries are 0.66 s behind at p99, against 0.11 s if the key is announced. It doesn't show the refusals, since its key has one item, whose waiting changes merge.

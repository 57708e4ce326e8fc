# H56: one cut link stops a global index, and then its table's writes

**Found by** an independent tester of indexes, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** broken promise. **Promises:** P42 (partial cuts leave no useless leader; one fault stops no key's writes for 1.5 s), P36, P66, P14.

**What it takes:** one ordinary fault. The link between the node that leads a table's partition and the node that leads its index's partition drops packets. Both still reach every other node, the router and control, so every partition has a leader and a majority.

**Expected:** a leadership moves, or the changes go another way, and the index follows.

**Got:** the index takes nothing for as long as the cut lasts (70 s here), and neither leader moves. 20 s after the last write the table had 326 items, and the index 1 to 3. Once 65 changes waited for an index key, every write that feeds it was refused: 175 of 500. The reason given was `hot-key`, for keys that got 2 writes a second on a budget of 100. The index caught up 4 s after the link was mended.

**Runs:** 2 of 2, with three nodes and with six (`NODES=6`). The control cuts the table's leader from another node: all 500 were served, and the index was whole.

**Cause** (under `internal/node/`): batches go only straight to the index's leader (`feed/sender.go:84`), and a follower only answers with routes (`shard/entries.go:35`). A router that can't reach a leader has a follower ask for a transfer (`shard/serve.go:199`). A feeder has nothing like that: `giveUp` and `seekLeaders` look for the same leader for ever. `feed/limits.go:122` calls any late queue of over 64 a hot key, even if its outlet has no leader.

**Fix.** A feeder whose search finds only followers that still name the silent leader asks that leader by way of one of them, and sends its batches the way that the answer came. Twice a second it tries the straight way again. [Cut links](cut-links.md) has the design. A key whose queue grew slowly while its partition had no leader is now refused as `busy`, and not as hot.

**Cost.** The index falls behind by about 0.7 s as the cut begins, and then each batch takes one more hop. It needs level 4.

**Tests.** `TestBatchesTakeADetourForJustAsLongAsTheLinkIsCut`, `TestAQuietKeyIsNotCalledHotBecauseItsIndexHasNoLeader` and `TestEveryFeatureWorksAcrossAnyOneCutLink`. In the tester's script, which `TestOneCutLinkStallsNoIndex` runs, all 500 writes are served, and the index is whole.

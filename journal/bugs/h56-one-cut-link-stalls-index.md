# H56: one cut link stops a global index, and then its table's writes

**Found by** an independent tester of indexes, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** broken promise. **Promises:** P42 (partial cuts leave no useless leader; one fault stops no key's writes for 1.5 s), P36, P66, P14.

**What it takes:** one ordinary fault. The link between the node that leads a table's partition and the node that leads its index's partition drops packets. Both still reach every other node, the router and control, so every partition has a leader and a majority.

**Expected:** a leadership moves, or the changes go another way, and the index follows.

**Got:** the index takes nothing for as long as the cut lasts (70 s here), and neither leader moves. 20 s after the last write the table had 326 items, and the index 1 to 3. Once 65 changes waited for an index key, every write that feeds it was refused: 175 of 500. The reason given was `hot-key`, for keys that got 2 writes a second on a budget of 100. The index caught up 4 s after the link was mended.

**Runs:** 2 of 2, with three nodes and with six (`NODES=6`). The control cuts the table's leader from another node: all 500 were served, and the index was whole.

**Cause** (under `internal/node/`): batches go only straight to the index's leader (`feed/sender.go:84`), and a follower only answers with routes (`shard/entries.go:35`). A router that can't reach a leader has a follower ask for a transfer (`shard/serve.go:199`). A feeder has nothing like that: `giveUp` and `seekLeaders` look for the same leader for ever. `feed/limits.go:122` calls any late queue of over 64 a hot key, even if its outlet has no leader.

**Fix.** A feeder whose search finds only followers that still name the silent leader asks that leader by way of one of them, and sends its batches the way that the answer came. Twice a second it tries the straight way again. [Cut links](../cut-links.md) has the design. A key whose queue grew slowly while its partition had no leader is now refused as `busy`, and not as hot.

**Cost.** The index falls behind by about 0.7 s as the cut begins, and then each batch takes one more hop. It needs level 4.

**Tests.** `TestBatchesTakeADetourForJustAsLongAsTheLinkIsCut`, `TestAQuietKeyIsNotCalledHotBecauseItsIndexHasNoLeader` and `TestEveryFeatureWorksAcrossAnyOneCutLink`. In the tester's script, which `TestOneCutLinkStallsNoIndex` runs, all 500 writes are served, and the index is whole.

## Every node of the index

That fix needed a follower of the index within reach, as its author noted. With the table's leader cut off from all three nodes of the index's partition, the index had 6 of 51 entries after 20 s, on real processes.

**Fix.** From its ninth search for a partition's leader, after about 2 s, a feeder also asks that partition's members by way of a node of its own table, chosen at random each time. Whichever way the leader's own answer comes, the batches take, as before.
Asking that way only if no member answers was rejected: the feeder's own node may be a member, and answers that nobody leads. Asking from the first search would add messages to every election.

**Cost.** While a partition of an index has been without a leader for over 2 s, each node with changes for it sends four more questions twice a second, over two hops.

**Tests.** `TestBatchesTakeADetourThoughEveryNodeOfTheIndexIsOutOfReach`, whose rig now names a node of the table that isn't the index's too. Without one no fix could have passed it.
Also `TestAFeederFindsAnIndexThatItHasNeverReachedAndGoesStraightOnceItCan`, and on real processes `TestALeaderFeedsAnIndexThoughItReachesNoneOfItsNodes`, in which the index was whole after 2.5 to 2.8 s (three runs).

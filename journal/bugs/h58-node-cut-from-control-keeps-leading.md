# H58: a node that is cut off from control keeps leading

**Found by** an independent tester of control, at `abcc0f6f`. Lines of code are of that commit.

**Kind:** hang, broken promise; items expire after time to live was turned off.
**Promises:** P42 (partial cuts leave no useless leader), P36, P55.
**It takes:** one fault. One node of six can't reach control, but reaches its peers and the routers. Losing only its link to the elected control process is enough (`run --one-link`).

**Expected:** its partitions have two healthy voters that control reaches. One takes over, and changes to tables complete.

**Got,** 71 s into the cut, with `--grace` at 20 s:

- Control has moved the node's followers away, but it still leads 6 partitions.
- A raised budget stays `UPDATING`. A deleted table stays `DELETING`, with its name taken.
- Turning time to live off was acknowledged, and stays `DISABLING`. Over 40 s later the node deleted 19 of 120 items as they fell due.
- `status` calls two tables unavailable and six partitions leaderless, though a strong `Scan` is served.

It all ends only with the cut. Any table with one leader on that node is affected.

**Runs:** 3 of 3 (19, 17 and 30 items deleted), the last with `--one-link`. Without the cut, all three changes complete and all 120 items stay.

**Cause:** a leader never hands over for having lost control. Control sends `Configure` to a follower (`internal/control/controller/lifecycle.go:319`), which answers `MISADDRESSED` and neither forwards it nor campaigns (`internal/node/shard/admin.go:113`). Repairs and drains need a running leader too (`internal/control/placement/plan.go:132`), so when a second node was killed (one run), 2 of its replicas still weren't rebuilt after 70 s.

**Fix.** Pings say whether control answers their sender. A node that control has not answered for 5 s, while it answered a peer, hands each partition to such a peer. If it misses only the elected process, another relays for it, and nothing moves ([H60](h60-one-control-process-empties-a-healthy-zone.md)). A node that reports but can't be called is treated as cut off too. [Cut links](../cut-links.md) has the design.

**Cost.** One planned handover for each partition that the node led. Changes to its tables wait about 6 s for that, and until then it goes by their old settings. It needs level 4.

**Tests.** `TestEveryFeatureWorksAcrossAnyOneCutLink`, `TestANodeIsCutFromControlOnlyIfItsPeerHasLongHeardFromThat`, `TestALeaderThatControlMissesHandsOverToAVoterThatItReaches` and `TestANodeThatCannotBeCalledReportsInVain`. In the tester's script, which `TestANodeThatIsCutFromControlStopsLeading` runs, all three changes complete, and all 120 items stay.

## What is open

Both cases take several cut links. No fix was built, for these reasons.

- **All of a partition's nodes miss all of control.** Only another node could pass orders on, and [any node's certificate could then drop a table on any other](../cut-links.md#what-we-rejected). Control would have to sign each order.
- **A leader that routers asked for misses control.** It keeps the partition for a minute. It could offer it to the third replica, but it doesn't know whether those routers reach that one. If they don't, they ask for it back, and requests pay for each handover.
  `TestALeaderThatRoutersAskedForHandsOverSoonIfControlMissesIt` is marked for it.

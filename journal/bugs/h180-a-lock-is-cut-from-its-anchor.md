# H180: a dead router's lock stays while its leader reaches none of the anchor's nodes

**Found by** a developer who looked for the rest of [H56](h56-one-cut-link-stalls-index.md#every-node-of-the-index) elsewhere, and then shown on real processes.

**How it showed.** An item's leader was cut off from the three nodes of its transaction's anchor, and the router was killed. Every partition kept its majority. Writes to the item got a 503 for all the 25 s that they were tried, in 2 runs of 2.

**Cause.** [H57](h57-lock-outlives-router-across-one-cut-link.md)'s detour goes by way of a node of the anchor that has answered, and none had.

**Fix.** Once eight tries have gone unnoticed, the question also goes by way of the lock's own partition's members, one at each try. The item was then written 4.3 s after the router's death, in 3 runs of 3.

**The first form could choose the same member for good**, as an independent tester read. It chose by the count of tries. A member that reached only the anchor's followers got an answer, which put the next detour off by nine tries, and there are three members.
Detours now have a count of their own (`TestALockIsSettledThoughOneDetourLeadsOnlyToTheAnchorsFollowers`). Each such answer still costs about 9 s.

**Cost.** While all of an anchor's nodes are down or out of reach, up to three more questions a second for each of its locks, over two hops. It needs level 4.
The detour asks only the anchor's nodes as the lock knows them, so it doesn't find one that has since moved wholly to others that are out of reach too (reasoned).

**Tests.** `TestALockIsSettledThoughItsLeaderReachesNoneOfTheAnchorsNodes`, which fails without the fix, and on real processes `TestNoLockOutlivesItsRouterThoughItsLeaderReachesNoneOfTheAnchorsNodes`.

# F48: beside an earlier release, a slow node was given leaders again and again

**Found by** [an outside check](../slow-nodes.md#an-outside-check) on real processes.

**Cause.** A probe asks for the node's share of its peers' work. If no peer told of its work, the share was the node's own as a follower, which it always manages.

**Fix.** It must then do as much as it did when it was last on time.

**Cost.** A node that turned slow in a great surge must match that surge's work, until a peer tells of its own or the peers are late too.

**Tests.** `TestANodeThatLacksCoresStaysSlowBesideAnEarlierRelease` and `TestANodeThatHasItsCoresBackLeadsBesideAnEarlierRelease`. It was not run again on real processes.

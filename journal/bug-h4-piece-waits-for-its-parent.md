# H4: a piece with a majority waited for its parent's

**How it showed.** b has logged a split and not applied it, and the parent has lost its majority. Either b alone has a piece's data and nobody tells it to apply the split,
or b's old replica stands in the way of a piece that is five or more splits further on.

**Cause.** b read a descriptor's splits only if it was offered a snapshot or removed. And a piece named only four ancestors, beyond which b could neither apply the split nor give up its data.

**Fix.** b now [asks around, and reads every descriptor that it hears](bug-h1-pieces-refuse-each-other.md). A piece at any depth [lists the split until it is settled](bug-d1-logged-split-deleted.md),
so b either finds it there and applies it, or may safely yield.

**Cost.** Those of D1 and H1. A replica still waits if 0.2 proposed the split, and nobody who knows its partition can be reached.

**Tests.** `TestAMajorityServesAPieceThatOnlyALoggedSplitHolds`, `TestAMajorityServesHoweverDeepItsPieceLiesBelowALoggedSplit`, `TestAMajorityServesThoughItsSplitIsManyAncestorsBack`
and `TestAReplicaYieldsThoughItHasLoggedASplitThatIsLongSettled`.

## Still open: a split that 0.2 logged

0.2 listed a split only in its own partition, and only among the last eight. So absence proves nothing of such a split, and a replica that has logged one and can't place it keeps its data.
The fix for D1 thereby made a new wait, with every node up: the replica refused its leader's snapshots for good, and stood in the way of every piece. Those partitions served on two copies.

- **If the split was committed**, this is mended. No other entry has a new piece's ID, so a snapshot of a piece proves the commit (`lineage.Made`, `TestAPieceShowsThatASplitOfRelease02WasCommitted`).
- **If it never was**, nothing in 0.2's records says so, once 0.2 has split the partition eight more times, or has merged it away and collected its tombstone.
  The replica waits for good (`TestAReplicaGetsPastASplitOfRelease02ThatWasNeverCommitted`, expected to fail). So it does, by reasoning, if none of a committed split's pieces is still its node's.
  A fix would need control's word that every partition in the range has a majority elsewhere. That was not tried.

It takes a node that went down under 0.2 in the middle of a split, and had not caught up when 0.2 was stopped. Once every partition has two healthy replicas on other nodes, empty that node's folder, and it is refilled.

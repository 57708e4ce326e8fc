# H4: a piece with a majority waited for its parent's

**How it showed.** b has logged a split and not applied it, and the parent has lost its majority. Either b alone has a piece's data and nobody tells it to apply the split,
or b's old replica stands in the way of a piece that is five or more splits further on.

**Cause.** b read a descriptor's splits only if it was offered a snapshot or removed. And a piece named only four ancestors, beyond which b could neither apply the split nor give up its data.

**Fix.** b now [asks around, and reads every descriptor that it hears](bug-h1-pieces-refuse-each-other.md). A piece at any depth [lists the split until it is settled](bug-d1-logged-split-deleted.md),
so b either finds it there and applies it, or may safely yield.

**Cost.** Those of D1 and H1. A replica still waits if 0.2 proposed the split, and nobody who knows its partition can be reached.

**Tests.** `TestAMajorityServesAPieceThatOnlyALoggedSplitHolds`, `TestAMajorityServesHoweverDeepItsPieceLiesBelowALoggedSplit`, `TestAMajorityServesThoughItsSplitIsManyAncestorsBack`
and `TestAReplicaYieldsThoughItHasLoggedASplitThatIsLongSettled`.

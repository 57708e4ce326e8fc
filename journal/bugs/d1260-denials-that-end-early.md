# D1260: a merge or a storm could end a denial early

**Found by** reading: the first by an independent check, and the second while fixing [D1004](d1004-a-throttled-retrys-copy-is-stored.md). Neither was shown on real processes. In both, a held attempt could be stored after its retry was throttled.

## A merge

A denial is promised to outlast 65,536 later ones. A partition keeps two volumes, and drops the older when the open one is full. A merge gave the open volume the higher of the two sides' counts. If one side's was nearly full and the other side had just turned, that side's newest denials went after only a few more.

From level 6 the open volume gets the lower count of the sides that have anything to lose. Replicas must agree, so the partition's own level decides.

Starting the count afresh at every merge would be simpler, but a partition that kept splitting and merging would then never drop a volume (reasoned).

**Test.** `TestAMergeDoesNotHastenTheEndOfEitherSidesDenials`.

## A storm

Between an inquiry's arrival and its entry's commit, only the leader's memory can stop a write. If 65,536 to 131,072 other denials pushed it out in that time, a write could slip in behind the entry, and the inquiry still answered that it was unseen. That takes hundreds of thousands of throttles a second on one shard, or a stalled disk.

The leader now has the router ask again if its memory no longer reaches back to the inquiry.

**Test.** `TestADenialThatIsForgottenBeforeItIsLoggedIsNotGiven`.

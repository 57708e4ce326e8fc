# D1000: lost nodes that returned after a salvage served stale reads, and took writes that vanished

**Found by** an independent check of 0.5, in 8 runs of 8.

A partition was salvaged from a replica that had missed a split. Both lost nodes returned, kept the split's second piece, and elected a leader. A replica then began to move to one of them, and never arrived. When the real leader fell silent, all 40 strong reads returned the value from before the salvage, and 40 acknowledged writes were lost.

## The cause

[D183](d183-a-lost-pair-serves-again.md)'s fix assumed that no router would learn of the lost nodes again, and that their replicas would soon be deleted. Neither held.

- The survivor never knew the piece, so it couldn't tell them. Control deleted only replicas that had no leader.
- The move made the node a member. Routers probe all members, and took any `DONE` for proof of leadership. That is sound for a leader that is merely behind, which needs a majority for whatever it says. This one had a majority.

## The fix

A salvage already raises the generation by 2^20. So two descriptors show whether one lies between them (`Descriptor.Overrules`), in data of earlier releases too.

- A router takes every reply from an overruled replica as *unknown*. A replica already sends its route whenever its generation isn't the request's, so an ordinary reply costs one check of an empty list.
- Control deletes an overruled leader, which tells its followers. It asks that node for full reports until the leader is gone, since an order can be lost. It does so only after [a salvage that it has recorded](d1303-a-false-map-deletes-the-true-leader.md).

**Not chosen** (reasoned): refusing every answer of a lower generation. A partition whose disks have all gone back, on an operator's word, would never serve a router that had seen its later generation. And a follower can apply a split a moment before its leader.

**Tests.** `TestNoAnswerCountsFromAReplicaThatASalvageHasOverruled`, `TestALeaderThatASalvageHasOverruledIsDeleted`. `TestAnOverruledLeaderAndItsFollowerEndOnControlsWord` holds the node's half, which needed no change.

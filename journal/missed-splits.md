# A missed split: the stale replica yields

## The problem

Partition P splits into P and Q while node X is down. Later P moves, and loses two of its three nodes. Q has X and one other up, which is a majority, and didn't serve.
X still held the old P, with all the hashes. Replicas on one store never overlap, so X refused Q's snapshot until P's leader had told it of the split, and P had no leader.
That broke promise 8, and [the simulation excused it](proof-of-the-latest-disk.md).

## Options

Only the last was built. The others fail on a case, not on a figure.

1. **Have Q's leader pass on P's log.** Its node may no longer have P. In the case above it doesn't.
2. **Give up only Q's hashes, and keep the rest.** The stale replica would then apply its log around a hole, and so would the pieces and merges that come of it.
   Applying, forgetting request IDs, snapshots and merges would all have to respect the hole.
3. **Remove the stale replica.** It is still a voter of P. Without it, P needs both of the others.
4. **It gives up its data and its log, and keeps its promises.** It is then an uninitialized replica, a state that the code already has, and P's next leader sends it a snapshot.

[An earlier review](review.md) turned the last down, because it deletes a copy of P's hashes just when the other two are dead. But that copy lacks a committed entry, so it can never lead,
and no command makes a partition of one disk. It was of use only to someone who would dig old items out of the store's files by hand. That is the price.

## Why it is safe

X has been offered a snapshot of Q whose generation is higher than that of X's P, and which overlaps it. So P has lost those hashes by a committed split, or has been merged away.

**If X's log lacks the split**, a majority committed it without X, and each of those holds every committed entry that X does. No write depends on X's copy, and X can never be elected with this log.
What X can still do is vote, and be counted on:

| what X has promised | how it is kept |
|---|---|
| its term and its vote | They stay in its record. Nothing is answered until that is synced |
| to elect nobody who lacks an entry that it has acknowledged | The end of its log stays in the record as a *floor*, for good. It votes for no log that ends earlier, doesn't campaign below it, and gives it to replicas that are recovering |
| not to desert a leader that mints | Its grant is kept |
| to heed no replica that it knew to be removed | It keeps its descriptor |

The floor blocks no good candidate. Take the entry that committed the split, in its leader's own term. Had X's log ended in a later term, or at that entry or beyond in the same term, it would hold the split. So every log with that entry is above the floor.
A leader that believes X still has its entries is made to start a new term, as it is by an old disk.

**If X's log holds the split**, unapplied, X may be half of the only majority that ever had the pieces' data, and must apply it instead. But a logged split may also have been overwritten, and Q may be a piece of a piece.
So a partition's state now names its last four *ancestors*, each with the positions of its last eight splits. If P is among them, X applies what those positions prove to be committed, and yields only if none is in its log.
If P is not, X yields only if its log holds no unapplied split at all.

**Merges.** A frozen replica never yields while the left side beside it has data, since that may have logged the COMMIT. The left yields first, by the same rules: the snapshot shows that it is stale too.
If the snapshot is of the joined partition itself, it proves the merge, and replaces both as before.

**When.** Yielding costs a snapshot of P, where the log would have cost a few entries. So X yields only once it has stood in the way for 2 s without applying anything, and not while it follows a leader:
the two are a majority, so the leader has the split. That doesn't hold during a move or after a freeze, and then only the 2 s count.

## How it was checked

- Five stories in `internal/node/shard/yield_test.go`. Each of six parts of the rule was taken out in turn, and a story failed each time.
- 2,400 seeds with machines that stay down, without this excuse and without the one for the pool: 15,013 probes served, none failed. **Only one replica yielded in them**, so they say little about safety.
- So the rule was also run with no patience and no regard for a leader, in 2,700 seeds of three families. 1,953 replicas yielded, and no promise was broken.

Not run: a yield on real processes.

## What is left

X waited if it had logged a split that it couldn't place, and lists of four and eight could even [lose data](bugs/d1-logged-split-deleted.md). A lineage has since replaced both.

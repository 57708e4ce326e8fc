# D1: a replica that had logged a split deleted the last copy of acknowledged writes

**How it showed.** a and b commit a split, and b stops before it hears so. c, far behind, skips the split by the first piece's snapshot, and has yet to get the second's.
Then a's disk is lost. b should apply the split. It deleted the second piece's data instead, if the first piece had since split eight more times, or had been merged away.

**Cause.** A descriptor listed its partition's last eight splits, and b took "not listed" for "not committed". The proof of a merge that `merge.EndedBy` makes listed no later split at all.

## The fix

Absence from the list is now proof. A descriptor's *lineage* lists each split that it comes from, through any number of splits and merges, until that split is *settled*:
each piece has committed an entry that was proposed after the split was applied. A majority then has each piece's data and knows of the split, so a replica that is still in doubt isn't needed.
[`lineage`](../../internal/node/lineage/lineage.go) has the rule. Snapshots, removals and yields all ask one function, `mustSplitFirst`. Tombstones, range tombstones and `EndedBy` carry the lineage.

- A new piece is settled by the first entry in its log. The first piece keeps the old log, where entries may have been proposed before the split was applied, so its leader logs one more.
  Without that the write is lost when c has [yielded](../missed-splits.md) the first piece and b then does too.
- A leader that proposes a split, a move or a step of a merge drops what its own store shows to be settled, but for the last four entries.
- The separate list of four ancestors in a partition's state has gone.

These were only reasoned about, and lost:

| instead | why not |
|---|---|
| A longer list | It makes the loss rarer. |
| Keep the data whenever a split can't be placed | A split that was never committed then blocks its replica for good. |
| No further split until the last has settled | It holds up splits for heat just when a node is down. |
| Forget a split once every voter has applied it | A voter that skips it by snapshot, or is replaced, never does. |

## What it cost

- One more log entry for each split. A descriptor has about 100 to 200 bytes of lineage, by its fields' sizes, where it had up to 60. Routers and control hold those too.
  A split into many pieces adds 20 bytes for each to every one of them, until that next splits, merges or moves. With the most, 64, that is 1.3 KB, in a state that is written with each batch of entries.
- The lineage has no fixed bound. An entry stays while a piece has no majority, or while no leader is on a store that knows of the piece. In 40 splits and 40 merges it never had more than five.
- A replica that is more than four splits behind may now take snapshots, where it would have applied a logged split.
- A split that 0.2 proposed is listed as 0.2 did. A replica that was stopped with one logged, and can't place it, keeps its data [until it has heard what became of the pieces](h4-piece-waits-for-its-parent.md#a-split-that-02-logged).

## Tests

`TestALoggedSplitIsAppliedHoweverManyFollowedIt`, `TestALoggedSplitIsAppliedThoughItsPartitionHasBeenMergedAway`, `TestALoggedSplitOutlastsLaterSplits` and `TestALoggedSplitOutlastsAMerge` showed it.
`TestAnUnsettledSplitOutlastsAnyNumberOfSplitsAndMerges`, `TestASplitIsListedUntilItsFirstPieceIsSettledToo` and `TestNothingDeletesAReplicasDataAheadOfACommittedSplit` each fail with a part of the rule taken out.

Two older stories kept the news of a commit from a follower by dropping appends that have no entries. The entry that settles a split carries that news too, so they now drop by the commit index:
`TestReplicaAppliesALoggedSplitBeforeGivingUpItsData`, and `TestAPieceDoesNotWaitForSnapshotsThatItNoLongerNeeds`, which must also hide the piece's lineage. What they assert is unchanged.
The first turned out to pass with the guard taken out, and had before this change too: c caught up from the log, and so had both pieces. It now checks its premise, and fails without the guard.

## Attacked, and held

- 10,000 random runs of splits, merges, moves and crashes, in which only one settled entry stayed listed. In 7,000 of them replicas also yielded after 5 ms, and each "settled" was checked against how many stores had ever had the piece.
  Nothing was lost. No lineage had more than seven entries, nor more than six in 1,000 seeds of the simulation.
- 15 clusters of a real 0.2 were split, merged and moved under load with one node down, killed, and started with this release. Each became whole, and its history was linearizable.
- `mustSplitFirst` reads the unapplied part of the log, on the shard's goroutine, for each offer of a snapshot and each proof of removal. That is mostly a few entries. It was not measured for a replica whose disk is stuck.

# Merging partitions

## The problem

A packed opening left 20 or more partitions behind for good, so a table would reach its limit on splits after some 55 of them.
Undoing a split is harder than making one. A split is one entry in one log. A merge needs two logs to agree on one decision,
and on each store two replicas that apply at their own pace.

It also had to keep a promise that the stores we learned from don't make here: a majority serves without help, even if the third
member dies for good at the worst moment. And any disk may be an old copy.

## The protocol

Only the last of these was built. The case against the others is reasoned, not run.

- **Freeze, wait for every replica, then commit or abort on the left**, as CockroachDB does. It has a thaw, so the right must learn of an abort
  from a group that may have split or moved since, and must tell that from a commit followed by a split at the same hash. Waiting for all three doesn't make the commit safe to apply
  here either: a store can come back with an old disk, replay the left's log, and find no frozen replica.
- **Carry the right's last entries in the commit**, as TiKV does. That helps a replica that is a little behind, but not one that is far behind or absent, so it needs the fallback too.
- **Freeze both, and found a new group**, as a split does. The left would stop serving as well, and two groups would die instead of one.
- **Decide in the right's log, and never thaw.** The left logs PREPARE, which only stops it from splitting or moving. The right's next change decides: a FREEZE
  means commit, and anything else means abort. There is no timeout and nothing to undo, and any later descriptor of the right says which it was.

Three things followed from that choice.

**Logging the COMMIT is the vote.** A follower cuts an append short at a COMMIT unless the frozen replica is beside it. So a committed COMMIT is held by a majority that has both sides' data,
and nobody has to wait for the third. That one tells the leader, which cuts its log, and Raft then sends a snapshot by itself. To spare it that, the leader waits up to 100 ms for all to know of the FREEZE.

**The groups exchange no messages.** They are on the same three stores, so each leader reads the other's applied state from the replica beside it.

**A dead partition needs no new kind of proof.** Its last descriptor has no members, so it removes every replica by the rule that moves already used. A replica
stays, though, while the left beside it has yet to catch up. Otherwise: A applies the COMMIT, tells B that the right is gone, and dies; C has the entry but doesn't know it to be committed; and B can never log it.

| what | how it carries across |
|---|---|
| request IDs | They are filed by hash. The two clocks have nothing in common, so what the right had left to wait is counted from the COMMIT |
| expiry, counts | The earlier date, and the sums. A census that was under way goes on into the other half |
| tokens | They belong to the table on a node, and stay. The right's lease ends when it proposes the FREEZE, and it proposes none while it is [minting ahead](minting.md). The left mints for it from the COMMIT, so the slice of those few milliseconds is lost |
| split credit | The sum, and one for the partition that went |

## Tombstones

A store kept a tombstone for every partition that had left it, and with merges that grows without end. Dropping them after a time is unsafe: a replica that was away calls for votes, a store that has forgotten the
partition starts an empty replica and gives one, and the two serve stale data. `TestACollectedPartitionStaysDead` plays that.

A partition holds its first hash for life. So any newer descriptor with another ID that covers that hash proves it dead. Control names such a descriptor, and the store keeps it in place of all the tombstones that it covers.
One generation for the whole table would have been smaller, but would also have barred live partitions that seldom change.

## What the simulation found

It merges in every seed, about 13 times. None of the first 8,000 seeds gave a wrong answer, though [a later one did](#a-collected-tombstone-let-an-acknowledged-write-be-lost). Five bugs left something stuck, and the last ended a process:

| found in | what | the fix |
|---|---|---|
| 1 of 4,000 seeds | The only store that had applied the COMMIT came back with an old disk. The other two had restarted, and wanted control's word on the right side. Control knew only that it was gone | No move can follow a FREEZE, so a frozen descriptor needs no such word |
| 2 of 4,000 | A move to a node whose last disk was still a member put two voters at one address. Control never orders that, but the simulation's new script did | The leader refuses it |
| 3 of 250 | A late message started an empty replica, and its sender then collected the tombstone that would have ended it | A replica that finds no descriptor in 10 s is dropped |
| 1 of 3,000 | The left prepared a merge with a neighbour that was dead, and didn't know it. We had reasoned that a dead right side could only mean that this very merge had committed | Abort. If it has committed, the ABORT comes second in the log and does nothing |
| 1 of 1,000 | A follower woke from a pause and went on following a leader whose store had forgotten the partition | A store that knows nothing of a partition doesn't lead it |
| 1 of 300 that share reads | The right's leader was dissolved with a sync outstanding. Its end made Raft look for an entry in the deleted log | A retired replica hears of no sync |

The planted bug, a COMMIT that doesn't wait for the FREEZE, lost an acknowledged write in 28 of 60 seeds, and 35 times in one torture with each fault once.

## The policy

Control decides, since the moves are its to make, and it remembers no plan.

- **Which boundaries go.** Merging whatever is cool as far as it fits would cross the table's first boundaries, and leave remainders too wide to join anything. So the boundaries that stay are chosen
  first, by width alone, from the left. That gives back exactly the first ones, in whatever order the pieces cool.
- **When.** A timer for each boundary flaps on bursts: twenty pieces at a quarter of the ceiling are cool in pairs, merge between two bursts, and split at the next. A timer for each original range never
  tidies one that has a key which is always hot. So each partition has its peak over the window, and peaks add up. Both rivals were only reasoned about.
- **How cool.** The first guess was 60% of the ceiling. But a table that uses all its budget evenly puts 50% on each partition, and the peaks of its pieces add up to more than that. It is 75%.
- **Operators' splits merge too.** Keeping them would need a mark on each boundary, and `heatsink:reshape` already says to leave a table alone.

## A hundred openings

`bench season --calm 3s --cooling 8s --pin cluster` at the commit that made splits [bolder](bolder-splits.md), once, on a machine whose other work kept 27 of 32 cores busy. Counts can be trusted, and latencies can't: the calm p99 was 46 ms.

| openings | most partitions | left afterwards | s from the surge's end to the last merge | hot keys' % of the room | tombstones | catalog, KB | MiB: control | routers | nodes |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 to 20 | 27 | 20 | 6.3 | 99.8 | 115 | 418 | 393 | 421 | 1,916 |
| 41 to 60 | 27 | 20 | 6.3 | 100.5 | 149 | 688 | 411 | 438 | 2,998 |
| 81 to 100 | 27 | 20 | 6.6 | 99.8 | 169 | 616 | 412 | 438 | 3,496 |

These are medians, but the table was back at its 20 partitions after every one of the hundred. All 6.8 million answers were right. Four of 2.8 million requests for keys that weren't hot went unserved, none of them while partitions merged.
Bystanders' p99 through merges and moves was 1.07 times calm, with an interval of 0.91 to 1.21, so this run can't tell whether 1.1 is met. Time to room was 0.8 s in the median opening, and 1.25 s in the worst.

The nodes' memory was still rising, more and more slowly. The table took about 1.6 million new items meanwhile, going by its rates, and six caches of 256 MiB were filling, but no season without surges was run to show that this is all of it.
What was shown: 3,000 splits and merges on three shards in one process left their heap between 1.4 and 2.5 MiB, with no trend.

Six openings on twelve cores of their own, where the calm p99 was 4 ms, refused nothing. The ratio was 0.86, with an interval of 0.49 to 1.53, and the longest wait through a merge or a move was 30 ms.
The slowest had waited 25 ms at the node. Whether that was a handover or a freeze was not traced. Six openings are too few for the catalog and control's memory to level off.

## A collected tombstone let an acknowledged write be lost

Found by the simulation, in one seed of 24,000 (405178, before the fix). A partition was merged away by two of its stores, and one of them then collected the tombstone. The other came back with an old disk,
asked the voters what it had forgotten, and was told "nothing" by the first. That answer is meant for a lost disk, and then control's word settles it, but control hadn't heard of the merge.
The old disk elected the third replica, which had missed everything, and the two served a dead partition.

The range tombstone had the proof, but a recovery request didn't say which range it meant. Now it does, and a store with range tombstones doesn't answer one that can't say.
`TestAnOldDiskAndALaggardCannotReviveACollectedPartition` tells the story.

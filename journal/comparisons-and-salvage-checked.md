# Comparisons, salvage and repairs, checked on real processes

A tester who had written none of them tried to break [the comparison of replicas](comparing-replicas.md), [salvage](doubtful-writes.md) and [repairs beside refills](repairs-side-by-side.md), at `f3c8ef48`, by following the runbooks.
Several clusters shared four cores of a busy machine. Each case ran once unless it says otherwise, and the scripts were not kept.

## Found, and fixed

- [H440](bugs/h440-a-salvage-misses-a-moves-newcomer.md): a salvage took an old copy and deleted the latest, if a move had ended unheard.
- [H441](bugs/h441-replicas-that-are-down-agree.md): `compare` and `disputes` said that all was well while a disputed partition's nodes were all down.

## Comparisons

To plant a gap, we put back a stopped node's earlier items, with their entries for local indexes and expiry. That made 900 items of 1,500 changed, missing or extra, three of them of 300 KB. The table had both kinds of index, a time to live, shared reads and combined writes.

| case | result |
|---|---|
| The gap on one follower, or on the leader and a follower. Two runs of each | Exactly those 900 were disputed. |
| Gets, batches, queries of the table and its local index, transactions, condition checks and puts. They were repeated after a refill, a node's death and its replicas' move, and in some runs after a split, a merge and a salvage | No disputed item was served. No other item was refused. |
| Hot loops on disputed items, through shared reads and combined writes | All were refused. They count towards their partition key's heat, so under a ceiling of 500 a sibling's hot loop was throttled with them. |
| `choose`, for the old copy and for the new, after some copies' dates had passed | The table, both indexes and all counts were right, and just the chosen copies that were due expired. |
| A backup that began during the dispute | It waited, and restored the chosen copies. |
| 6,000 differing items, with puts and transactions on them during the pass | The 1,267 acknowledged writes survived, and the other 4,733 items were disputed. |
| 8,024 differing entries of a global index | Its scans were refused until it was made again, and then it was right. |
| 0.4 rolled to this build under load, with restores before and during the roll, and a kill just after `upgrade --finish` | `status --check` passed within 10 s. No stretch differed then, or in 30 s of passes with kills, splits and merges. |

## Salvage

| case | result |
|---|---|
| Ten writers, with combined writes and transactions, and all three nodes killed. The leader survives | Six writes were listed. `--drop` left exactly the acknowledged counts, and the undo put the listed ones back. |
| Two survivors: an old replica that had missed a split, and the newcomer of one piece | That piece came from the newcomer, with every write, and the other from the old replica. A kept write was undone. The replicas then agreed. |
| The same, but control missed the move | H440. |
| This command with 0.4's control, or with its node | It changed nothing, and named what to upgrade. |
| 0.4's command with this control, and 0.4's control with this node | Nothing changed. 0.4's command waits 30 s and gives no cause. Once control and the survivor were upgraded, the salvage kept every write. |

## Repairs

Seven nodes held 150 partitions and their index, with snapshots limited to 1 MiB/s, under counters, transactions, splits, merges and comparisons. For 100 s, one node after another returned empty while a second crashed. Then the first got its old disk back, or all nodes rebooted.
Control ordered 701 refills to other nodes. In a second run of 60 s, the second node stayed down past its grace, and the outcome was the same. The cluster was healthy again each time with no command. All 15,664 increments of the first run were there once, and no stretch differed. Reading `replaceLearner`, `raftSteps` and `Member.refills` found nothing.

## Not tried

Power cuts that lose unsynced writes, network cuts, full disks, a node that dies for good during a refill, and a salvage after the catalog is lost.

One gap was only reasoned. A salvage voids a dispute that its survivor has logged and not applied, and that survivor's copy is then served. It takes a survivor that stops within milliseconds of the finding, and two lost disks.

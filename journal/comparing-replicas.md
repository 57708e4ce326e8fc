# Comparing replicas

**The problem.** Nothing compared a partition's replicas. A store that 0.2 wrote can have a gap that no check of its own can show ([K10](bugs/k10-a-node-doesnt-notice-a-data.md)), and a machine that is restored with its memory can leave two replicas with different items at one index ([K8](bugs/k8-old-disk-with-its-mark-loses-a-write.md)). Which answer a client got then depended on which replica led, and the next move copied one of them over the other. An independent tester pointed out that the other replicas could show the gap.

## The design

The leader logs a command that names a key. Each voter takes a view of its disk as it applies that entry, hashes about 1 MiB of items from that key on in a background job, and sends the leader the digest and the key at which it stopped. Replicas with the same items stop at the same key, so nobody needs to know beforehand how dense a range is, and a partition key of 10 GB is no special case. The next command names that key, which also records the progress. See [`compare_leader.go`](../internal/node/shard/compare_leader.go).

If the digests differ, the next command asks for the items themselves, 128 KiB of them. For those that differ the leader logs **all the copies**. That entry files them on every replica, and puts a marker of two bytes in the item's place, and in the place of each copy's entries in local indexes ([`dispute.go`](../internal/node/partition/dispute.go)). Whatever comes to the marker is refused. An operator's choice is one more entry.

So the replicas are alike again at once, and the difference has become ordinary data. That one idea is why failovers, restarts, splits, merges, moves and snapshots needed no code. A backup can hold only one copy, so it is held up.

The comparison never replaces a replica. It has no proof of which is wrong: a snapshot can have made the bad copy the majority. Checksums and the chain of writes are such proof, and already cost a node its store.

## Options (reasoned, not built)

| option | why not |
|---|---|
| The majority wins | After one move from a bad leader, it overwrites the only good copy. |
| Control collects and compares the digests, as first planned | An item can be written between the look and the verdict, and only the leader knows which were. Control would also keep a cursor for each partition, and carry users' items. Now it only counts two flags in reports that it gets anyway. |
| Leave each replica its own copy, and list the refused keys in the partition's state | The state is written with every batch, so the list must be short, and a gap can be long. Every move and snapshot would have to be forbidden, though a dead disk can't wait for an operator. |
| A digest that every write keeps up to date | It sums what the log said, and not what the disk holds. It can't be split either. |
| One view and one digest for a whole partition | The view would pin a gigabyte for minutes, a new leader would start again, and a difference would need a search. |
| A hash for each item, always | For items of 100 bytes that sends a third of the data. |
| Hash every family of keys | A difference in a record of a request ID has no key to refuse, and those go in minutes. Entries of local indexes and of expiry are written in the item's own batch, so a gap takes both. |

## What could go wrong, and why it doesn't

- **A write after the lists.** Disputing that item would bury an acknowledged write under old copies. The leader notes each item that it logs a change to, from the command on, and leaves those and locked ones alone. The pass gets beyond a key only when it has seen the replicas agree there.
- **A write that was evaluated on the leader's copy** and is logged after the dispute. The dispute raises the fence, which voids it. Bystanders' writes are then evaluated again, and not refused.
- **A view that changes.** Pebble's ingestion of a snapshot can remove keys from under an open view. So a replica that has installed one, or changed its range, sends no answer.
- **A view of half a batch.** A replica applies several entries in one batch. It ends the batch at the command, with its applied index, so a crash can't leave effects without it.
- **A row's stored size** is worked out by each replica in a restore, and two releases might disagree. It is left out of the digest.
- **An entry of a global index** also has a locator, which may differ too. A choice could leave an entry that no later change finds. So the table's next change to it ends the dispute, or the operator makes the index again.

## Who owes a pass

`status --check` must wait for the first pass over old items, and must not wait in a new cluster, or during the upgrade's own steps. A partition decides when its log first holds level 5: it owes a pass if it has ever had an item. A new partition's first entry bears that level, so it owes none, and control needs no record. Below level 5 nothing is owed.

Later passes go by the date of the last, in the replicated state. The partition's own clock would not do, since an idle one that changes leaders never logs its time. A shard looks for due partitions once a minute, so no idle group has a timer. Its leaders take turns by the stretch.

At full size each node reads 0.4 MB a second (calculated), which is an entry every two or three seconds. An idle small partition logs two entries a week.

## What it doesn't catch

- A difference that a write, a move or an expiry has erased before the pass came to it. A conditional write on the leader's wrong copy makes all three alike. If that happens between the digests and the dispute, it still shows in the log and in `heatsink_node_differing_stretches_total`.
- Damage to an index's entry alone, beside a sound item.
- A backup that was taken before the difference was found has the leader's copy.

## Measured

On three nodes that shared four cores with their load, on a machine that was busy with other work, so all times are rough.

| what | result |
|---|---|
| A pass over 150 MB in 81 partitions, idle | 1.8, 1.0 and 0.9 s |
| The same, over and over, beside three quick tournaments at 1,280 requests a second | 4 to 6 passes in each. No bystander was refused, no answer was wrong, and none of 2,784 stretches differed |
| Bystanders' p99 in those surges | 5.8, 5.0 and 10.8 ms, against 5.1, 3.6 and 8.3 ms in the runs between them. So a pass may cost a third, on cores this few; the machine's noise was as large |
| 20,000 items, 20 of them of 390 KB, different on all three replicas | All disputed in 2.4 s, saved in 3.3 s and chosen in 23 s. Both indexes then had just the chosen entries, and the backup that had been held up finished |
| 15,093 writes under the same partition keys meanwhile | None refused, and the slowest took 82 ms |

Two faulty seeds in five of the simulation order a pass every 300 ms, and fail if any two digests differ. None did. With the view taken before the batch is ended, as a planted bug, at least four of the first 20 seeds fail.

**Mistakes on the way.** A digest first read eight sweeps' steps, each of which can end on a large item, so a stretch could be 3 MB. A choice first took each copy's index entries off the counts, which had never included the markers: `heatsink tables` showed 10,642 entries of 20,001 until the census.

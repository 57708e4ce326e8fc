# Feeding global indexes

## The problem

A global index is hashed by its own key, so an item and its entry are in different partitions, and no one log entry can change both.
A write must not wait for the index, or need control. In DynamoDB one hot index key throttles the whole table, and here it may cost only its own writers.
And the index may never go back, though leaders are deposed without knowing it, batches arrive late, and both tables split and merge.

## What was built

A write files a record for each index key that it touches, under *(table, hash, sequence number)*, in the same batch as its item ([`changelog.go`](../internal/node/partition/changelog.go)).
A record says "under this key, this item now has this entry", or "none". It doesn't say what the item had before, so any record stands in for all earlier ones.
The leader keeps the latest of each in memory, in a queue for each index key, and sends batches every 10 ms ([`feed`](../internal/node/feed/feeder.go)).
The index's leader looks up the entries that they replace, and logs all the batches that it has as one command. About once a second the table's leader logs which records can go.

## Why an index never goes back

No clock has a part in this. Take one item, one index and one key of it.

1. **Each partition of the index keeps one number**, the highest *epoch* of any batch that it has applied, and it applies no batch of a lower one. A split copies the number, and a merge takes the larger. So for each index key it only rises.
2. **Each partition of the table keeps an epoch too**, through splits and merges in the same way. A leader first applies all that its predecessors committed, and it sends only under a higher epoch that it has logged itself.
   It does the same after a split or a merge. A deposed leader can log nothing. So no two leaders ever send the item under the same epoch, and the later one has the higher.
3. **One leader has one batch under way for each key.** It sends the next only after a receipt that says for certain what was applied. If none comes, it logs a higher epoch first. A timeout thus decides only when to move on.
4. **A leader sends the latest state that it has applied.** Records are deleted in the order in which they were filed, so a successor never finds an old one without the one that replaced it.

Of two batches that hold the item, the one with the later state therefore either has the higher epoch, or was sent after the other had been settled. In both cases the earlier can't be applied after the later.
A record is deleted only once it has been applied, or a later one has replaced it. So once writes stop, the index equals its table.

**Across keys.** When an item moves to another index key, its new entry is held back until its removal from the old key has been applied. So it never has two entries, and a reader who has seen the new state can't find the old one under the old key.
The price is that it has none for about 10 ms, or for as long as the old key is behind. A key that the item entered and left before anything was sent is skipped, or an item that changes its key all the time would never be shown.

The argument assumes that the transport never repeats a message, which holds for all messages between nodes.

**What it costs.** The index doesn't know which source an epoch belongs to. So when one leader raises its epoch, each of the others is refused once, logs the higher number and sends again. That is one small log entry and about 20 ms, for each partition that has something to send.

## Options that lost

These were only reasoned.

| option | why not |
|---|---|
| A sequence number in each entry, and tombstones for those that are removed | A tombstone can go only when no late batch can come, and only a clock can say that. A leaderboard would leave one for each update |
| A sequence number for each source partition, in the state of each partition of the index | The state is saved with every command, and would be 200 KB beside a table of 10,000 partitions. If the list is cut short, slow sources can be refused for ever |
| Feed from routers, which can route already | They hold no state, would have to agree on who feeds what, and would poll. A leader hears of each change as it applies it |
| Records that name the old entry, so that the index reads nothing | After a failover nobody knows which of 100 scores was sent, so all 100 must be deleted. Repeated batches would also spoil the counts by which partitions split. We pay a second small key for each entry instead |
| One record on disk for each item and key, overwritten in place | Applying reads nothing, so the deletion of a delivered record could remove a newer one that was logged just ahead of it. Streams also need every change, in order |
| A backfill that goes through the log of changes | Each item would be logged, filed and deleted on three more replicas. Its entries can be made again, so only the position is logged |

For Streams, a record would need the whole item, and could be deleted only once the stream had it too. Nothing else about the log would change.

## Who is refused

The index's leader admits each key's changes as a run of small writes, so the index has heat, splits and a budget like any table. The budget pays for each entry, and the ceiling for the bytes that are logged.
What doesn't pay for a whole entry goes back as credit, so an entry of 100 KB gets through a budget of 5 in 20 s.
The table's leader decides from its own queues ([`limits.go`](../internal/node/feed/limits.go)). It refuses after it has evaluated a write and before it logs it, so a refused write leaves nothing.
A flooded key was at first either open or shut until the next review, 50 ms later, so its writes came in pulses at the flood's full rate. It now gets a ration, which is the room that is left in its queue ([what that gained](bugs/f13-slowed-neighbours.md#indexes)).

**Wrong guesses**, all found in the simulation, with 1,000 writes a second into an index budget of 300:

- *A refused change can simply be offered again.* Admission took each retry for a new request, and it serves keys that come once ahead of those that come again. Some nodes' changes starved for the whole run, and were 32 s behind.
  Random rests did nothing (32 s). Marking a retry as no news of its key brought it to 16–19 s, where the queue alone accounts for about 12.
- *Waiting longer for tokens would help.* At 200 ms in place of 20, that fell to 16 s, but cold keys beside hot ones were up to 1.8 s behind in place of 0.7, since a batch's keys go on together.
- *When the room is full, refuse all who feed a late partition.* Twenty hot keys filled it, and 16% of the cold writers were refused. Now a key with nothing waiting is refused only once keys like it have filled the room: none in the same run.

## Backfill

One partition on each node reads 512 KiB of items at a time, and sends their entries in portions of about a hundred. ([Steps and portions have since grown](cheaper-repairs.md#a-backfill).) A write to an item that has been read cancels that item's entry.
The index's nodes charge their [background budgets](background-work.md), and their receipts say how long to rest.

These runs had a million items and 500 other requests a second, with three nodes, a router and the clients on three cores of a busy machine. Each was made once, and adds to the one above.

| | took | others' p99 against calm, with its 90% interval |
|---|--:|---|
| Each step of 128 KiB is sent at once | 69 s | 4.1 (1.3 to 7.7), from 13.5 ms to 56 |
| Steps are sorted by the index's hashes and sent in portions, so they make a few full log entries and no burst of 60 nearly empty ones | 66 s | 3.5 (2.3 to 5.3), from 6.4 ms to 22 |
| The budget is charged for all three replicas. Its floor had allowed 10,000 items a second, nearly all that these cores could do | 72 s | 3.0 (2.0 to 4.5), from 6.6 ms to 19 |

Two more runs of 400,000 items gave 2.6, and 1.8 with the node's own [log](ring.md). So **the target of twice the calm p99 was not met on these cores**.
The first two seconds are the worst, at 3.5 to 7 times, because the budget starts at its ceiling. The nodes' heap was the same in both halves of every run.

## Checks

The simulation sees every write to every disk, and holds each entry to the states that its item had, in their order ([`index_watch.go`](../internal/lab/sim/index_watch.go)). One batch in 50 is delayed by up to 2 s. It found three bugs.
A node's message to itself went to the sender's shard, and not to the index's. And **a merge of the index kept only its left side's epoch**, so a late batch brought back an old entry, in one seed of 500.
In one of 2,000, a node that reported to control but was out of its reach kept a replica of a deleted index, which only the next audit would have removed.
Two more of those seeds failed by a fault of the check, which took an item from a deposed leader's disk after it had been deleted. It now goes by the states that it has seen.

| planted bug | seeds that caught it, of 50 |
|---|--:|
| A batch that is given up keeps its epoch | 22 |
| An entry moves before it is removed | 50 |
| Snapshots leave out the log of changes | 7, and 34 by a panic |
| A backfill doesn't wait for delivery | 10 |

## Figures

The simulation has 6 nodes and a ceiling of 500. The real runs are `heatsink bench index --rate=500 --players=10000 --nodes=3 --routers=1 --controls=1`, twice each, with the cluster and its clients on three cores of a busy machine. They are rough.

| | simulated | real |
|---|---|---|
| Lag in calm, p99 | 14 to 20 ms | 20 and 23 ms |
| A write's p99, against no index | | 1.24 times (0.87 to 1.77), which decides nothing |
| 2,500 updates a second under one key | all served, at most 36 ms behind | all served, at most 78 and 223 ms behind |
| 25,000 a second | 70% refused and the rest at most 3.1 s behind. No other writer was refused, and theirs were 13 ms behind at p99 | not run |

## What is left

- The bound on what waits is for each index on each node. Nothing bounds the sum over many indexes that are all down at once.
- A backfill stops on a node for as long as one partition of the index is down.
- If an operator brings back a partition of an index from old disks, nothing notices what it has lost. The index must be deleted and made again.

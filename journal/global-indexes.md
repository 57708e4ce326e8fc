# A global index in the catalog and at the routers

**Problem.** A global index is a hidden table that its owner's leaders feed.
Control has to make, change and delete two tables as one, through its own crashes, and when the catalog goes back to an old copy. That copy may lack either table, or have one that has since been deleted, and each of them catches up by itself.

## One record is the truth

**Decision.** The owner's record lists each index with its budgets, its stage and the ID of its hidden table. Everything about the hidden table follows from that, and one part of the controller makes it so.
It keeps no plan, and takes no step by a record that may be out of date.

| stage | the owner's partitions | the next step waits for |
|---|---|---|
| `ALLOCATING` | don't feed it | the hidden table to open |
| `BACKFILLING` | feed it | every partition's leader to say that it has delivered its older items |
| `READY` | feed it | a call |
| `DROPPING` | stop | all of them to have logged that. Then the hidden table is deleted, and only then is the name free |

Since partitions already log the owner's whole record, calls needed nothing new to take effect at most once, or to survive an old catalog. Three rules cover the rest:

- A hidden table that a current record names is taken back from the nodes without an operator's word.
- One that no current record names is deleted.
- If the nodes don't hold all of one that is named, the index starts over under a new ID. Its entries can be worked out again, so nothing waits for them.

| option, only reasoned | why not |
|---|---|
| The hidden table's record is the truth, and the owner's list is derived | One `UpdateTable` may change the table and several indexes. An old catalog could get back half of it. |
| A stored job for each change, as backups have | A second thing that an old catalog can lose or repeat. Jobs of an old catalog have been [a bug](bugs/d27-jobs-of-an-old-catalog.md) before. |
| Load a restore's items into the index too | Loads would need the log of changes and its bounds. A backfill afterwards needs no new code, and the table opens when that ends. |
| Have a copy from DynamoDB make the indexes with the table | DynamoDB keeps items that are older than an index and don't fit its key. Our table would reject them. So the copy adds indexes last. |

A call places its hidden tables at once, and doesn't leave that to the next step. Otherwise two calls in a row could each pass an access key's limit.

## Routers

A hidden table is cached like any other, under `TABLE/index/NAME`, so forgetting, rebuilt maps, announcements and the operator's calls came free. No client's name can have a slash.
But the fast path looks a name up *before* it checks it, so the lookup itself must refuse hidden tables.

**Reads of a hidden table are strong**, though clients may only ask for eventual ones. An eventual read is answered by whoever believes that it leads, and a leader that has been cut off would take the index back in time.
That costs a round of heartbeats for each read, which was not measured by itself.

**Routers don't decide whether an item fits a global index.** With control down, a router's list of indexes can be out of date for as long as that lasts, and it would reject writes for the sake of an index that is gone.
But a batch must be rejected whole. So the router sends the item that it suspects ahead of the others, and the leader judges. If the leader takes it, the batch goes on, and the request ID stops a second effect.

## What the tests found

The controller's test mixes calls, lost commands, crashes and returns to any earlier copy, 300 steps for each seed. Over 10,000 seeds it found:

- A hidden table was marked as deleting while the catalog was unsure of it. No record is issued then, so its partitions were never told.
- A table that was deleted while it was being created left its hidden table behind for good.
- In a few seeds, an older bug, of any table: if its creation was cut short, the catalog missed it, and one node's answer was lost, it was adopted as finished and never got its replicas. Adoption now waits for such a node if that is up.

On real processes, a third of all changes were never delivered. A node handed a message for its own address to the shard that had sent it, and no table had ever sent to another before.

The conformance suite showed one thing that DynamoDB's documents don't: of several indexes that an item doesn't fit, the error names the first in the alphabet, whatever its kind. ElectroDB 3.9.3, dynamoose 4.2.0 and OpenTofu needed no change.

Two tortures with every fault made 2,269 comparisons, and no index broke a promise. **Both failed all the same**, since 5 and 34 bystanders of another table were refused as `busy` after the fault `forgetful-majority`.
In the second, the outage's backlog took 2.4 s to drain, and 2 s are excused. They ran on three shared cores of a very busy machine. That fault alone didn't repeat it, in 8 times with the indexed table and 10 without, so it is not known whether the added load is the cause.

## What `bench index` showed

The figures are in [performance](figures-on-the-way-to-0.3.md#global-indexes). An index is far less behind than its targets allow, but all three targets for other requests' p99 are missed or unproven.

- **A flood.** Four writes in five are refused, yet the store's CPU goes from 7 cores to 14. Each refused write has been sent, admitted and evaluated, where an ordinary hot key's would have ended at the router. That this is what slows the others is a guess, with no profile behind it.
  Shedding by the index's key would work for puts alone, since an update's index key is in the stored item. It would have passed the benchmark, which uses puts, and left a real leaderboard as it is. So it wasn't built.
- **Memory.** The first check compared the heap in the two halves of a backfill as a ratio. It could hardly fail, since a node's heap is mostly ballast, so it now goes by megabytes.

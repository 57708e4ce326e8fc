# Local indexes

**Problem.** A table with any index couldn't be created. Local indexes come first because they need no second table, and they
force the parts that global ones will reuse: definitions, projections, checks of keys, reads, and [the shape of a change](change.md).
[docs/indexes.md](../docs/indexes.md) says how they behave. All timings here are from a machine with a load of 60 on 32 cores, and are rough.

## Decisions

**Entries are filed under table, index, hash and key.** The first proposal put the hash before the index, to keep one span for each partition.
A `Scan` of a sparse index would then step over the entries of all the others, and pay for none of them. The price of a span for each index is that a partition's spans now depend on its settings.
One caller made up a state with only a range in it, and would have left entries behind for ever after a snapshot. It was found by reading, and is now a planted bug.
Five fixed spans would have avoided that, but every table without an index would pay five range deletions for each snapshot.

**An entry that projects everything is a copy.** A pointer would make writes cheaper, and would often spare them the index altogether. But a unit buys 40 small entries,
and would then buy 40 random reads. The fetch below is that design, so it could be measured: a query of 100 small items took 1.9 ms by fetching and 1.2 ms from copies, with all data in memory.

**A fetch reads from a snapshot of the store.** Without one, a score that changes during the read would appear out of order, or the item would have to be dropped, and a top ten would lack a player.
Only reads that fetch take a snapshot.

**A filter on an attribute that isn't projected fetches.** The conformance suite has no such `Query`. Its PartiQL tests show DynamoDB rejecting a keyed read, and matching nothing in a scan.
Giving the right answer at the price of a fetch breaks no program that DynamoDB's rejection lets run.

**A collection's size comes from its partition's.** An exact size needs a counter for each partition key. Writes to different items of one key are evaluated side by side, and applying reads nothing,
so a counter would either put them in single file or need a merge operator in the store. But a key that passes the split size, 1 GiB, is split off until it is alone, and from then on the partition's size is the key's.
DynamoDB too gives only a range of whole gigabytes. The cost is that the limit of 10 GB comes late: each of up to 64 halvings waits for a census. That delay is only reasoned.

**A partition's bytes include its entries.** So splitting, merging, placement and the room for snapshots needed no change, and `TableSizeBytes` subtracts them.
The census counts an index from the items, without reading it.

**An item and its entry may have 400 KB together, for each index by itself.** DynamoDB's documentation can also be read as a limit on the sum over all indexes. The looser reading rejects nothing that it might accept.

**A write is admitted at the table's price, and again at its true one.** The router can't know what an entry costs, since that depends on the old item. So a cold key's write is evaluated twice.
Admission already remembers a busy key's price, and a guess for the others would refuse writes that need less. It was left alone because it doesn't show in the times below.

## Measured

One client of the AWS SDK for Go, one request at a time, three nodes and a router on three cores. Medians in ms, of 1,000 or 500 small requests and 100 or 50 large ones, in five alternating rounds.

| `PutItem`, with a new score each time | no index | one `KEYS_ONLY` | one `ALL` | five `ALL` |
|---|--:|--:|--:|--:|
| 100 B | 2.8 | 3.0 | 2.8 | 3.2 |
| 100 KB | 5.4 | 5.7 | 6.1 | 6.7 |

| `Query` | the table | `ALL` | `KEYS_ONLY` | `KEYS_ONLY`, fetching |
|---|--:|--:|--:|--:|
| 100 items of 100 B | 1.6 | 1.2 | 0.9 | 1.9 |
| 8 items of 100 KB | 7.5 | 7.5 | 1.1 | 8.3 |

Five copies of a large item add only a quarter, since the log and the network carry it once.

**A table with no index** logs and stores the same bytes as before. `BenchmarkWrite` evaluates and applies a write on the real store. Five alternating runs of each, in µs:

| | before | after | allocations |
|---|--:|--:|--:|
| put | 18.3 (17.9 to 19.1) | 18.7 (17.7 to 20.7) | 19 and 19 |
| increment | 22.0 (21.4 to 22.5) | 22.6 (21.4 to 24.3) | 31 and 31 |

The difference is within the noise. Each write allocates about 50 bytes more, for the larger structures.

**Hot keys still cost only themselves.** On a write budget of 500, one key or ten were sent 500 updates a second of 5 units each. All 200 bystanders' writes were served, with a p99 of 6.5 ms, and the budget was used in full.

## Checks

- A property test interleaves writes, expiry, splits, merges and censuses, and compares entries and counts with the items after every step.
- `TestSeedsWithLocalIndexes` sends two reads in three through an index, so they must be linearizable. Five times a second it also compares every disk's entries with its items.
  It is a family of its own, so that the other seeds play as they did. It has one item under each key, and no expiry.
  **Its first version was wrong.** It kept the other families' budgets and ceiling while its writes cost four times as much, so the table that is meant to have room was far over its budget. Two seeds of 50 then broke the promise that a
  steady key is written within 1.5 s. In one the key waited 3 s for tokens with no fault, and in the other it met three new leaders in a row, each with an empty ceiling ([F9](bugs/f9-bystanders-that-wait.md)). No index was wrong in either.
  The limits now grow with the price. The waits are real all the same: on a table that is over its budget, a steady key's writes can stand in line for 3 s, with or without indexes ([F29](bugs/f29-just-over-the-budget.md)).
- Every torture has a table with three indexes and time to live. Its clients compare each index with the table after every few writes, through paging, both directions and fetches.
  A run of all 35 faults on six nodes, at a ceiling of 60, made 247 such comparisons and found no violation. Nor did 150 seeds of the simulation, with a million reads through indexes.

| planted bug | simulation, 30 seeds | torture of two faults |
|---|--:|---|
| A partition's spans leave out its indexes | 30 | caught |
| A snapshot that skips a split leaves entries behind | 10 | not run: no client can see it until the range returns |
| Expiry leaves an item's entries | it has no expiry; two unit tests fail | caught |

The conformance suite (bf21d82) gives its shared table global indexes too, so they were taken out of its fixtures, and their units out of its expectations. Of the 87 tests in the files that touch local indexes or `Select`, without PartiQL and transactions, 71 then pass.
The other 16 each make, read or name a global index.
ElectroDB 3.9.3 and dynamoose 4.2.0 wrote, queried and paged through local indexes with only the endpoint set, and dynamoose created its own table.

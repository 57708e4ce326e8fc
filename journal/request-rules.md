# The exact rules for requests

The [reference](../docs/reference.md) says what a client may rely on. This entry keeps the thresholds and rare cases behind that, as they were in 0.3. They had made the reference 11,700 words long, and hid the few rules that a client must follow.

## Budgets

A table has a read budget and a write budget, each in units a second.

| billing mode | the budgets are |
|---|---|
| `PROVISIONED` | its `ProvisionedThroughput` |
| `PAY_PER_REQUEST` | its `OnDemandThroughput`, or control's `--default-budget` where that is missing |

`DescribeTable` shows the budgets that are in force as `WarmThroughput`. Changing to `PAY_PER_REQUEST`, or removing a limit with -1, never lowers a budget:
one that is over the default stays, as the table's `OnDemandThroughput`. To lower it, set that.

A write costs one unit for each KiB, or part of one, of the largest of three things: its item before, its item after, and its own request. That holds
also if its condition fails, or its update is invalid for that item. A request's size is its item or key, and each use of a name or value in its expressions. A read costs one for
each 4 KiB, before any projection or filter. Nothing costs less than one unit: not an eventually consistent read, not a read that
finds nothing, and not a write whose condition fails. Each item of a batch is priced on its own, and each item of a [transaction](../docs/transactions.md) costs twice as much. [Indexes](../docs/indexes.md#what-it-costs) add to the price of a write.

A request is *admitted* if its [outcome](../docs/reference.md#outcomes) is *done*. A write counts once, however often it is sent under its ID.
Each replay does cost its partition's ceiling as much as a read of the result.

A table is admitted at most 110% of each budget in any 10 seconds. Large items are no exception:

- **A request that costs more than 10 s of its budget is refused at once** as `table-budget`, and the message, which begins `This item is too large`, names the least budget that would serve it. So is one that costs more than 1.45 s of the ceiling, as `partition-ceiling`.
  That includes a read, an update or a delete of an item that was stored under a larger budget, and a page of a `Query` or `Scan` that begins with one. Raise the budget to get past it. In a batch it is left unprocessed, and the message comes once nothing else is in the batch.
  Time to live and backups cost no budget, and so are not held up.
- **Any other is served once the table has left as much unspent** within the last 10 s. After that long a calm it is served at once. On a new table, or after a change of leaders, that takes its price divided by the unused budget: 4 s for 400 KB on an idle budget of 100.
  It waits up to 3 s, and is then refused as `table-budget`. What has been saved is still there for its retry.
- **For up to 11 s after it, the table has less**, by about a tenth of its price each second. The item is admitted only if that leaves what ordinary keys have lately used. If a leader fails meanwhile, those 11 s begin again for its partitions.

`UpdateTable` changes the budgets of a running table. The table is `UPDATING` until each of its partitions has logged the change. If a budget was lowered it stays so
for 0.8 s more, while what was saved under the old one expires. Meanwhile the larger of the two budgets is the bound.
Time to live that has been turned off is `DISABLING` for as long, and items may be deleted until it is `DISABLED`.
Of two calls that change a table's billing at the same moment, or its time to live, one may get a `ResourceInUseException`, and then has no effect. Make it again.
After an election of control, a change waits about a second for the table's leaders to report. After control's machines have rebooted, [some calls wait for nodes that are down](../docs/runbooks/old-catalog.md).
After `DeleteTable` it is `DELETING` in the same way, and its name stays taken until it is gone.
A change of ordinary tags or of deletion protection leaves the table `ACTIVE`, and the call succeeds once a partition has logged it. If none has a majority, it gets a 500 after 15 s, and may still take effect.

## Splits and merges

A partition splits when its demand has been over 95% of the ceiling for more than half a second, if the budget could pay for more. Shorter pulses add up if their mean is over that too, and they are under 10 s apart. A `Scan` is no part of that demand, since it would visit every piece. A partition also splits when it passes
`--split-bytes`, or when its slice of the two budgets is over half the ceiling.

Neighbours merge when, for all of `--merge-after`, their highest loads add up to less than 75% of the ceiling. It makes no difference why they were split, so
partitions that you split yourself merge too, unless `heatsink:reshape` is `off` or [an event is announced](../docs/fairness.md#announcing-an-event). A merge never leaves a partition

- wider than those that the table's budgets, or its `heatsink:partitions` tag, call for;
- or with more than 75% of `--split-bytes`.

So a table returns to the boundaries that it was created with. Control first moves the replicas onto the same nodes. The merge itself copies nothing and refuses nothing:
requests for the upper partition wait for about two writes' time. A control process that has just been elected starts the wait for `--merge-after` anew.

## Shared reads

On a table tagged `heatsink:share-reads` = `on`, and for the keys of [an announced event](../docs/fairness.md#announcing-an-event), `GetItem`s of one hot item that are waiting together are answered by one read. So are the keys of `BatchGetItem`s,
and `Query`s of a hot key that have the same index, key condition, direction, `Limit` and starting key.
The ceiling counts only the reads that the leader makes, so one key's readers can pass it many times over.

- **Strong reads stay strong.** A client is answered only by a read that began after its request arrived.
- **Each client's read counts against the budget**, and has its own rights, projection, filter and `ConsumedCapacity`. A page ends just where it would have. If the budget can't pay for all who wait, the rest are refused as `hot-key`.
- **A hot item's readers wait for each other**, for as long as the ceiling needs to pay for one read from what writes and other keys leave of it. At a ceiling of 500, with 100 writes a second,
  that is up to 3 ms for each 4 KiB of the item or page. It is never set above 30 ms at the leader, and a quarter of that at the router: if so few reads still don't fit, some are refused. So keep what a crowd reads under about 40 KiB. Routers spread answers of over 4 KiB over up to three quarters of that wait again. Keys that aren't hot never wait.
- **Writes come first.** Shared reads leave them room.
- The key gets a partition to itself only if its neighbours use over a tenth of the ceiling, since only then does that shorten its readers' wait.

On such a table it is the read budget, and not the ceiling, that bounds the bytes which one key's leader sends.
A `Scan` is never shared. The tag takes effect as each partition logs it, and everywhere once the table is `ACTIVE` again.

## Combined writes

On a table tagged `heatsink:combine-writes` = `on`, and for the keys of [an announced event](../docs/fairness.md#announcing-an-event), the writes that are waiting for one hot key share a log entry. The leader evaluates them in order, and logs the last state of each item with every write's result.
The ceiling counts a unit for each KiB of that entry, and at least one. So a counter needs no sharding: at a ceiling of 500, one item takes over 10,000 small updates a second.

- **Each write is still its own.** It has its own condition, returned values and [request ID](../docs/retries.md#request-ids), takes effect at most once, and counts against the budget in full. Every kind of write can be combined, those of a `BatchWriteItem` too.
- **Ask for little back.** A write takes 17 to 30 bytes of the entry, besides what it returns, which is kept for retries. A result of up to 128 bytes that is much like the last, such as `UPDATED_NEW` of a counter, adds only a few. A larger one counts in full, so with `ALL_NEW` of a 1 KiB item, combining gains nothing.
- **Writes to different items of the key** share an entry too, but each item is logged in full.
- **A hot key's writers wait for each other**, for about 2.5 ms at a ceiling of 500. The wait grows with the item's size and the partition's other traffic, up to 30 ms. Keys that aren't hot never wait.
- Reads and indexes see an item as each entry leaves it, and not the states in between.

On such a table it is the write budget, and not the ceiling, that bounds how many writes one key's leader evaluates.

For both tags, a key also counts as hot during a burst of over 8 requests that together cost over 8% of the ceiling, and over 24 units.
If the ceiling refuses a hot key on a table that lacks one of these two tags, and the budget is above the ceiling, the error's message names the tag. So do `heatsink hot-keys`, the console, and each key's `WouldHelp` in `DescribeHeat`.

## Request IDs

**A table that has taken a deleted one's name**, by `CreateTable` or by a restore, refuses copies of the writes to that one, as `unreachable`. What else it refuses depends on how many writes
the old table remembered, which are those of its last 26 to 52 minutes. It can list about 32,000 of them, and each partition twice its share of that.

| the old table | the new one refuses | and stays `CREATING` |
|---|---|---|
| could list its writes | Just those, if they were signed before the deletion. | no longer than any other |
| had too many, had lost a partition, was deleted before all its partitions were made, or is in another cluster | Every write that is dated before the deletion, so a client whose clock is over 2 s slow is refused until it has passed that date. Writes that were dated over 2 s ahead are still listed. | until 3 to 5 s after the deletion |
| had too many even of those, or a partition with one of them among over two million, or took over 10 s to list them | Every write up to the date that the fastest of its writers' clocks showed at the deletion. | until 3 s after that date, which can be 15 minutes |

Any other write is a new write, whatever its ID. But a restored table also knows the IDs of the writes that its backup holds, so a retry of one never applies again.
One that may lack some of them [refuses writes](restored-tables.md) for 25 minutes.
After 41 minutes only the dates of the old table's writes are kept. They are refused for good, which matters only if the clocks are set back.

**Changes** to tables, tags, time to live, backups, access keys and nodes, and splits, merges and moves of partitions, have IDs in the same way, and take effect at most once.

- The same call under the same ID has no second effect, by [any access key](bugs/d254-retry-under-a-new-key.md), or for a split by the same one. It gets the first rejection, or else the table or backup as it now is. `CreateAccessKey` tells its secret only once: a repeat gets a `ResourceInUseException` that names the key.
- A `LimitExceededException` is not final: a retry that is signed in a later second is tried afresh. Copies of the earlier attempts get the same answer.
- A change without a signed ID is served by any router. It is refused as `busy`, after a second, if the same call has already been made with its date or a later one. A retry that is signed anew is served.
  Over TLS or with `--private-network`, an unsigned ID is as good as a signed one, and two calls with no ID that share a signature are both served if they come within 2 seconds.
- Control remembers a change for at least 41 minutes, and after that bars its date. One access key may have about 400,000 remembered, or fewer if others have many. The excess gets `LimitExceededException`.
- `SplitPartition` works with control down, so it is the table that remembers it, as it does a write. Over TLS or with `--private-network` that takes an ID. `RebuildMap` has none: a late copy only asks the leaders again.

## Retries

An application sees only its SDK's last attempt, so a retry is never throttled if an earlier attempt under its ID took effect. That holds through any router, across failovers, and for the items of a batch.
Before a router throttles a write that may be a retry, it asks the key's leader about the ID, which adds a few milliseconds to the refusal.

| the leader | the retry gets |
|---|---|
| has a result for the ID | that result. It takes no tokens, but beyond one ceiling's worth of such answers a second, it gets a 503 |
| has an earlier attempt that is still undecided | that attempt's result, or a 503 |
| has neither | the refusal. A retry has the same chance of being admitted as a first attempt, if its date or its SDK's count shows it to be later than the last that was throttled |
| can't be asked, or has disks too slow or too full to record its answer | a 503 |

Every write that has an ID is [checked](checking-every-throttle.md), even an SDK's first attempt, since a proxy may repeat it.
If your application's last answer is a 500 or a 503, or there is none, the write may have been stored: send it again under the same ID.

A client may time out as soon as it likes. Once its retry has been throttled, no attempt that it has hung up on is stored. A router sends on no write whose client has closed its connection, or the sending half of it.

That also holds behind a proxy that hides hang-ups, but for [two open cases](../docs/promises.md#where-the-promises-stop). To rule those out, have the proxy close its connection to the router when the client hangs up, and don't let it repeat requests by itself.

## Query and Scan

Where a page ends depends only on the data, the request and the table's limits. Load, splits, failovers and the caller make no difference. A page ends at the first of these:

- Its `Limit`, or the end of the data.
- The item that takes it to 1 MiB, counting as DynamoDB does: some 20 bytes and the sort key are added for each 3 KiB of an item.
  If the read budget or the ceiling is under 64, the size is instead 16 KiB for each unit of the lower one, but at least 32 KiB.
- Before an item that would take its price past 10 s of the read budget. An item that costs that much alone [is refused](../docs/reference.md#budgets), with the least budget that would serve it.
- The item that takes it to 4 MiB of JSON, or when its filter has done [enough work](../docs/compatibility.md#deliberate-differences).

`LastEvaluatedKey` is the key of the last item that was read. Only a page without one says that nothing is left.
An item that exists throughout a `Scan` is returned exactly once, and segments don't depend on partitions.
A page is not a snapshot: with `ConsistentRead`, each item is at least as new as the SDK's first attempt at the call.

A page costs a unit for each started 4 KiB that it read, however many partitions that took. The budget pays for it once, when it is sent, so a refused page costs nothing.
Large pages are served oldest first, from what single items leave, and wait for up to 4.7 s. A page that can't be finished by then is refused. The SDK's retry goes on with it, and keeps its place, if it reaches the same router within 30 s. A retry is known by its `amz-sdk-invocation-id`, and an `attempt` over 1 in `amz-sdk-request`.

One reader with an SDK's usual three attempts can scan on any budget that holds its items. Readers that run side by side take turns, and a full page is 2.5 s of a budget of 100, 4 s of a smaller one, and 8 s of a budget of 1.
So give a parallel `Scan` on a small budget about one attempt for each segment, and two more.

boto3's `StartingToken` and the AWS CLI's `--starting-token` ask for a page again and drop the items that they have given out. They can repeat items if that page has become shorter:
if the data has changed, as on DynamoDB, or if the read budget or the ceiling has been lowered to under 64.

With `IndexName`, a `Query` or `Scan` reads an [index](../docs/indexes.md).

## Batches

The items of a batch are sent side by side and admitted one by one. Those that are refused come back in `UnprocessedKeys` or
`UnprocessedItems`, as do reads past 16 MiB of items or 32 MiB of JSON. If all are refused, the call is.
While over about 16,000 of a table's items a second are being refused through one router, that router answers any batch that may be a retry with a 503, without decoding it.

Every item of a `BatchWriteItem` is written under the call's request ID, so repeating the call writes each at most once.
If the outcome of any item is unknown, the whole call's is, though the other items may have been written.
Any call with an ID, yours or an SDK's, may be a retry, if only by a load balancer. If it is partly refused, the router asks the refused items' leaders to log a *bar*, which shuts out every attempt under that ID that was signed up to then, or has as many items.
An item that an earlier attempt has written counts as processed. If a leader refuses the bar, the router asks again for as long as the call may last.
The call is unknown if a leader has another result for the ID, or can't be asked in that time, or has 2,048 such bars under way, or has full disks and has logged 256 in that second. You may send unprocessed items under a new ID at once, or under the same one from the next second on.
The exception is an SDK's ID, and any ID in an SDK's retry: since an SDK's clock can go back, the bar then covers every date, and the items need a new ID.
An SDK's retries are unseen, so **through an SDK always take a new ID for unprocessed items**. Under the old one they may be refused, with the first refusal's reason, until it is forgotten.

A batch is validated whole before any of it is sent, and one that is rejected has written nothing. A request ID that was misused, or has been forgotten, shows only at
an item's leader. If other items were written meanwhile, the call is unknown, and its message says why the item was rejected. An item that doesn't fit a [global index that has only just been added](../docs/indexes.md#limits) goes unprocessed.

## A process's threads and memory

Each process runs at most eight threads at a time, and between collections lets garbage grow as large as what is in use (on a node, a fifth as large), and up to 128 MiB more. `GOMAXPROCS`, and `GOGC` or `GOMEMLIMIT`, override that. A router adds three threads, so that its event loops never wait for one. On Linux 6.12 or later it also asks for time slices of 0.1 ms.

## Differences from DynamoDB, and their reasons

| | DynamoDB | Heatsink | why |
|---|---|---|---|
| A retried write | may apply twice | applies once, and returns its first result | That is one of the promises. It takes [a request ID](../docs/retries.md#request-ids), which some older SDKs don't send. |
| Who is throttled | every key of a hot partition | the hot keys | That is the point. |
| Unused capacity | is saved for five minutes | is saved for under a second | No 10 seconds may pass 110% of the budget. A table that lived on bursts needs a higher one. |
| A large item on a small table | is served from what was saved | is refused for good as `table-budget` if it costs over 10 s of the budget. One of 400 KB needs a write budget of 40, and a read budget of 10. One that costs over half a second of it may have to [wait until the table has left that much unspent](../docs/reference.md#budgets), and be sent again | The same. On a budget of 5, the largest item that can be written or deleted is 50 KiB, and the largest that can be read 200 KiB. |
| A very small budget | refuses what is over it | lets a cold key's request wait a little first | One player shouldn't be refused for arriving just after another. |
| `PAY_PER_REQUEST` | grows with demand | always has a budget. A table that had more than the default when it changed to this mode [keeps that](../docs/reference.md#budgets) as its `OnDemandThroughput`, so give such a table an `on_demand_throughput` block in Terraform | Every table has one. |
| An eventually consistent read | costs half a unit | costs a whole one | It goes to the same leader. |
| An unknown parameter | is ignored | is rejected | It stands for something that the client counts on. |
| A string that isn't valid Unicode: bytes that aren't UTF-8, or half of a surrogate pair | not established | gets a `ValidationException` | It has no form in UTF-8, and any stand-in would make two keys one. |
| A page | ends at 1 MB or its `Limit` | is [smaller](../docs/reference.md#query-and-scan) if the read budget or the ceiling is under 64 | A page is paid for whole, and must fit within 110% of the budget. |
| A partly refused retry of `BatchWriteItem` | lists unprocessed items | is a 500, to be retried, if a leader can't be asked whether an earlier attempt wrote one | They would be written twice: see [batches](../docs/reference.md#batches). |
| A write that returns attributes | needs only the right to write | needs the right to read too | Otherwise a writer could read anything. |
| `ListTagsOfResource` on a missing table | `AccessDeniedException` | `ResourceNotFoundException` | It is true, and it is what DynamoDB documents. |
| Time to live | deletes within days | deletes about a second late, plus 5 ms for each item of the partition that has yet to expire. A partition deletes at most about 1,200 small items a second, or 20 large ones | See [the journal](time-to-live.md). |
| `DeleteBackup` while the backup is `CREATING` | is refused | gives it up | A backup that can't be written keeps trying, and [says why](../docs/backups.md#when-something-is-wrong). |
| Changes of budget, billing mode or time to live | are rationed | aren't | Nothing is billed. |
| `ItemCount`, `TableSizeBytes` | are hours old | are as last reported, up to about 10 s ago, and estimates for a while after a split | |
| A hot key of a global index | throttles every write to the table | throttles [the writes that feed it](../docs/indexes.md#hot-keys-of-a-global-index) | A hot key costs only itself. |
| A global index's backfill | uses the index's write capacity | uses none | It is background work, which gives way to requests. |
| A filter on an attribute that a local index doesn't project | is rejected or matches nothing, to judge by what its PartiQL does | fetches the items, at [their price](../docs/indexes.md#what-it-costs) | It is the answer that was asked for. |
| An item collection's size | is estimated for each key, and limited to 10 GB | is [known from its partition's](../docs/indexes.md#limits), so the limit can come late | A count for each key would make its writes wait for each other. |
| Maps and sets | come back in any order | come back sorted | An item has one binary form. |
| `x-amzn-RequestId` | can be looked up by AWS | is random, and is not logged | Programs read it, so it is sent. |
| `ThrottlingReasons` of a `PAY_PER_REQUEST` table | name `MaxOnDemandThroughputExceeded` | name `ProvisionedThroughputExceeded` | Both modes have the same kind of budget. |
| A request that doesn't fit its table's key | is rejected | is rejected once one of the table's partitions has answered, and refused if that can't be reached | The table may just have been made again with another key. |

Heatsink also has a few limits that DynamoDB doesn't document, so that no request can stall a replica or a router: 2 MiB for a request's expressions with their
placeholders filled in, 4,096 entries in a parameter's list or map, and 4 million steps to evaluate a write or a page's filter. A document path takes a step for
each value in the item, `size` or `contains` another for each 8 bytes of the item or constant that it reads (for each 2, unless the part that is looked for is a constant of up to 32 bytes), and a comparison one for each 256. A page ends early at that limit, and is rejected only if its first item alone passes it.

## Indexes

Entries that have the same key in the index come in the order of the table's key, and `LastEvaluatedKey` has the attributes of both keys.
The right to read a table covers its indexes. A router that has used a table serves its indexes with control down.

Changes travel to the index in batches, and a later change to an item replaces one that is still waiting. The index's ceiling counts the KiB that are logged, so one key takes many times more small updates than its ceiling.
If changes still come faster than the index can take them, writes are refused so that what waits stays bounded. The error's message ends with the index's name, and its `ThrottlingReasons` give the index's ARN.

| when | which writes are refused | as |
|---|---|---|
| One index key is half a second behind, and has over about 2 s of changes waiting | Those that would change an entry under that key | `hot-key` |
| The index is over its write budget, or one of its partitions is at the ceiling | Those that feed its hottest keys first, and others once the index is about 10 s behind | `hot-key`, then `table-budget` or `partition-ceiling` |
| One of its partitions has no majority | Those that feed its hottest keys first, and others once a node has up to 32 MiB of changes waiting | `hot-key`, then `busy` |

Expiry pauses on a node while 8 MiB of its changes wait for one index.

| limit | error |
|---|---|
| An index's key attribute must have its declared type, and can't be empty. A partition key may have 2,048 bytes, and a sort key 1,024 | `ValidationException`; a batch is rejected whole |
| A table's indexes may name 100 `NonKeyAttributes` in all | `ValidationException` |
| A global index's budgets and partitions count toward the [limits of an access key](../docs/security.md#limits-of-a-key), but it doesn't count as a table | `LimitExceededException` |
| An item and its entry in any one local index may have 400 KB together. With an `ALL` index, that leaves an indexed item 200 KB | `ValidationException` |
| A write and its local entries together must fit the ceiling. At the default of 500 that is 725 units, so an item in five `ALL` indexes can be put up to 120 KB, and moved in all five up to 65 KB | `ProvisionedThroughputExceededException`, which names the least ceiling that would do |
| On a table with a local index, the items under one partition key may have 10 GB with their entries | `ItemCollectionSizeLimitExceededException`, for writes that would add to them |

The size of such an *item collection* is known only from its partition's. `ReturnItemCollectionMetrics` therefore gives a range from 0 up to the partition's size,
until splits have left the key alone in its partition. The limit of 10 GB holds from then on. So it can come hours late, and never comes on a table that is tagged `heatsink:reshape` = `off`.

A router hears of a new global index a moment late, or not at all while it is cut off from control. Until then it leaves that index out of the parts of `ConsumedCapacity`,
and it can't reject a batch whole for an item that doesn't fit the index. It writes the other items and returns that one as unprocessed. Sent again, the item is rejected.

## Announcements

Keys that aren't announced, and come under 25 times a second, are served ahead of the announced ones, up to half of the room. Evening the announced keys out over the nodes stops a minute into the event, and placement then goes by the real load.

## Imports

It makes every table first. An empty table with the same keys and local indexes may be there already, and keeps its own budgets and tags. A table that has items is refused, and no item is ever overwritten.
It then fills four tables at a time, each in 16 segments, and waits out refusals and outages at both ends. The source is read twice, so its read budget often sets the pace.
Meanwhile a table's write budget is raised, to `--copy-budget` at most. Afterwards it gets its own back.

To verify a table, the command scans both ends and compares the counts and checksums of their items, leaving out those that have expired or will within two minutes. Only then does it add the global indexes, wait for their backfills, and turn on the time to live.
If the two differ, something has written to one of them: delete the table in Heatsink, and run the command again.

It first checks each file against the export's `manifest-files.json`, then prints its progress, and waits out refusals and outages.
If it is stopped, run the same command again in the same folder. It goes on from `players.import.json`, and sends up to 5,000 items a second time, under the same request IDs.
Once it has finished, the same command writes nothing until that file is deleted. Another export starts afresh, but is refused if the last import didn't finish.
The file keeps each table of that name apart, so another cluster's starts afresh, as does one that was made again. A table that was restored from a backup is refused an export that the file lists as finished.
Don't delete that file to start again within 15 minutes of a run that was stopped: a batch that a router still holds could then overwrite later writes.

## Backups of release 0.2

These were the rules of 0.3 and 0.4. [One rule](restored-tables.md) has replaced them.

Such backups have no request IDs, so a retry of a write that one holds could apply again. That matters only if it is restored under its table's own name, soon after its end,
and the IDs are not known otherwise. They are known if this release deleted the table, in this cluster, and it [could list its writes](../docs/retries.md#request-ids).

If they aren't, the table becomes `ACTIVE` as usual and serves reads. But until ten minutes after the backup's end it refuses, with a 503, every write that may be a retry:
an SDK's second or later attempt, and any with `X-Heatsink-Request-Id`. `heatsink backups TABLE` says until when. To avoid it, restore under another name.
If the table took writes after the backup, the ten minutes count from the last of those, but end at most 25 minutes after the backup: 0.2 didn't note which came from fast clocks.

**If the table was another cluster's, or 0.2 deleted it, every write is refused for 15 minutes after the backup's end, and retries for 25.** Nothing then says how fast its writers' clocks were,
so any write may be a copy of one that the backup holds. If 0.2 began the restore and this release finishes it, those times count from the start of the restore, and its loading starts over.

The backup's end is the date of the file `tables/TABLE/ID`, so keep the files' dates if you copy them (`cp -p`), and the store's clock right.
Under its own name the table also rejects, for good, a UUIDv7 that is dated before that end, and one of up to 5 minutes after if it can't rule that out.

# The fixes in 0.3

The [changelog](../CHANGELOG.md) says what a user gains and must do. This is the long list behind it, with what each fix costs. Most have [a page of their own](README.md#bugs).

- Within a hot key, [the hottest items are refused first](../internal/fairness/doc.go). A flood on one item used to get the other items under its partition key refused as often.
- Beside a surge, a bystander whose item cost more than a few percent of the table's budget could wait 3 s and be refused. Its tokens are now gathered ahead of the hot keys'.
- **[Going back to an old catalog](../docs/runbooks/old-catalog.md) keeps later tables and changes**, even if control's folders are empty. It could lose writes, and bring back a time to live that had been turned off.
  After control's machines have rebooted, no table can be created while two nodes or more are down, so `remove` the nodes that you have replaced.
- A late copy of a call that met a limit has no effect, nor has one of a split of a table that didn't exist. A merge that has begun is never rejected.
- A raised budget splits a partition into just as many as it needs, where 65 became 128. So an access key can no longer pass its limit on partitions with a well-timed raise.
- **A write that ends as throttled was not stored.** A hot key's write is no longer given up as unknown after 30 ms, and [a retry](../docs/retries.md) whose earlier attempt took effect gets that result. If the leader can't be asked, the retry gets a 503.
- A partition whose demand comes in short pulses splits if their mean is over the ceiling. A table over its budget refuses the excess within about a second, also when its clients' connection pools are full.
- **Where a page of a `Query` or `Scan` ends [depends only on the data, the request and the table's limits](../docs/reference.md#query-and-scan).** Paginators no longer repeat or skip items, a small table comes in one page, and empty partitions cost no budget.
  `LastEvaluatedKey` is always an item's key. Start again any `Scan` whose saved position has `heatsink:resume` or `heatsink:rest`.
- A process stops, and says why, on a command, field, record or format that it doesn't know. It used to skip a later release's command, and count it as applied. One that waits for a process of another version says so in `/readyz`, instead of advising `trust-disks`.
- Terraform and OpenTofu can manage tables. `DescribeTable` now shows the budgets in force as `WarmThroughput`, and has `OnDemandThroughput` only for limits that the table has of its own. **If you read the default budget from the latter, read the former.**
- Changing a table to `PAY_PER_REQUEST`, or removing its limit, no longer lowers its budget.
- Every answer has a `Date` and an `x-amzn-RequestId`, so the SDK for Go keeps its correction of a wrong clock.
- **A flag that takes one value is now rejected if it is given twice**, where the first was ignored. Remove the first from your scripts. `split` takes any number of `--at` and `--around`.
- Backups go on after S3's key is rotated, and work with buckets that have a retention period.
- A few more requests are rejected as DynamoDB rejects them: an `UpdateItem` that writes to within about 20 bytes an action of 400 KB, a `BatchGetItem` with both styles of projection, and a `StreamViewType` without a stream.
- **Large items no longer pass the 110% or the ceiling.** A request that costs over 10 s of its table's budget is now refused at once, with the least budget that would serve it: 40 for a write or delete of 400 KB, and 10 for a read.
  Raise the budgets of small tables that hold such items. The same goes for 1.45 s of `--ceiling`. Other large items [may wait for unused budget](../docs/reference.md#budgets), and no longer get bystanders refused. Logs have a new kind of entry for this, and nodes new messages.
- A narrow partition, such as a hot key's own, now has a slice of the budget, and so serves while the rest of its table has no majority. One that 0.2 cut out has none until it has been merged.
- One access key's large requests can no longer take all of a router's memory for bodies. Past [its share](request-limits.md#what-bounds-each-kind-of-request), about 450 writes of 400 KB at a time through one router, it is refused as `busy`.
- Strangers' forged bodies no longer take a router to 3 GB. Bodies keep to their 512 MiB, and with connections and garbage such a flood takes [about 2 GB](bugs/s10-forged-bodies-take-memory.md).
- One address's flood of new connections no longer delays other addresses' new connections. Handshakes from hundreds of addresses still do, but a first request of ordinary size is no longer evicted for waiting behind them.
- With control down, a router finds a table that it has used even if that has moved to nodes that it has never met.
- While one follower's disk is full and the other needs a snapshot, writes wait up to a second for that before they are refused.
- The items written last stay readable when a leader dies beside a full disk, even if the third replica restarts too. A replica's record has one more field for that.
- A node whose shard has ended no turn for 2 s, while its peers are prompt, now falls silent so that others lead.
- A leader is now replaced if its shard is starved, if its link to a router is bad, or if a read hangs while its syncs are slow. A node that a router can't reach is given no more leaders until it can. A handover for a bad link that didn't help is repeated only after a minute, and control evens no leaders out onto a node with such a link.
  A handover in the middle of a move no longer stalls for 2 s or more.
  A node that has just been cut off, or has a few silent peers, no longer waits seconds longer to elect.
- The onset of an overload of the network [seldom causes elections](bugs/f15-onset-of-a-plateau.md) now. Routers send less into a link that loses packets, and refuse a write there that has waited 2.5 s. They wait 2.8 s before they have a silent leader replaced on a full network.
- As a surge of hot keys begins to fill the links, routers [wait longer for its keys to be found](bugs/f1-crowd-fills-the-links.md#lines-that-were-cut-too-soon) before they refuse anyone else.
- A delay that fills nothing [gets requests refused only at first](bugs/f11-a-delay-that-fills-nothing.md), and a table that waits for tokens gets no quiet neighbour refused on a late network.
- A node whose link was slow [gets its leaders back](bugs/f12-slow-recovery.md) though the others are overloaded meanwhile. Followers catch up four times as fast on a late network. One whose link stays slow loses its leaders though the others are a little late too.
- Two `UpdateTable` or `UpdateTimeToLive` calls at the same moment could both succeed, though one undid the other. One now gets a `ResourceInUseException`.
- Time to live no longer skips an item that is being written, nor waits for a partition to stop splitting before it finds items that are older than the setting.
- `DescribeTimeToLive` says `DISABLING` until every partition has stopped deleting.
- Leaders [no longer return](bugs/f16-leaders-flap.md) to a node that stays slow. It must first [pass a probe](slow-nodes.md).
- A jump of the clocks no longer deletes items before their time. Time to live goes by a date that most nodes and most routers have reached, not counting jumps. After a start it waits some 4 s for control and a router.
  If every clock is stepped forward to correct it, items expire late until [the whole cluster is stopped and told to forget that date](../docs/operations.md). Restarts don't move it: each node keeps it in a second small file in `--mark-dir`. A router whose clock is right no longer rejects signatures because the nodes' have jumped.
- Replicas are moved off a disk that has been full for `--grace`. A partition that has no majority without a full disk may use its reserve to bring it up to date, and so serves reads and is repaired.
  If the disk has no room for that, a new leader still serves reads, [with some exceptions](bugs/h8-full-disk-and-a-crash.md#what-is-open). For that, a write beside a full disk waits for two syncs in turn. A full disk keeps up to 4 MiB allocated for its log, so that it can vote.
- A node whose compactions are far behind counts as full until they catch up, so writes are refused before they stall. The entries that a catch-up keeps in memory are bounded for each shard, and not only for each partition.
- A node's store names its cluster, and so does each `etcd-*` folder of control's. Another cluster refuses them even if the file `HEATSINK` in `--dir` is gone.
- **A router without TLS now rejects a write that has no signed request ID**, as boto3's and the AWS CLI's haven't, since a captured copy could apply again. Serve TLS, start routers with `--private-network`, or [have boto3 sign an ID](../docs/retries.md#request-ids). `dev` sets the flag.
- A late or captured change to a table, backup, access key or node [has no second effect](../docs/retries.md#request-ids). A late `DeleteTable` could delete the next table of its name, and a captured `CreateAccessKey` yield a new secret. The catalog has new kinds of record for this.
- A late copy of a write no longer applies to a table that was made again or restored, nor does a copy of a late retry. A table that takes a busy one's name [stays `CREATING`](../docs/retries.md#request-ids) for 3 to 5 s, or until the dates of a busy client with a fast clock have passed, and refuses clients with slow clocks until those have passed the deletion. A restored table refuses the IDs of the deleted one's last writes for 10 minutes.
- **A backup now holds the request IDs of its table's recent writes**, so a retry doesn't apply again after a restore under the same name. Backups of busy tables are larger and slower for it.
  A backup of 0.2 has none. If it is restored under its table's name within ten minutes, the table may [refuse retries](../docs/backups.md#retries-after-a-restore) until those are over. In another cluster it refuses all writes for 15 minutes, and retries for 25. So it does if 0.2 began the restore.
- A batch under an ID of your own no longer calls an item unprocessed that an earlier attempt then writes. Under that same ID, the item [is refused for the rest of the second](../docs/reference.md#batches). A late copy of `SplitPartition` no longer splits again.
- An SDK's retry of a batch lists an item that is too large for the budget as unprocessed. It used to get a 500 every time.
- Operator calls find a table that was made again. A deleted backup can't be listed again, or be deleted just as its restore starts; it leaves an empty file under `deleted/`.
- An SDK's batch that a load balancer delivers twice no longer calls a written item unprocessed. If one of its partitions is unreachable, such a batch is now a 500, to be retried.
- An SDK's retry of a batch that is partly refused now lists unprocessed items, and counts those that an earlier attempt wrote as processed. It nearly always used to be a 500, of which throttled loaders died.
- A batch of `heatsink import` that a paused router holds can no longer overwrite later writes, even if the import was stopped and run again. Keep its checkpoint.
- `heatsink import` no longer skips a file because an earlier export had it too. It refuses a checkpoint of 0.2, or of an unfinished import of another export.
- A finished `heatsink import` that is run again no longer overwrites later writes if its checkpoint has served another cluster meanwhile, or the table has been restored.
- A `RestoreTableFromBackup` that is repeated under its request ID gets its table though the backup has been deleted since.
- Changes to tables, and backups, no longer wait up to 30 s for a node that has died and come back at another IP address.
- A revoked key could still make keys, and delete tables and backups, through a router that had yet to hear. Control now checks the key itself.
- A repeated `CreateTable`, `DeleteTable` or restore no longer makes a router forget a live table, which it then couldn't serve with control down.
- A retried `MergePartitions` no longer undoes a later split. A key can't pass its limit on partitions by raising a budget twice: the second change waits for the first one's splits.
- One in 64 writes of the SDK for Java was rejected, since its ID looked like a UUIDv7. Proxies must pass `User-Agent` on.
- `status` and the alert count a partition as leaderless if its leader's node has come back with another store. A backup ends though control's folder was mounted only after it had begun.
- A backup folder that isn't mounted gives a 503, and no longer passes for an empty one. The archive has a new empty file, `USED`. An old catalog's jobs don't repeat a backup or a restore that has ended.
- Sound UUIDv7s are no longer rejected after the nodes have been paused for over 5 minutes, or by a node with a slow clock while another is down.
- A table can be deleted though it lost two disks in the middle of a move. The tools retry a load balancer's 502, 503 and 504, and take a URL without a port.
- A control process verifies a copy of the catalog before it takes it, so one corrupt copy no longer spreads. It keeps a damaged folder as `damaged-*` in `--dir`, and while that may be the only copy no process starts an empty catalog.
- Damage to the catalog's file outside its records is found as a control process starts. It could cause a crash loop, or pass for an empty catalog.
- One access key can no longer fill the catalog. [Each key's changes are paced](../docs/security.md#limits-of-a-key) at 4 MiB of records a second, and the excess gets a `LimitExceededException`.
  The catalog has no quota, is compacted by the bytes written, and shrinks its file. One that had stopped at its quota serves again. Only the last 100,000 deleted tables are remembered.
- Members that go by host names no longer [stay connected to the wrong process](bugs/h27-a-name-led-to-another-process.md) after an IP address is reused. Partitions or control could stay down, and control could count one process as two and lose tables.
- `trust-disks` no longer covers a control process that is started afterwards, whose old or empty disk could lose tables. Run it again if a majority wasn't up.
- `status --check` and the alerts no longer count a leader that has come back on an old copy of its disk, nor a replica whose node control doesn't hear from.
- Three of five control processes now serve, after `trust-disks` or when each has proof of its disk.
- **`status --check` fails while a backup or restore is held up**, and says why. There is a metric, `heatsink_control_backups_held_up`, and an alert. An election of control no longer makes one start over: the catalog holds its progress.
  The systemd units can write to `/mnt/backups`.
- **`trust-disks` exits 1 if it may have missed a node.** Each node keeps control's list of all nodes in its store, so the command finds them all with control down.
- A deleted table counts against a key's limits until the nodes that are up have dropped it. By creating and deleting a table in a loop, a limited key could put any number of replicas on them.
- A key with limits creates tables as fast as one without. With thousands of tables, each of its changes used to hold up every other call to control.
- A router that can't reach the elected control process has its calls relayed by another, after 2 s. `status` still shows it as down. One that can reach no control process asks the nodes which others have joined, and so finds a table that has moved to them.
- An elected control process that most nodes or most routers can't reach hands over to one that they can.
- A control process that `trust-disks` did without can no longer take the catalog back. It keeps its own copy as `overruled-*`, for you to delete. Each `--dir` of control gains an empty file, `founding-N`.
- Under reads a released node takes about 1.4 times its `--cache`, not 2.6. It collects garbage more often for that. [Leave 2 GiB](../docs/operations.md#sizing) before giving the cache half of the memory.
- A node that had logged a split, and missed the news of its commit, [could delete the last copy of acknowledged writes](bugs/d1-logged-split-deleted.md). A descriptor now lists a split until its pieces are safe.
  That adds one log entry to each split, and about 100 bytes to a descriptor. Let every node catch up before you stop 0.2: one that is left in the middle of a split must hear what became of the pieces, from their nodes or from control, before it catches up.
- A partition with a majority up no longer [stays down for good](bugs/h1-pieces-refuse-each-other.md) when a node is lost in the middle of a split, a merge or a move.
- A node that restarts with its proof [counts at once](bugs/h13-proof-does-not-count-for-a-piece.md) for the pieces of a split that it missed.
- A slow read no longer crashes a node whose replica has given up its data meanwhile.
- A disk that the returned items of writes have filled is [usually](bugs/h31-results-fill-the-disk.md#what-is-open) freed when their request IDs are forgotten, and a full one when small replicas leave it. A full disk also cuts idle logs and frees their room.
- Full disks refuse a `DeleteItem` that fails its condition and would return an item of over 1 KB. Such deletes could use up the reserve, and stop all others.
- A disk that alone is full is now sent the deletes that would free it, if it has missed little else.
- A move off a full disk no longer stalls with its leader reading the same log entries over and over.
- A router that is out of touch with control answers an unknown access key with a 503, since the key may be new.
- Two disks that fill in turn no longer stop a partition's reads and deletes, or keep its table from being deleted.
- An empty node at a dead one's address no longer counts as `declare-lost`. A node that has rebooted meanwhile **waits for `trust-disks`**, as after a power cut that costs one disk.
- A node whose mark was left behind, while it ran elsewhere, is refused by peers that saw it there. It clears the mark and exits, and its next start asks its peers.
  Peers keep on their disks what they saw. A control process's mark is disproved in the same way, by another's log.
- A node that has lost its disk gives 200 on `/readyz` only once its refills have begun, or after about 4 s.
- An old disk no longer rolls a partition back with the help of a former member's old disk, or of an earlier `declare-lost`. For that, a rebooted replica now **waits for control** if another of its
  voters has rebooted with it or has been declared lost. So after a power cut nodes serve only once control does, or after `trust-disks`. The catalog records each move before it is ordered.
- A store that was set aside no longer takes the room for its own refill: if room is short, the node deletes `damaged-*` once every partition has a majority without it.
  The ballast is enough to delete a table whatever `--cache` is. For that it can be up to twice as large, and a memtable is at most a quarter of `--reserve`.
- A backup folder that hangs, as an NFS mount can, no longer stops control, or keeps a node from stopping. A call on it is given up after 2 minutes.
- A damaged `OPTIONS-*` file in a node's store, or a damaged `HEATSINK` file in any `--dir`, no longer stops every start.
- A failed read or sync no longer costs a node its store: it exits, and carries on when restarted. Only corruption, a missing file, or a file that stays unreadable for 10 s on a working disk sets the store aside.
  What is set aside is kept whole, and [can be put back](../docs/runbooks/disks.md#putting-a-damaged-store-back). A start reads the store's log twice.
  A leader that has no majority no longer gives a refilled store its vote, which could leave the partition waiting for `trust-disks` once the old stores were back.
- `status --check` fails while a partition has two replicas in one zone of three or more. It passed, so [replacing disks a zone at a time](../docs/runbooks/machines.md) could destroy data. Expect to wait longer between zones.
- A node's new `/replicatedz` passes only once it has been refilled. **Change the readiness probe of nodes under Kubernetes to it**, as the example does.
- A `dev` cluster that has stopped no longer loses its ports to another that the same user starts.
- Connections that have yet to send a signed request, their TLS handshakes, and pages of the console take turns on a quarter of a router's cores. The console ignores `Range`.
- Each access key may have 64 calls of one kind that aren't for items in hand at a router (512 of `CreateTable` or `DeleteTable`; 8 of `DescribePartitions`, `LocateKeys` or `DescribeHeat`). More wait for up to 5 s, and are then refused as `busy`. [The reference](request-limits.md#what-bounds-each-kind-of-request) says what bounds every kind of request.
- A page of `Query` or `Scan` ends at 4 MiB of JSON, or when the router is short of memory. A replay of a write costs the ceiling as much as reading its result, and a write whose large response gets no turn is unknown.
- A large request to a router that has just started is answered within 5 s.
- No expression takes much longer than its steps say: `contains` is linear, and constants are counted. So a condition or filter with about 20 `contains` of a long part on a 400 KB item is now rejected, and a page with large constants in its filter ends sooner.
- A router that wakes from a pause of over five minutes answers every request, and no longer loses track of a node.
- A `BatchWriteItem` that has written some items is never rejected, but unknown. One that is repeated under your own ID no longer lists as unprocessed an item that an earlier attempt wrote.
- A string that isn't valid Unicode gets a `ValidationException`. Keys with half a surrogate pair or bad UTF-8 used to overwrite each other. An item that was stored so has U+FFFD in their place, and is reached by that.
- After most nodes were down or paused, routers no longer take up to 2.5 s to dial them again. The backlog and its retries no longer make players look hot, or shut out those who come twice.
- A node that wakes from a long pause no longer spends seconds on the handshakes of callers that have given up.
- After an overload, a table no longer stays refused for as long as its usual load goes on. Nor do players who send bursts and retry at once.
- A surge on hundreds of keys that fills the links no longer gets bystanders or quiet tables refused. Its keys are refused first, as `hot-key`, though none of them floods. On a very late network such keys can lose a few percent.
- One table's wait for tokens no longer shuts a node to other tables on a late network.
- Keys that are hot in ticks, as from a game's loop, get far fewer bystanders refused: steady keys, large items and players who come alone go before them.
- A key that turns steady during a surge is served whole if it asks for clearly less than the surge's keys, which get that much less. On a late network, a key at up to 25 a second is no longer refused as hot.
- A table or partition whose demand has stayed over its limit for 3 s refuses the excess at once, also if that comes in ticks of up to 2 s or the budget is as small as 8. After a heavy overload this can last for up to 10 s. The pool's messages have new fields.
- The new keys of a surge are not served as steady ones while their counts are still low, which kept other keys waiting for tokens.
- A late node refuses a table's hot keys only once one of them comes 25 times a second, not 10.
- The request of a hot key that comes over 25 times a second no longer waits for its leader's silent followers: after about 60 ms it is refused, unless it is a write that is already in the log. A key with large items is found hot sooner, and so refused without a wait.
- A surge of large writes no longer gets bystanders with large items refused.
- A surge on hundreds of slow keys that overloads a small budget [gets far fewer new players and steady keys refused](bugs/f17-a-router-that-keeps-stalling.md#bystanders-were-refused-with-no-stall). Some of them wait for over a second instead. Players who come back within a second can still be refused.
- A bystander that is among the first to wait for a limit is [no longer overtaken](bugs/f9-bystanders-that-wait.md#overtaken-by-modest-requests) by later requests until it is refused.
- A player who is taken for a suspect waits behind a surge for 0.7 s, not for up to 3. A request that comes just as an outage ends no longer waits behind its backlog.
- After an outage, a player's handful of requests and retries is no longer refused as `hot-key`, and a router no longer refuses new requests along with its backlog.
- An election no longer takes half a second longer when one follower gives the leader up well before the other.
- A leader that is a little late to all, and far later to one router, is replaced after 5 s.
- Scans split a partition only if they run side by side and far apart in it, as the segments of a parallel `Scan` do.
- A key that was rarely used and has become steady is no longer taken for hot for a minute.
- Large responses, and large requests under an unknown access key, no longer take all of a router's cores. A client whose key is a moment old needn't send a large request twice.
- `heatsink trust-disks` finds every node even if it is given one with no replicas while control is waiting too. Backups made in a cluster's first seconds are dated in order.
- It takes one more quick visit for a key to count as hot, so far fewer players do by chance.
- A rebuild no longer starts again for ever when its receiver is much slower than its sender.
- A partition that has lost its majority no longer makes routers refuse the other partitions of its leader's node, and a small backlog is served after an outage.
- A steady key keeps its baseline through any failover, even one as a surge begins. Leaders tell their followers, and no longer every router.
- A request waits up to 3 s for tokens, not 2.5, so fewer are throttled behind an outage's backlog.
- A router that has lost many nodes at once dials each again as soon as it is back, and soon finds every partition that a cut-off node has lost.
- A leader whose disk alone is full sends writes on to its successor, and doesn't refuse them.
- A key that turned hot just before an outage is still hot after it. It passed for steady, and waited 3 s to be refused.
- A hot key's writes no longer wait out a slow disk, and one table's backlog of slow reads no longer delays another's.
- A partition with two of three up [no longer waits](missed-splits.md) for a neighbour that has lost its majority, when one of the two missed the split between them.
- A rebuild gains on the writes however busy its leader is, and one slow read at its end no longer costs a second snapshot.
- After a failover, a few keys' retries no longer hold up the other keys, and the requests that a router has held are [less often](bugs/f18-a-backlog-before-its-leader-mints.md) refused as a hot key's.
- A late network, or a lost majority in another partition, no longer gets a table refused as `table-budget`. If the keeper of its pool of tokens is lost, another leader stands in.
- A node that is short of CPU no longer takes a slow read for a stalled disk, and falls silent.
- A hot key that is alone in its partition returns as soon as any other after its leader pauses. It took 5 s.
- As a surge on hundreds of keys fills the links, far fewer bystanders wait over a second. Routers now share a node by their backlogs.
- A node or control process whose folder has lost a file, or has had an earlier copy unpacked over it, is [found damaged and refilled](../docs/runbooks/disks.md). A node could pass for the latest, and lose acknowledged writes.
- A `--mark-dir` inside `--dir`, or on the same disk, is refused. One that is missing is made.
- Access keys [share the places for backups](../docs/backups.md), and take turns at each node. One key could take them all.
- A node's report changes the catalog's map of a table only once the table's nodes confirm it. [`heatsink rebuild-map`](../docs/security.md#rotating-certificates) mends a map that is false.
- A captured write can't be applied again by padding its signed ID, and Heatsink's own client signs its IDs.
- A write that a paused router held [never applies twice](../docs/retries.md#request-ids), however late it comes. IDs are now kept for at least 26 minutes, which takes more disk.
- A table that is made again with another key schema is served by every router as soon as it is `ACTIVE`.
- As in DynamoDB: every response has `x-amz-crc32`, a `TableId` is a UUID, and a page counts its items' overhead toward 1 MB. `attribute_type(:v, :t)` is accepted, and so is `REMOVE x.y` on an absent item.
  These are now rejected: `attribute_type(a, b)`, `CONTAINS` or `NOT_CONTAINS` with anything but a string, number or binary, `list_append` inside `list_append`, a path into a key attribute,
  a name of 64 KB, an invalid tag or `ExclusiveStartTableName`, and a table name of under three letters.
- The audit log shows a change as it was decoded, and whole. An invalid batch no longer tells a key whether another's table exists.
- [Every port](request-limits.md#limits-of-the-other-ports) bounds its connections, and the memory and time of each. Without a key, one could fill a router's memory with headers, or stop any process through `--metrics`.

## Every change that can break a program or a script

| for programs | what to do |
|---|---|
| A router without TLS rejects writes that have no signed request ID, such as boto3's and the AWS CLI's. | Serve TLS, [have boto3 sign an ID](../docs/retries.md#request-ids), or start routers with `--private-network`. |
| A request that costs over 10 s of its table's budget, or 1.45 s of `--ceiling`, is refused. | Raise small budgets: a write of 400 KB needs 40, and a read 10. |
| `LastEvaluatedKey` is always an item's key. A page also ends at 4 MiB of JSON, and sooner on a budget under 64. | Start again any `Scan` whose saved position has `heatsink:resume` or `heatsink:rest`. |
| `DescribeTable` has `OnDemandThroughput` only for a table's own limits. Changing to `PAY_PER_REQUEST`, or removing a limit, no longer lowers a budget. | Read the budgets from `WarmThroughput`. Set a limit to lower one. |
| A write is dropped if its client closes the connection, or its sending half, before the router has sent it on. | Keep the connection open until the answer comes, as all SDKs do. |
| A `TableId` is a UUID, and `DescribeTimeToLive` can say `DISABLING`. | Accept both. |
| Of two simultaneous changes to a table, one gets `ResourceInUseException`. An access key's changes are [paced](../docs/security.md#limits-of-a-key), and its calls that aren't for items are [limited in number](request-limits.md#what-bounds-each-kind-of-request). A deleted table counts against its limits until nodes have dropped it. | Retry with backoff. |
| A table that reuses a busy one's name stays `CREATING` for 3 to 5 s. A table restored from a backup of 0.2 may [refuse writes or retries](../docs/backups.md#retries-after-a-restore) for up to 25 minutes. | Wait, or use another name. |
| A batch that is partly written is never rejected, but can get a 500. An item that it left unprocessed under your own ID is refused for the rest of that second. | Retry with backoff. |
| Scans of items of 512 bytes or more run at about half the speed. A hot key's writes of 16 KiB or more are refused beyond [their share of the disk](../docs/operations.md#background-work). | Allow more time, and retry with backoff. |
| Strings that aren't valid Unicode are rejected. | Items that were stored so have U+FFFD in place of the bad bytes. |
| As in DynamoDB, these are rejected: `attribute_type(a, b)`; `CONTAINS` or `NOT_CONTAINS` with anything but a string, number or binary; nested `list_append`; a path into a key attribute; a name of 64 KB; an invalid tag or `ExclusiveStartTableName`; a table name of under three letters; both styles of projection in one `BatchGetItem`; `StreamViewType` without a stream; and an `UpdateItem` that comes within about 20 bytes an action of 400 KB. So are about 20 long `contains` on a 400 KB item. | Correct the request. |

| for operators | what to do |
|---|---|
| [More reboots cause a wait](../docs/promises.md#waits): after a power cut nodes serve only once control does, and an empty node at a dead one's address no longer counts as `declare-lost`. | Start control, or run `trust-disks`. |
| `trust-disks` covers only running processes, and exits 1 if it may have missed a node. | Run it again once they are up. |
| After control's machines have rebooted, no table can be created while two nodes or more are down. | Bring them back, or `remove` or `declare-lost` them. |
| `status --check` also fails while a backup or restore is held up, or a partition has two replicas in one zone of three or more. | Expect to wait longer between zones. |
| A flag that takes one value is rejected if it is given twice, and so is a `--mark-dir` inside or on the same disk as `--dir`. | Correct your scripts. |
| The examples in `deploy/` use TLS, five control processes and a ceiling of 10,000. | Give routers a certificate. A running cluster keeps its number of control processes. |
| `--snapshot-rate` and `--backup-rate` have no default limit. | Set them to 32 and 16 if your network needs the old ones. |
| Large items take about a fifth more room. Request IDs are kept for 26 minutes and go into backups, and a node's ballast can be twice as large. Full disks refuse a failed `DeleteItem` that would return over 1 KB. | Leave more room on disks and for backups. |
| A router loads all tables' maps before `/readyz` gives 200. It gives up after 5 s with no map, or 30 s in all. | Allow it about 10 MiB for each thousand tables. |
| Proxies must pass on `User-Agent`, or one in 64 writes of the SDK for Java is rejected. | Check your proxy. |
| If every clock is stepped forward to correct it, items expire late. | [Reset the cluster's date](../docs/operations.md#clocks). |

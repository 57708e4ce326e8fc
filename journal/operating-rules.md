# The exact rules behind the runbooks

The guide to operations had grown to 8,400 words, and the steps to take at night were buried among thresholds that no operator acts on.
It became [a short page](../docs/operations.md) and [runbooks](../docs/runbooks/README.md) that begin with their commands. This entry keeps the thresholds and reasons that those leave out, as they were in 0.3.

## Failing disks

| the disk | a node | a control process |
|---|---|---|
| is full | Below `--reserve` it hands its leaderships over, and after `--grace` its replicas are moved to nodes that have room, until it has some too. For an hour it then gets back no more than three quarters of what it held. A partition with two such nodes serves reads and refuses writes, saying that the disks are full. It recovers once a quarter more than that has been free for 2 s. | When a write fails it restarts itself, keeping its process ID, and resumes once about 200 MiB are free, more for a large catalog. |
| stalls | Its busy partitions have new leaders in about a second, or two to four if a shard is stuck. It comes back if the disk does, and exits after 30 s if not. | If it is the elected one, another takes over once it next tries to write. It too exits after 30 s. |
| fails a sync or a read, or has a corrupt file | It exits. After a failed sync or read it keeps its store, and carries on once the disk works. If a file is corrupt, or stays unreadable for 10 s at the next start on a disk that otherwise works, it sets the store aside, whole, as `damaged-*` in `--dir`, and is refilled. Delete that folder once the cluster is healthy, and [not before](../docs/runbooks/disks.md#putting-a-damaged-store-back). If it takes more room than is free above `--reserve`, the node deletes it itself, once control sees that every partition has a majority without it. | It exits or leaves the catalog, rejoins with another's copy, and keeps its own as `damaged-*` in `--dir`. Delete that folder once the cluster is healthy. If it has the only copy, all wait for you. |
| has lost a file, or has had an earlier copy unpacked over it | If writes are missing from the middle of its history, it sets the store aside as it starts, and is refilled. If only the latest are, it is [an old copy](../docs/runbooks/power-cut.md). If none are, it carries on. | It rejoins with another's copy, unless nothing is missing. If it has the only copy and that has a gap, it waits for you. |

A control process verifies a copy of the catalog before it takes it. If the elected one has sent a damaged copy, it checks its own file and leaves.
One that finds that the others have gone on without it, as after `trust-disks`, keeps its own copy as `overruled-*`. Only its log says so. Delete that once you know that no access key is missing, or [go back to it](../docs/runbooks/old-catalog.md).

## Full disks

On full disks `DeleteItem`, `DeleteTable` and time to live still work, and free their room at once. But an item that a write returns is kept under its request ID for 26 to 52 minutes, so a delete with `ReturnValues` frees nothing until then, and can use up a small reserve. Delete large items without it. A delete that fails its condition and would return an item of over 1 KB is refused, like other writes. `DeleteItem` and time to live stop too when under half the reserve, or 512 MiB if that is less, is left.
A full disk cuts its logs down to what some member still lacks. For a member that is down or behind, that can be 32 MiB a partition, or a quarter of the partition's size if that is more.
If writes are being refused and that member has been down for a minute, those logs are cut too, and it will get snapshots. That needs [room for two more copies](bugs/h31-results-fill-the-disk.md#logs-for-a-node-that-stays-down) of a partition.
A full disk also compacts all its files, one at a time, until it has room or holds no old versions.
A full disk misses writes. After a minute it is sent what it missed of a partition if that is under 4 MiB and frees room, by deleting items or by forgetting request IDs.
If a partition has no majority without it, it is sent all that it missed, provided that fits.
If it doesn't, the partition refuses writes and serves reads. After a change of leader, reads of large items, and now and then of those that were written last, [wait](bugs/h8-full-disk-and-a-crash.md#what-is-open).
A node whose compactions are far behind counts as full too, and logs that, until they have caught up: from 100 flushes that wait, down to 75. At 150 it takes no deletes either.
A node counts its memtables as already written. If a compaction of a dozen files wouldn't fit in the reserve, it also sets aside the difference: up to 1.5 GiB, in a large store of small items.
As the room runs out, a node takes fewer large writes at a time. A compaction that doesn't fit is abandoned, logged and tried again; if that goes on, `--reserve` is too small.

Once fewer than eight reserves are free, a node keeps up to 16 MiB of its write-ahead log ready, so that it can vote on a disk with no room. It also keeps part of its reserve, 192 MiB at most, in the file `BALLAST` in `--dir`. Leave it there. If another program takes the last byte, the node gives it up
after 2 s, which is enough to delete a table, since it is at least half as large again as a memtable. If that program takes this room too, the node waits until you free some. If you stop it meanwhile, it exits with an error after 5 s, and loses nothing.

## Clocks

**Clocks** should be kept by NTP. One machine's that jumps, or starts wrong, breaks nothing: its processes go by the time that most nodes agree on, and log that they do.
That takes a majority of all the nodes, so
while half are down, a process that starts has only its own clock. If most of the nodes are wrong together, the dates of UUIDv7s follow them. If the routers are wrong with them, [signatures are rejected](bugs/h25-all-restart-with-clocks-ahead.md).

Time to live is more cautious: it deletes only by a date that most nodes and most routers have reached, not counting jumps. Processes hand that date on to those that restart, and each node leaves it beside [its mark](../docs/runbooks/power-cut.md). So while clocks are ahead, **don't reboot the whole cluster at once**.
If all clocks started behind and were then stepped forward, or all machines slept, items expire late by as much, and the nodes log that. Once the clocks are right, stop every process, control included, delete the files `heatsink-*-date` in each node's `--mark-dir` (by default `/dev/shm`), and then start them again. A restart alone changes nothing, except of `dev`, which deletes them as it stops.
A node that has restarted expires nothing until it has heard the date from control, which needs a router to be up.

**Firewalls** between nodes may drop or reject what they block. A node takes a refused connection for a crash, and fails over at once.

## Cells

Control divides a cluster of more than 90 nodes into *cells* of about 60, each with the same part of every zone. There is nothing to set. A partition's replicas stay in one cell, so a node's
peers, and the nodes that repair it, are in its own. Routers and control serve all cells. `heatsink status` lists the cells, and says how many partitions have yet to be moved into theirs.

- **A table lives in as few cells as will hold it.** It may have four partitions for each node of a cell, and a partition that serves over 250 units a second counts for more. Beyond that it grows into another cell, and it is gathered again once it has shrunk or cooled.
- **A table on more than 48 nodes has a pool for its budgets in each cell**, and those lend to each other. Any key can still use the whole budget. If the node that keeps a pool fails, another takes its place without control.
- **Add many nodes at once if you can.** Nodes that start within 10 s of each other can make a new cell by themselves, and whole tables then move to it. Nodes that come one by one join the cells that there are. When those have 30 too many, some nodes change cells, and exchange their replicas of large tables.
- **Cells are a preference, as zones are.** A replica goes to another cell sooner than share a zone, or wait for repair. Nodes that are down still count, so losing a zone changes no cell. `remove` the nodes that are gone for good.
- **A cluster that comes from 0.2, or has just passed 90 nodes, moves only its tables of more than 16 partitions.** That copies about three quarters of their replicas once, at the pace of ordinary balancing. Smaller tables stay where they are until they outgrow that, or until repair or balancing moves them. Nodes of such a cluster have about 40 peers, where others have 24.

Each node keeps its cell's number on its disk, so [going back to an old catalog](../docs/runbooks/old-catalog.md) leaves the cells as they were.

## Memory and background work

| setting | how to choose it |
|---|---|
| `--ceiling` | The most that one key can be served, but for [shared reads](../docs/reference.md#shared-reads) and [combined writes](../docs/reference.md#combined-writes), and the most that one partition can take from its node. The default of 500 suits tests, and the examples in `deploy/` have 10,000. Set it to half of what one partition can write, or less: `heatsink bench peak --partitions 1 --reads 0 --item-size 1000` measures that. With three nodes and a router on six cores of a busy AMD EPYC, it gave 19,600 to 22,500 writes a second in three runs of 4 s. At 9,000 a second under a ceiling of 10,000, nothing was refused and the p99 was 12 to 17 ms. A table starts with enough partitions for each one's share of the budget to be at most half the ceiling, so a higher one also means fewer partitions. |
| `--grace` | Longer than a reboot, or every reboot moves a node's whole data. The default of 20 s suits tests; `control.env` has 10 minutes. Failover doesn't wait for it: only rebuilding does. |
| `--cache` | Up to half of a node's memory, once 2 GiB are set aside for writes and catching up. Under reads a released binary takes about 1.4 times its cache. An idle replica takes about 10 to 30 KiB besides. A catch-up takes [about 100 MiB of entries for each shard at most](bugs/h9-memory.md#in-a-catch-up), and a leader may queue 128 MiB for each node that is catching up. |
| `--reserve` | Enough to compact in, such as 10 GiB. Below it the node hands its leaderships over, and takes no writes but [deletes](../docs/runbooks/disks.md). |
| `--snapshot-rate` | Leave it unset, unless rebuilding must keep below some rate on the network. A partition's other replicas keep the log of its writes until the rebuild ends, so a lower rate needs more free disk. |
| `--shards` | A table is admitted and replicated by one thread on each node, so more shards help only a node with several busy tables. |

Nodes need three times the data, and half as much again to outlive one zone of three, before room for compaction. 45 TB on 600 nodes is 225 GB each,
or 340 GB with a zone gone. They need disks that sync quickly, since every write waits for two syncs side by side.
Add routers until they are half idle at the peak. Give each 3 GB if strangers can reach it: garbage can double what [its limits](request-limits.md#limits-of-the-client-port) let clients hold.
A flood of forged bodies took one to [about 2 GB](bugs/s10-forged-bodies-take-memory.md), and unread responses would come on top.

Give a control process 4 cores and a few GB. With 600 nodes, 30,000 tables and 100,000 partitions, the elected one had 921 MiB resident just after
handing out a million maps (one run of `go test ./internal/control -run none -bench ControlAtScale -benchtime 1x`). [Capacity](../docs/capacity.md) has more sums.

Censuses, expiry, snapshots, backups and restores share one budget on each node, in equal parts. It is 512 MiB a second while ordinary requests are as quick as usual.
It falls when more than about 2% of them take 1.5 times their calm p98, or twice that p98 while a lost replica is being restored. It never falls below 8 MiB a second. `heatsink_node_background_bytes_per_second` shows it.
A hot key's writes of 16 KiB or more count against it three times over, and are refused as `hot-key` beyond their share.

The store writes least with its largest memtable, of 256 MiB. That takes a `--cache` of 2048 and a `--reserve` of 1024, or more.
A memtable is an eighth of `--cache`, and at most a quarter of `--reserve`. The write-ahead log, `data/*.ring`, grows with use to between three and eight memtables, and shrinks when the disk is full. Never delete its files.

## What `status`, the history and the console count

A minute keeps the 20 tables that were worst off, the 20 busiest, the 20 hottest keys, and the first 12 each of splits, merges, moves and members' comings and goings.
A minute with no refusal, hot key or event isn't kept. The history is in the catalog, so it outlives the elected control process, but for its last 5 s.
While no control process is elected nothing is recorded, and neither `status` nor the first page works: routers' `heatsink_requests_total` still does.

Totals are exact. A router lists only its top 256 tables of each sort and 256 keys, so with more than that in trouble, those at the end of a list are undercounted.
Keys' figures come from a sample once their table has had 256 requests in a second at one router.

**Members.** `status` lists control processes, routers and nodes, each with its version. `status --check` fails while a partition is short of a replica, a control process or a router is down or not ready, or [a backup or restore is held up](../docs/backups.md#when-something-is-wrong). A router that reaches only the control processes that aren't elected works as usual, but shows as down.
If the nodes name three zones or more, it also fails while a partition has two replicas in one of them, or is moving to that. A zone counts until its last node has been removed.
A router that is stopped with SIGTERM leaves the list. One that dies stays on it as down for an hour, or until `heatsink remove ROUTER`. It is listed by its `--advertise`, so give each its own.
A process with another cluster's secrets can't report at all: its log and its `/readyz` say `wrong secrets`, and so does a router to its clients.

| it shows | which means |
|---|---|
| the heat map | Units asked of each 128th of the hash space in each second, served or not. Ticks at the right edge are the partitions' boundaries. |
| hot keys | Those that admission ranks as hot. A key with a modest, steady rate isn't. A bare hash in the list is a key that hasn't been asked for again, such as one player's burst. |
| bystanders | The other keys of a partition whose hot keys had 50 requests in a second, for a minute from then, whatever splits follow. |
| others | All the rest. They show what latency would be without the heat. |
| p99 | From when the leader takes a request up to its answer: waits for tokens, Raft and the disk. It leaves out the routers, the network to them, and the node's inbox, so clients see more. The tiles give the worst of the last three seconds. |
| borrowed | Units that partitions served beyond their own share of the budget. |
| reads shared | The part of the read units served that needed no read of its own, on a table that [shares reads](../docs/reference.md#shared-reads). The totals are since each node started, and `heatsink splits` has them too. A shared read's latency leaves out its wait for company. |
| refused | Includes what routers shed, as estimated from the requests that they let through. |
| a partition's note | Its leader's latest decision to split, or the reason why it didn't. |

Nodes record a table only while somebody looks, and for 30 seconds more, so the picture starts when you open it and reaches back two minutes at
most. Splits and merges are the exception: each node keeps the last 64 of every table on disk. A table's own page works with control down, on any router that has
served the table. The lists, and so the page of the busiest table, need control.

## Stolen certificates

Both ends of every connection check the other's role. [`link/rights.go`](../internal/rpc/link/rights.go) is the list of who may call what.

| role | may | whoever steals its folder, and reaches the cluster's ports |
|---|---|---|
| node | report to control, and replicate with other nodes | Can't read, make or revoke access keys, join the catalog, vouch for disks, or pass for a router or control. **Can** pass for any other node, since they share a certificate: so can read and corrupt items, forge a change of a table's settings or its deletion, send false reports of leaders and load, and sway the cluster's time. The machine also has its own access to the backups. |
| router | send requests to nodes, ask them to describe and split, and make control's calls for clients and operators | Has every access key's secret, which checking a signature needs, and so all that an admin has. Can't join the catalog or a replica group, or vouch for disks. |
| control | join the catalog, command nodes, and have them write and load backups | Has everything. |
| operator | `trust-disks` | Can end a wait that should have gone on. |

The embedded etcd has no client port, and its peer port admits only control. A member that asks for more than its role allows is logged by the one that it asked.

A report alone can't change the catalog's map of a table: control first calls nodes that it knows to hold the table. But a thief who answers at such a node's address is believed, and the false map
outlasts the rotation. It shows as partitions or nodes that don't exist in `heatsink partitions`, or as a table that a restarted router can't reach.
After `finish`, run `heatsink rebuild-map TABLE`. Control asks every node that is up what it leads, replaces the map with the answers, and has routers drop theirs. It moves no data, and changes nothing unless
every partition has a leader. Check the tables' settings too, since control takes later ones from the nodes.
Keep control up for a minute afterwards: a router that has dropped its map refuses the table until it has fetched the new one.

## What a process refuses

A process never skips what it doesn't know, since replicas would then differ without anyone noticing.

| what it meets | what it does |
|---|---|
| Secrets, a `--dir` or a store in a format or at a level that it doesn't support | It exits as it starts, and says why. The file `HEATSINK` in `--dir` names the cluster, the role, the format and the level. |
| A level that it doesn't support, in an answer from control | It exits, and says why. |
| A [running cluster below level 4](oldest-level.md) | It exits, and says to finish the upgrade with 0.4. |
| A command, a field or a record that it doesn't know, in a partition's log, a snapshot or its store | It stops, and names the field. Nothing is recorded as applied, so a later release carries on from there. |
| A level or a kind of record that it doesn't know, in the catalog | It exits, and says why. Fields that it doesn't know in a table's record, it keeps and passes on. |
| A write or a page with a field that it doesn't know, from a router | It rejects the request. |
| A backup with a field that it doesn't know | It refuses to restore it. |
| A process that speaks another version of the wire format, as 0.2 does | Each takes the other for down. |

As each store changes its format at `upgrade --finish`, it pauses for about ten syncs, so a node with a very slow disk can lose its leaders then.

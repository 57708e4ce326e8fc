# The rarer paths through the code

[Architecture](../docs/architecture.md) follows one write. This entry keeps the longer tour of 0.3: which file handles each kind of slowness and failure, and at what threshold.

## Threads

At production's rates, waking a thread costs more than the work that it is woken for. So routers and nodes have *event loops* ([`evloop`](../internal/sys/evloop)).
The thread that a packet wakes reads it, does the short work that follows, and writes the resulting packets. On a node that includes the shard's turn and any quick jobs.
Only one loop sleeps, and more are started while work piles up. Without Linux's epoll, the same code runs on goroutines.

Nothing may wait on a loop. A sender moves to a goroutine when its peer is behind or its message is large ([`link`](../internal/rpc/link/loops.go)).
A turn or a job can't know that it will wait for the disk, so they are timed ([`probation.go`](../internal/sys/evloop/probation.go)). A turn should take 0.5 ms at most, and a job 0.2 ms. Once they have lately been 3 ms too slow in all, that kind of work
runs on goroutines for a while. A loop that one of them holds up without warning is replaced within 3 ms. Pings between nodes never use the loops.

## When work is slow

A shard's turn is short whatever is asked of it, because all that can take long is done elsewhere.

| what | where it runs |
|---|---|
| An item that isn't cached, a search for a request ID, a small write or page, a few old entries for a follower | A short job. There are 64 at a time, since they mostly wait for the disk |
| Whichever of those turns out to need over a tenth of a millisecond of CPU | A long job. They get half of the cores. In both queues, tables take turns by the time that they use |
| Counting items or expiring them ([`sweep.go`](../internal/node/shard/group_sweep.go)), snapshots and backups | Goroutines of their own, which share one [budget](../docs/operations.md#background-work) on each node ([`background`](../internal/node/background/budget.go)) |
| Putting a snapshot's files in place, in a move or a rebuild | The snapshot's own goroutine, while its range is reserved ([`ingest.go`](../internal/node/shard/group_ingest.go)) |
| Sending a message of over 32 KiB | A second sender, whose pieces go between the small messages ([`outbox`](../internal/rpc/outbox/outbox.go)) |

## When a crowd wants one key

On a table that [shares reads](../docs/reference.md#shared-reads), those who ask a hot key for the same item or page gather in groups ([`share`](../internal/fairness/share/group.go)): at each router
([`routing/sharing.go`](../internal/router/routing/sharing.go)), and then in front of the leader's admission ([`shard/sharing.go`](../internal/node/shard/request_sharing.go)).
A group takes no member once its read has begun, which is all that keeps a strong read strong. From there it is one ordinary request, which pays the budget for each reader and the ceiling once.
The leader spaces these reads to fit what writes and neighbours leave of the ceiling ([`pace.go`](../internal/fairness/share/pace.go)), and its replies tell routers which items to gather for.

On a table that [combines writes](../docs/reference.md#combined-writes), a hot key's writes are admitted one by one and join their items' queues as usual, but defer most of the ceiling's price.
At the same pace, one job evaluates all that wait ([`combining.go`](../internal/node/shard/request_combining.go), [`writejob.go`](../internal/node/shard/request_writejob.go)). Its one log entry holds each item's last state and
every write's record ([`combine.go`](../internal/node/partition/combine.go)), and the ceiling is paid for the entry's size before it is proposed.

## When several items change together

A [transaction](../docs/transactions.md) uses two-phase commit, which its router coordinates ([`attempt.go`](../internal/router/routing/attempt.go)). Each of its steps is a write, and takes the path above.
The router picks the hottest item as the *anchor* ([`anchor.go`](../internal/router/routing/anchor.go)). It first prepares the items in other partitions: each logs its new state in a lock ([`step.go`](../internal/node/partition/step.go)).
Then one log entry writes the items of the anchor's partition ([`team.go`](../internal/node/shard/txn_team.go)), and that entry is the decision. So the hottest item is never locked, and its writes can still be combined.
The router answers its client, and then commits the locks. Calls that meet a lock wait for it ([`locks.go`](../internal/node/shard/txn_locks.go)).

If a lock is still there after a second, its leader asks the anchor's for the outcome, and that one aborts whatever it has not yet decided ([`settler.go`](../internal/node/shard/txn_settler.go)). So a router may die at any point ([why that is safe](transactions.md#why-it-is-safe)).
A transaction of reads takes locks only if an item changes while the others are being read ([`snapshot.go`](../internal/router/routing/snapshot.go)).

## When a table has a global index

A [global index](../docs/indexes.md) is a hidden table whose items are its entries. A write doesn't wait for it: in step 6 each replica also files a record of what the index is owed ([`changelog.go`](../internal/node/partition/changelog.go)).
The leader queues those by index key, and sends them in batches to the index's leaders, which it finds by asking the index's nodes ([`feed`](../internal/node/feed/feeder.go)). There they pass admission and are logged ([`entries.go`](../internal/node/shard/index_entries.go)).
Each batch has an epoch, which rises whenever a leader changes or gives up on a batch. The index takes none that is older than one it has taken, so it [never goes back](feeding-indexes.md#why-an-index-never-goes-back).
If a key's queue grows too long, the writes that would add to it are refused in step 5 ([`limits.go`](../internal/node/feed/limits.go)).

The table's record says that the index exists, with what budgets, and at what stage, and control makes the hidden table agree with that ([`global_indexes.go`](../internal/control/controller/table_global_indexes.go)).
A hidden table is made before any partition feeds it, can be read once every partition has reported its backfill, and is deleted only once none feeds it.
Routers load it with its table ([`indexes.go`](../internal/router/indexes.go)), and read it like any table.

## When a partition stays hot

Admission protects the neighbours from the first request. Splitting only adds room, within a second.
The leader measures demand, [`split`](../internal/fairness/split) chooses boundaries that cut out dominant keys and
balance the rest, and one log entry makes all the pieces ([`membership.go`](../internal/node/replica/membership.go)).
No data moves, because items and request IDs are filed under their hash ([`keys.go`](../internal/node/store/keys.go)).
No election is held, because the leader founds each piece ([`life.go`](../internal/node/replica/life.go)).
Control then hears of the pieces, and spreads leaders and replicas by load ([`placement`](../internal/control/placement)).

## When it has cooled

Control keeps each partition's peak load over `--merge-after`. It picks the runs of neighbours that are cool together ([`split/merge.go`](../internal/fairness/split/merge.go)),
moves them onto the same nodes ([`gather.go`](../internal/control/placement/gather.go)), and tells the left one of each pair to begin ([`merges.go`](../internal/control/controller/table_merges.go)).
From there the nodes need no help. The left logs a PREPARE, the right a FREEZE that is never undone, and the left a COMMIT, at which each replica takes in the frozen one beside it.
[`merge`](../internal/node/merge/merge.go) has the rules, and [`shard/merge.go`](../internal/node/shard/group_merge.go) takes the steps. Later the dead partition's tombstones give way to one for the whole range
([`tombstones.go`](../internal/node/shard/group_tombstones.go)).

## When a table is backed up

The catalog holds the job, and the elected control process ([`control/backups`](../internal/control/backups)) asks each leader for the hashes that are still to do.
The leader logs an empty entry to prove that it still leads ([`backup.go`](../internal/node/shard/backup.go)), and its [`agent`](../internal/backup/agent) copies a snapshot
into the [`archive`](../internal/backup/archive), off the shard's thread. A restore goes the other way through the partitions' logs, while routers can't yet find the table.

## When a node falls behind

Once ordinary requests queue on a busy node, it leaves a gap of a few milliseconds between small batches, and asks routers and peers
to do the same, since packets are much of its work ([`congestion.go`](../internal/node/intake/congestion.go)). If it stays further behind
than its peers, control gives them some of its leaders ([`relief.go`](../internal/control/placement/relief.go)).

Work that nobody could be given in time is refused while it still can be: a request that has spent half its time behind a backlog
([`intake`](../internal/node/intake/requests.go)), a write that nears its deadline before it is in the log ([`overdue.go`](../internal/node/shard/request_overdue.go)), and a large write that finds no room in the logs for a second ([`bulk.go`](../internal/node/shard/request_bulk.go)).

## When the network is late

Every router and node keeps an account of how late its round trips are ([`liveness`](../internal/rpc/liveness/liveness.go)). As that grows, hot keys are refused first,
then batches are spaced out and every timeout is lengthened, and then routers refuse what is still too much. [Overload](../docs/fairness.md#overload) has all of it on one page.

## When something fails

| what | who notices | what follows |
|---|---|---|
| A node crashes | Its peers, by a refused connection ([`peers`](../internal/node/peers)) | Its followers elect at once, and share its partitions ([`election.go`](../internal/node/replica/election.go)). Routers hold ordinary requests meanwhile, and refuse hot keys' ([`hold.go`](../internal/router/routing/hold.go)). |
| A node pauses, stalls or is cut off | Its peers, after 350 ms without a round trip. They wait a second if it has lately been late ([`punctuality.go`](../internal/node/peers/punctuality.go)), and two if they share no traffic with it | The same. Once replaced, it can confirm no strong read and commit no write. |
| A node's network is far later than its peers', or its shards are far slower to take up work | The node ([`slowness.go`](../internal/node/peers/slowness.go), [`starvation.go`](../internal/node/peers/starvation.go)) | It hands over all that it leads, until it has [passed a probe](../docs/fairness.md#a-slow-node). If a shard has kept work waiting for 2 s, in one wait or several in a row, and so can't, the node falls silent until it has. After `--grace`, control moves its replicas. |
| A router can't reach a leader, or only over a bad link | The router ([`complaint.go`](../internal/router/routing/complaint.go)) | A follower asks for the leader's place. Control gives that node no more leaders until the router can use it again. A replica that asked for the place keeps it for 2 s against complaints of silence, and for a minute against those of a bad link. |
| A host name leads to another process | That process, since each handshake says whom it means ([`callee.go`](../internal/rpc/link/callee.go)) | The handshake fails, and the dialler looks the name up again. |
| A leader's disk stalls | The leader, when its followers commit without it ([`lag.go`](../internal/node/replica/lag.go)) | It hands over. |
| A wall clock jumps | Its process, by comparing it with the monotonic clock ([`clock`](../internal/sys/clock)) | Dates go by the time that most nodes agree on. Time to live ignores the jump ([`passed.go`](../internal/sys/clock/passed.go)). |
| A node's process restarts | The node, by a mark of its last sync that it keeps in the machine's memory ([`incarnation`](../internal/node/incarnation/incarnation.go)) | Its disk is proved to be the latest, and its replicas count at once. |
| A node's machine is rebooted on purpose | One other voter of each partition, which holds a seal that the node left as it stopped ([`seal.go`](../internal/node/replica/seal.go)) | That voter confirms the disk to the first run that asks, and the replica counts at once. |
| A node loses its power, or restarts on an old disk | The node, which has no such proof | Each replica asks all the other voters what it may have forgotten before it takes part ([`recovery.go`](../internal/node/replica/recovery.go)). |
| A node's folder has lost a file, or mixes two moments | The node as it starts, by a gap in its ring, or between the ring and Pebble's files ([`replay.go`](../internal/node/store/disk/replay.go)) | The store is set aside as damaged. |
| A node returns with an empty or damaged disk | Each leader, by its new store ID | The old member is replaced by a learner, which gets a snapshot ([`snapshot.go`](../internal/node/shard/group_snapshot.go)) from the leader, or from a follower that has more to spare ([`delegate.go`](../internal/node/replica/delegate.go)), and then what was logged meanwhile. If it can't keep up, hot keys are slowed ([`rebuild.go`](../internal/node/replica/rebuild.go)). |
| A node has missed a split, and the partition that split has no leader | The node, when a piece's snapshot finds the old replica in its way | That replica gives up its data and keeps its vote ([`yield.go`](../internal/node/replica/yield.go)). |
| A node has logged a split, a merge or a change of members, and no leader can tell it that this is committed | Any replica that has applied it, or any later descriptor ([`lineage`](../internal/node/lineage/lineage.go)) | It is told the entry's term and index, and applies it ([`committed.go`](../internal/node/replica/committed.go)). It deletes no data ahead of a split that may need it. |
| A node stays dead, or its disk full | Control ([`controller`](../internal/control/controller)) | After `--grace`, its replicas are rebuilt elsewhere, the most endangered first. A leader gives up a move that gets nowhere ([`membership.go`](../internal/node/replica/membership.go)), and control plans another. |
| A control process restarts | The process, by the same kind of mark ([`proof.go`](../internal/control/catalog/proof.go)) | With proof, etcd resumes. Without, it rejoins empty; and if the catalog has no quorum left, the one with the best log founds it anew ([`member.go`](../internal/control/catalog/member.go)), under a number that a majority have recorded ([`pledge.go`](../internal/control/catalog/pledge.go)). |
| The catalog is an old copy | Nobody can tell, so control checks whenever the catalog has been founded anew | Partitions log their table's whole record. Control adopts any later one ([`catch_up.go`](../internal/control/controller/recovery_catch_up.go)) and any table that it lacks ([`strays.go`](../internal/control/controller/recovery_strays.go)), and [some changes wait](../docs/runbooks/old-catalog.md) for that. Nodes also say which keys were revoked ([`revocations.go`](../internal/control/controller/recovery_revocations.go)). |
| A router can't reach the elected control process | The router, after 2 s without an answer | Another process relays its calls ([`relay.go`](../internal/control/relay.go)). If most routers or most nodes miss the elected one, it hands over ([`reach.go`](../internal/control/catalog/reach.go)). |
| All of control is down | Routers and nodes, which only log it | Routers go on serving the tables that they know, and ask around among all nodes for one that has moved. Tables can't be changed, and replicas aren't moved. A replica that reboots while another has rebooted too, or has lost its disk, waits for control. |

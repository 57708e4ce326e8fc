// Package shard is the core of a storage node: the replicas of some tables, and
// the serving of requests on them.
//
// A Shard is a state machine with one owner. It has no goroutines, sockets or
// clock. The owner calls it with whatever has arrived, then calls Flush, and calls
// Flush again no later than the time that it returned. A table never spans two
// shards, so a split, a snapshot and the tokens that a table's partitions share
// are all settled without a lock.
//
// # Terms
//
//   - A group is this node's place in one partition's Raft group: a replica, and what ties it into the shard.
//   - A turn is one group's share of a Flush. The run queue says which groups need one.
//   - A leadership holds the requests that wait on a group while it leads, and does its maintenance:
//     whatever no request asks for, such as sweeps and splits for size.
//   - A call is one request on its way through the shard. Its stage says what it needs next (request_call.go). Its ticket is what admission gave it.
//     (The tickets of syncs are only numbers, by which a wait is matched to its end.)
//   - A job is work that may take long, and is done on another goroutine (request_job.go).
//   - The host is the shard as its replicas see it, and the Env is the node as the shard sees it.
//
// # Parts
//
//	server         calls, from arrival to reply      request_serve.go
//	writeQueues    a leader's writes, item by item   request_writes.go
//	locks          who waits for transactions        txn_locks.go
//	team           one step's writes to many items   txn_team.go
//	settler        transactions that routers left    txn_settler.go
//	tableSet       tables, and their groups by hash  table.go
//	runQueue       which groups have work, and when  runqueue.go
//	peerSet        the nodes that groups depend on   peers.go
//	earlyMessages  those for replicas yet to exist   group_early.go
//	reports        what control has yet to hear      report.go
//	merger         one group's part in a merge       group_merge.go
//	feeding        a leader's changes for indexes    index_feeding.go
//	entries        an index's leader takes them      index_entries.go
//	ticker         a leader's clock, for streams     history_clock.go
//	historyReads   reads of partitions' histories    history_reads.go
//	historySizes   which tables are filling the disk history_room.go
//	comparer       a leader compares its replicas    compare_leader.go
//	readings       each replica's part in that       compare_reading.go
//	collector      tombstones that can go            group_tombstones.go
//
// # Files
//
// A file's prefix is its subject: request_ for the path of a call, retry_ for request IDs and what keeps a refusal true, txn_ for
// transactions, index_ for global indexes, history_ for streams, backup for backups, and group_ for replicas. The rest tie the shard to its node.
//
// Begin with request_call.go and request_serve.go, which are the path of a request. retry_doc.go explains how retries are kept safe.
package shard

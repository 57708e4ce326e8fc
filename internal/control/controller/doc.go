// Package controller is what the elected control process knows and decides: tables and their
// partitions, nodes, and access keys.
//
// A Controller is a state machine with one owner, and no goroutines, sockets or clock. Calls
// change its memory at once. Flush then returns the records to commit and the commands to
// send. The owner must commit those records before it sends those commands, or shows anyone
// an answer given before that Flush. So nothing outside ever depends on what a successor,
// opened from the records, wouldn't know; and every command can be repeated.
//
// What nodes report (leaders, health, load, size) is never written, but for the history. A successor asks again.
//
// # Parts
//
// They are in layers. Each has state of its own, and knows the types only of those listed before it, which a test enforces.
// To reach a later one it is given a function, or the interface safekeeping.
//
// Records and members, in node_*.go and files of their own names.
//
//   - outbox: the records and commands for the next Flush.
//   - uptime: how long control has been running, over all its leaders.
//   - allowances: how many more bytes of records each access key may have written.
//   - changelog: what routers watch. A cursor is a place in it.
//   - decisions: what became of clients' recent changes, so that each is made [Once].
//   - Keyring: the access keys.
//   - history: a day of refusals, hot keys and events, by the minute.
//   - nodeSet: the nodes, and which are alive. It is warm once they have had time to report.
//   - processSet: the routers and control processes, and the traffic that routers last reported.
//   - Levels: the cluster's level, and who keeps it from rising.
//
// Tables, in table_*.go.
//
//   - earlierWrites: the last writes of deleted tables, whose copies the next table of that name must refuse.
//   - tableSet: the tables, and the tombstones of deleted ones.
//   - Maps: the tables' maps in portions, as routers load them.
//   - Usage: the index of the ledger of what tables consume, and their names, tags and sizes as that needs them.
//   - tallies: what each limited key's tables take, kept up as they change.
//   - leftovers: deleted tables that nodes have yet to drop, which still count against keys' limits.
//   - Limits: whether a call would take an access key's tables past its limits.
//   - partitionMap: each table's partitions. One that has split is a placeholder for pieces not yet heard of.
//   - healthCounts: how many of each table's partitions are in trouble, counted again only after a change.
//   - directories: the list of each table's nodes, by which they lend each other tokens.
//   - lifecycle: creating, updating and deleting. A table is settled when it is gone, or ACTIVE with its record logged (table_description.go).
//   - splitCredit: how many more pieces each partition may make without asking.
//   - merger: which neighbours have cooled, and the next step toward joining them.
//   - preparations: the events that owners have announced, and the next step toward spreading their keys.
//   - streams: the tables that have streams, whose eras it begins and forgets.
//   - enlargements: the tables whose budgets have been raised, until their new partitions have been spread over the nodes.
//   - onDemand: the on-demand tables of release 0.4, until the upgrade lets them take the rules of this one.
//   - confirmations: what reports have said that would change a record, until the table's nodes have been asked.
//
// Backups, in backup*.go.
//
//   - Backups: the backups that are being written, deleted or restored, and how far each has got.
//   - BackupSets: the backup of all tables that is under way, and its schedule.
//   - BackupCuts: the partitions that keep old rows for a backup, until none needs them.
//   - Shipping: the tables with point-in-time recovery, and the number of the latest round (shipping.go).
//
// Recovery from an old or empty catalog, and from lost disks, in recovery_*.go.
//
//   - Losses: what an operator can do about lost disks.
//   - Revocations: the keys that have been revoked, which every node remembers for a catalog that goes back.
//   - rollCall: which nodes have yet to say what they hold since the catalog was founded, perhaps on an old copy.
//   - catchUp: the tables whose partitions may have logged a later record than the catalog's.
//   - strays: the tables that nodes hold and the catalog has missed, until they have been adopted.
//   - Escrow: the nodes, keys and latest calls, which a few nodes keep for a catalog that goes back. Its contents come from the other parts. It also knows whether the cluster has been founded (recovery_found.go).
//
// What must not act on an old catalog, and so asks those.
//
//   - cellSet: which cell each node is in.
//   - globalIndexes: the hidden tables that have yet to agree with the records of the tables whose indexes they hold.
//
// The Controller's own methods are the calls that it answers (table_calls.go, cluster_calls.go, recovery_rebuild.go, trouble.go)
// and what it hears from nodes (node_reports.go).
package controller

// Package level lets two releases run side by side.
//
// A cluster has a level, which says what its processes may write and send. A build supports the levels from [Oldest] to
// [Newest]. The level only rises, and only control raises it, once every process supports the next. So whoever hears
// of a level, from anyone in its cluster, may use it, and until then a newer build does nothing that an older one can't read.
//
// A level below Oldest that is stored counts as none, so a stopped cluster opens and takes the newest, as a new one does.
// This build never says such a level. So one that is heard shows a running cluster, which it must not join.
//
// To add a feature that an older build would misread or ignore:
//
//  1. Give it a constant below, one above the newest level of the last release, and make that the value of latest.
//  2. List its new fields and enum values in [introduced].
//  3. Ask where the feature enters the cluster: [Gate.Allows] in a router or a node, or Levels.Require in the controller.
//
// A test fails for a field that has no level, and a leader panics sooner than log one that the cluster's level doesn't allow.
package level

import (
	"fmt"
	"strconv"
)

// A Level numbers a set of commands, messages and formats. Zero means that none has been heard of, and allows only what needs no gate.
type Level uint32

// The levels, under the names of the features that need them.
const (
	// Oldest is the lowest level at which this build can take part in a cluster. It is at most the newest of the last release.
	Oldest Level = 4

	Comparisons   Level = 5 // replicas compare their items, and dispute those that differ
	RestoredIDs   Level = 5 // a restored table knows that it has all its request IDs
	KeptSets      Level = 5 // a backup set records how long it is kept
	ScatteredSets Level = 5 // it copies its tables in an order that keeps every node busy
	FailedBackups Level = 5 // a backup or set that can never end is listed as failed
	Imports       Level = 5 // routers heed X-Heatsink-Table-Id, and leaders serve only an import's latest run

	FiledCounts   Level = 5 // a denial stops an SDK's lower counts at any date, after a change of leaders too
	OmittedEvents Level = 5 // the history counts by table the events that it leaves out
	SpentGraces   Level = 5 // the catalog records that a dead node has had its grace
	SpreadRefills Level = 5 // another node can take over a replica that waits to be refilled
	Reservations  Level = 5 // a transaction's hot item is admitted before its other items are locked
	TwinClaims    Level = 5 // a transaction within one partition is decided while its token's claim commits

	History Level = 5 // partitions give their changes timestamps, and can keep a history of them

	PointInTime Level = 5 // a table's history can be shipped to the store of backups, and restored from there

	Encryption Level = 5 // a table records that its owner asked for encryption at rest
	Warmth     Level = 5 // tables have a warm throughput, and on-demand ones have partitions for nothing else but their load

	ProvenKeepers Level = 5 // the escrow's keepers prove their disks, which can end a roll call
	BasedDeposits Level = 5 // a large deposit is a base and a difference

	Usage Level = 5 // routers report what tables consume, and the catalog has the index of that ledger

	// Level 6, by area.

	// Identity.
	RecordedSalvages Level = 6 // the catalog knows which tables have been salvaged

	// Access keys.
	Logouts Level = 6 // a key records which of its console sessions have been ended

	// Denials and reads.
	WholeDenials Level = 6 // a logged denial names its SDK's call, and a merge doesn't hasten its end
	WholeReads   Level = 6 // a page takes one read in each partition, and pays its ceiling in instalments
	Holdings     Level = 6 // a history knows which rows in other partitions its trims have outlived

	// Tokens.
	FinalMismatches Level = 6 // a bar can stop one transaction under a token, and spare the others

	// Throttles.
	Bans Level = 6 // a leader denies a hot item's writes ahead of time, and routers throttle those unasked

	// Disputes.
	DisputedEntries Level = 6 // a global index marks the entries of a disputed item

	// Admission.
	HotKeysCosts Level = 6 // a hot key's index entries, and its transactions' other items, rank as it does

	// Clocks.
	ClockSettings Level = 6 // an operator can set the cluster's clock, and a leader can withdraw a misdating

	// Backups and restores.
	SetMakers      Level = 6 // a backup set says which cluster made it
	ParentLines    Level = 6 // the catalog remembers its last line of manifests until the next has one
	CopiedLines    Level = 6 // a line of manifests says that it began on old copies of its ancestor's disks
	EditedRestores Level = 6 // a restored partition records that it has been written to

	// Deletions.
	ClosingTables Level = 6 // a deletion waits for the table's history

	// Imports.

	latest Level = 6
)

// introduced lists the fields and enum values of package wire that came with each level after the oldest, as "Message.field" or
// "Message.VALUE". A field's own fields need no entry. All others are in internal/testdata/ungated.txt.
var introduced = map[Level][]string{
	5: {
		// Denials.
		"DenialsCommand.file_counts", "Request.check_counts",
		"Member.refills",

		// Salvage, which needs no gate: nothing of it is stored, and release 0.4 finds no order in these.
		"AdminOp.salvage", "Salvage.verdicts", "SalvageOrders.choose", "SalvageOrders.approved", "LostPartitions.tables",
		"LostPartition.unchosen", "LostPartition.desc", "LostPartition.verdicts",

		// Comparing replicas.
		"PartitionState.comparison", "Command.compare", "Command.dispute", "PeerMessage.stretch", "Reply.disputed", "PartitionStatus.uncompared", "PartitionStatus.disputed",
		"ClusterStatus.uncompared_partitions", "ClusterStatus.disputed_partitions", "ClusterStatus.disputed_tables",

		"Minute.omitted_by_table", "NodeRecord.had_grace",

		// Disks and repairs, which need no gate: nothing of them is stored, and release 0.4 does without them.
		"NodeReport.disk_size", "NodeReport.disk_used", "NodeReportAck.due_pace", "NodeStatus.disk_size", "NodeStatus.disk_used", "ClusterStatus.repairs",

		// An index's announced keys, which need no gate: nothing of them is stored, and release 0.4 does without.
		"FeedBatch.announced_ms", "FeedReceipt.preparation",

		// Transactions on a hot item.
		"Step.RESERVE", "Step.reservation", "Step.would_reserve",
		"Request.has_twin",
		// History.
		"Settings.history", "PartitionState.timestamp_us", "PartitionState.history", "Command.least_us", "Command.tick", "WriteCommand.after_us",
		"Change.records", "Change.patches", "SweepCommand.trim", "SweptItem.patches", "Request.HISTORY", "PartitionStatus.history_bytes",
		"Step.after_us", "Commitment.commit_us", "Settlement.commit_us", "Reply.timestamp_us", "RaftMessage.crowded", "NodeReport.crowding_tables", "Reply.history_full",
		"Merge.era",

		// Streams.
		"Table.streams", "TableUpdate.stream", "ListTablesRequest.with_streams", "TableChange.streams",
		"ClusterStatus.streams", "ClusterStatus.stream_bytes", "MemberReport.stream_lags_ms",

		// Shipping histories.
		"Table.recovery_days", "TableUpdate.recovery_days", "BackupSegment.clock_us", "BackupSegment.latest_us", "Command.ship", "Command.misdating", "Lock.timestamp_us",

		// Clients' pools, which need no gate: nothing of them is stored, and release 0.4 does without.
		"Request.client", "Request.back_to_back",

		"Table.encrypted", "TableUpdate.encrypted", "RestoreRequest.encrypted",

		// Warm throughput.
		"Billing.warm", "Settings.warm", "Throughput.reads", "Throughput.writes", "Table.warming", "IndexState.warming",

		// Half-price reads need none either: a leader of release 0.4 charges the whole price, which keeps every bound.
		"Request.half_price",

		// The escrow. A report's field needs no gate, since nothing of it is stored.
		"Deposits.renewed_in", "EscrowRecord.complete_founding", "NodeReport.first_boot", "Deposit.base_id", "Deposit.base",

		// Patches of directories need none either: only a node that asks for them gets them.
		"NodeReport.remembered_directories", "NodeReportAck.directory_patches",

		// Restores to a time.
		"Backup.point", "RestoreRequest.point", "Restore.point", "LoadRequest.fold", "LoadResult.later_segments", "LoadCommand.ids",

		// Exports and imports.
		"Settings.importer", "Settings.opened_ms", "Table.opened_ms", "Request.importer", "Reply.fenced",
		"Backup.transfer", "Restore.imported", "BackupJob.EXPORTING",

		// Usage, and a team's history. These need no gate: nothing of them is stored, and the router sees if release 0.4 has ignored the patterns.
		"Table.consumed", "IndexState.consumed", "HistoryRequest.patterns", "History.heeded_patterns",

		// Backups.
		"Restore.has_all_ids", "BackupSet.keep_ms", "Backup.FAILED", "BackupSet.FAILED", "BackupSetRecord.failed", "BackupSetRecord.scattered",
	},
	6: {
		// Identity. These need no gate: nothing of them is stored, and release 0.5 does without.
		"RequestBatch.cluster", "PeerBatch.cluster", "AdminRequest.cluster", "NodeReportAck.cluster", "MemberReport.cluster", "MemberReportAck.cluster", "Changes.cluster",
		"ClusterStatus.in_doubt", "ClusterStatus.just_elected",
		"TableRecord.salvaged_generation", // this one is stored, and has a gate

		// Access keys. A caller's fingerprint needs no gate: it isn't stored, and release 0.5 does without.
		"Origin.caller_fingerprint", "AccessKey.sessions_ended_s",

		// Denials and reads.
		"DenialsCommand.Block.has_tries", "INSTALMENT", "ReadResult.owed_units",
		"HistoryState.former", "HistoryState.outlived_us", "HistoryResult.outlived",

		// Tokens.
		"Request.bar_digest",

		// The ration of inquiries, which needs no gate: nothing of it is stored, and release 0.5 does without.
		"ReplyBatch.inquiry_gap_ns", "Request.last_attempt", "Reply.rationed",

		// Throttles. The last three follow a logged ban, and so need no gate of their own.
		"PartitionState.bans", "Command.bans", "ReplyBatch.bans", "Request.pleads", "Reply.banned_date",
		"Request.slow_clocks", // needs none: release 0.5 does without

		// Routers' reports, which need no gate: nothing of them is stored, and release 0.5 does without.
		"MemberReport.cut_off", "MemberReport.unanswered", "MemberReport.unanswered_ms",

		// Admission.
		"FeedPart.of_hot_keys", "Step.of_hot_key",

		// Clocks.
		"ShippingManifest.setting", "RecoveryWindow.leads", "RestorePoint.lead_s", "Transfer.lead_s", "Misdating.token", "Table.clock_setting",
		// These need no gate: nothing of them is stored where release 0.5 reads it, and that does without them.
		"Ping.clock_us", "Ping.clock_setting", "NodeReport.clock", "NodeReportAck.clock", "Changes.clock", "Shipment.clock_setting", "HistoryResult.clock_setting", "ClusterStatus.clock_disputed_ms",

		// Backups and restores.
		"BackupSet.line", "BackupSet.control", "ShippingRecord.parent", "Ancestor.copied", "PartitionState.since_restore", "PartitionStatus.edited", "Restore.edited",
		// Which cluster is meant. These need no gate: the catalog has nothing of them, and release 0.5 does without.
		"TimelinesRequest.line", "TimelineList.clusters", "Timeline.deleted_here", "Transfer.line", "Transfer.round",

		// Slow nodes. These need no gate: nothing of them is stored, and release 0.5 does without.
		"RequestBatch.falls_behind", "RequestBatch.holds_back", "RequestBatch.lost_packets", "ReplyBatch.leeway_ms", "NodeReport.ambient_pace_ns",

		// Deletions.
		"Table.closing", "ShipOrder.frees_room",

		// Imports.
	},
}

// newest can be set by the linker, to make a build that behaves like an earlier release:
// -ldflags "-X heatsink/internal/sys/level.newest=5". The test of upgrades needs one.
var newest string

// Newest is the highest level that this build supports.
var Newest = func() Level {
	if n, err := strconv.ParseUint(newest, 10, 32); err == nil {
		return min(Level(n), latest)
	}
	return latest
}()

// Supported returns an [ErrUnknown] if the level is above Newest.
func Supported(l Level) error {
	if l > Newest {
		return fmt.Errorf("%w: the cluster has been upgraded to level %d, and this build supports levels up to %d", ErrUnknown, l, Newest)
	}
	return nil
}

// OfStored returns the level that a folder or a record stands for.
func OfStored(l Level) Level {
	if l < Oldest {
		return 0
	}
	return l
}

// checkRunning returns an error if a level at which another process is running is below Oldest.
func checkRunning(l Level) error {
	if l == OfStored(l) {
		return nil
	}
	return fmt.Errorf(`the cluster is running at level %d, and this build can't join one below %d: first upgrade it to release 0.4 and run "heatsink upgrade --finish", or else stop every process before starting this build`, l, Oldest)
}

// Package level lets two releases run side by side.
//
// A cluster has a level, which says what its processes may write and send. A build supports the levels from [Oldest] to
// [Newest]. The level only rises, and only control raises it, once every process supports the next. So whoever hears
// of a level, from anyone, may use it, and until then a newer build does nothing that an older one can't read.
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

// A Level numbers a set of commands, messages and formats. Zero means that none has been heard of, and allows what Oldest does.
type Level uint32

// The levels, under the names of the features that need them.
const (
	// Oldest is the lowest level at which this build can take part in a cluster.
	Oldest Level = 1

	PrepareTable    Level = 2
	LocalIndexes    Level = 2
	SeparatedValues Level = 2 // Pebble keeps large values in files of their own
	Cells           Level = 2

	DelegatedSnapshots Level = 3

	Ring           Level = 3 // a node keeps a log of its own, and Pebble none
	Seals          Level = 3 // a node that stops for a reboot leaves proof with its peers
	GlobalIndexes  Level = 3
	CombinedWrites Level = 3
	Revocations    Level = 3 // nodes remember which access keys were revoked
	LoggedDenials  Level = 3 // a partition records the retries that were throttled
	Transactions   Level = 3
	PackedRanks    Level = 3 // a leader ranks many keys in one hint
	BackupSets     Level = 3

	LostPartitions Level = 4 // one can be salvaged, and the catalog records that a deleted table had one

	WholeOutcomes Level = 4 // a cancelled transaction's outcome is recorded with every reason
	Quotes        Level = 4 // a large transaction asks for its items' prices before it pays

	Escrow Level = 4 // nodes keep, encrypted, what an old catalog could not learn from partitions

	BackupCuts       Level = 4 // a backup holds each transaction whole or not at all
	FormerNames      Level = 4 // a restored table knows the names that its items have had
	OwedTombstones   Level = 4 // a deletion from a full store of backups ends before its tombstone is written
	ScheduleHomes    Level = 4 // a schedule of backups knows which control processes run it
	LastDescriptions Level = 4 // control can describe a deleted table to a retry
	SharedDecisions  Level = 4 // control knows a retry that another access key has signed

	Detours Level = 4 // a third process passes on what two can't send each other, and control hears of cut links

	latest Level = 4
)

// introduced lists the fields and enum values of package wire that came with each level after the oldest, as "Message.field" or
// "Message.VALUE". A field's own fields need no entry. All others are in internal/testdata/ungated.txt.
var introduced = map[Level][]string{
	2: {
		"Directory.cells", "AdmissionMessage.between_pools", "AdmissionMessage.appointed",
		"NodeRecord.membership", "NodeList.membership", "NodeReport.membership", "NodeStatus.cell", "ClusterStatus.partitions_astray",
		"Table.indexes", "Table.index_counts", "Settings.indexed", "PartitionState.indexes", "Change.entries",
		"Census.indexes", "CensusStep.indexes", "SweptItem.entries",
		"RestoreRequest.indexes", "PartitionStatus.indexes", "RangeRead.index",
		"WriteResult.COLLECTION_FULL", "WriteResult.index_units", "WriteResult.collection_least_gb", "WriteResult.collection_most_gb",
		"Settings.preparation", "Table.preparation", "Table.spread", "TableUpdate.preparation", "TableUpdate.prepared_table",
		"TableChange.preparation", "ClusterStatus.announcements", "Request.announced",
	},
	3: {
		// Snapshots that followers send.
		"PeerMessage.delegation", "PeerMessage.delegation_result",

		// Feeding a global index.
		"Index.partition_key", "IndexedTable.feeds", "Settings.index_of", "Directory.feeds", "PartitionState.feed", "PartitionState.fed_epoch",
		"Change.global_entries", "SweptItem.global_entries", "EntryChange.global_index", "Command.feed", "Command.entries",
		"PeerMessage.feed_batch", "PeerMessage.feed_receipt", "PartitionStatus.feeds", "WriteResult.feed_units", "WriteResult.misfit", "Reply.index",

		// Making, describing and reading one.
		"Table.global_indexes", "Table.index_of", "TableUpdate.global_indexes", "TableChange.global_indexes", "RestoreRequest.global_indexes",
		"Spread.index_keys", "ClusterStatus.lagging",

		// Seals.
		"PeerMessage.seal_request", "PeerMessage.seal_offer", "RecoveryRequest.seal", "RecoveryResponse.seal_intact", "ReplicaRecord.seal",

		// Combined writes and shared queries.
		"Settings.combine_writes", "WriteCommand.combined", "WriteCommand.records", "WriteCommand.other_items",
		"Reply.tag_would_help", "BusyKey.sharing_would_help", "BusyKey.combining_would_help",

		// Transactions.
		"Write.CHECK", "Request.step", "Reply.part", "Reply.stamp", "Reply.pay_first", "Reply.short_of_tokens",
		"Request.expects_lock", "Reply.locked", "PeerMessage.settlement", "PartitionState.transactions",
		"Command.transactions", "WriteCommand.lock", "WriteCommand.unlock", "WriteCommand.commitments",

		// Inquiries.
		"Command.denials", "PartitionState.denials",

		// Revoked keys.
		"Keyring.revocations", "AccessKeyList.revocations", "AdminOp.keep_revocations", "NodeReport.revocations",

		// Backups of all tables.
		"BackupSetRecord.current", "BackupSetRecord.schedule", "RestoreRequest.all_settings", "Restore.all_settings",

		// Admission.
		"HeatHint.ranks",
	},
	4: {
		// Partitions that have lost a majority of their disks.
		"AdminOp.salvage", "AdminOp.describe_log", "AdminResult.log", "TransactionState.salvaged_in", "TableTombstone.outcomes_lost",

		// Outcomes of transactions.
		"Step.RECALL", "Step.reasons", "Step.positions", "StepResult.reasons", "Commitment.reasons", "Settlement.reasons",
		"WriteResult.BLAMELESS", "WriteResult.reasons", "StepResult.TOO_LARGE", "Step.QUOTE", "Step.unquoted", "Request.bar_result",
		"Step.plain_digest", "WriteCommand.plain_digest",

		// The escrow.
		"AdminOp.keep_deposits", "NodeReport.deposits", "TableRecord.ordered_version", "StrayTable.ordered", "StrayTable.planned",
		"EscrowRecord.caught_up_founding", "EscrowRecord.missed_founding", "EscrowRecord.first_version", "EscrowRecord.parts", "EscrowRecord.keepers",
		"NodesDeposit.keepers", "NodesDeposit.nodes", "NodesDeposit.lost", "KeysDeposit.keys", "KeysDeposit.first_key",
		"CallsDeposit.decisions", "CallsDeposit.others_signed_ms", "CallsDeposit.tables", "CallsDeposit.deleted", "CallsDeposit.forgotten",
		"CallsDeposit.writes_until_ms", "CallsDeposit.jobs", "CallsDeposit.set", "EscrowRecord.origin", "StrayTable.amended",
		"EscrowRecord.presumed_new_founding", "EscrowRecord.earlier",

		// Ways around cut links.
		"Ping.in_touch", "PeerMessage.detour", "FeedBatch.via", "FeedReceipt.via", "Settlement.via", "RelayedCall.node", "RelayedCall.via",
		"NodeReport.peers_down", "NodeReport.peers_up", "NodeReportAck.keep_watching", "NodeReportAck.cut_off", "NodeStatus.cut_from",

		// What control remembers of restores, schedules and deletions.
		"Restore.former_names", "BackupSchedule.controls", "BackupSetRecord.owed_tombstones", "Decision.deleted", "TableRecord.expiry_changed_at_cut",
		"BackupSetRecord.controls", "BackupSetRecord.moved", "Decision.shared_name", "Restore.unrecorded_listed", "EarlierWrites.inherited_until_ms",

		// Backups that hold whole transactions.
		"ExportRequest.cut", "BackupJob.cut", "BackupSetRecord.cut", "BackupSetRecord.last_started", "AdminOp.release_cut", "PartitionStatus.cuts",
		"PartitionState.cuts", "Command.cut", "WriteCommand.undo", "SweptItem.undo", "Step.cuts", "StepResult.cuts", "Lock.cuts",
	},
}

// newest can be set by the linker, to make a build that behaves like an earlier release:
// -ldflags "-X heatsink/internal/sys/level.newest=1". The test of upgrades needs one.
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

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
	Oldest Level = 4

	RestoredIDs Level = 5 // a restored table knows that it has all its request IDs
	Imports     Level = 5 // routers heed X-Heatsink-Table-Id, on which an import relies

	latest Level = 5
)

// The levels up to Oldest.
const (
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
	OwedTombstones   Level = 4 // a deletion from a full store of backups ends before its tombstone is written
	ScheduleHomes    Level = 4 // a schedule of backups knows which control processes run it
	LastDescriptions Level = 4 // control can describe a deleted table to a retry
	SharedDecisions  Level = 4 // control knows a retry that another access key has signed

	Detours Level = 4 // a third process passes on what two can't send each other, and control hears of cut links
)

// introduced lists the fields and enum values of package wire that came with each level after the oldest, as "Message.field" or
// "Message.VALUE". A field's own fields need no entry. All others are in internal/testdata/ungated.txt.
var introduced = map[Level][]string{
	5: {
		// Backups.
		"Restore.has_all_ids",
	},
}

// newest can be set by the linker, to make a build that behaves like an earlier release:
// -ldflags "-X heatsink/internal/sys/level.newest=4". The test of upgrades needs one.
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

package controller

import (
	"slices"

	"heatsink/internal/rpc/wire"
)

// A table's partitions log its whole record: the Settings that nodes act on, and inside them the table's description,
// which nodes only keep. So a catalog that has gone back to an old copy can learn from them what it has missed.

// versionShift makes the number of the catalog's founding the upper part of each version of a record.
// An old copy of the catalog is always founded anew, so what it issues outranks whatever it has lost.
const versionShift = 28

// maxVersion is above every version that a founding can issue, and leaves room for as many again.
const maxVersion = 1 << 63

// logged returns the part of a table that its partitions keep. It is everything, including the fields of later releases,
// but for what only says how far the partitions have got.
func logged(meta *wire.Table) *wire.Table {
	meta = meta.CloneVT()
	meta.Status, meta.TtlStopping = 0, false
	return meta
}

// describedIn returns the table that the settings describe, or nil. Those of release 0.2 describe none.
func describedIn(settings *wire.Settings) *wire.Table {
	meta := new(wire.Table)
	if meta.UnmarshalVT(settings.GetDescription()) != nil || meta.Id == 0 {
		return nil
	}
	return meta
}

// described reports whether the table's settings describe it as it is now.
func (t *table) described() bool { return logged(t.Table).EqualVT(describedIn(t.Settings)) }

func (l *lifecycle) nextVersion(last *wire.Settings) uint64 {
	return max(last.GetVersion(), l.founding<<versionShift) + 1
}

// record returns the next version of a table's settings. Fields that this release doesn't know are passed on.
func (l *lifecycle) record(last *wire.Settings, meta *wire.Table) *wire.Settings {
	next := l.policy.settings(meta)
	next.Version = l.nextVersion(last)
	next.Description, _ = logged(meta).MarshalVT() // generated code, which can't fail
	next.ProtoReflect().SetUnknown(last.ProtoReflect().GetUnknown())
	return next
}

// wellFormed reports whether control could have issued these settings for the table, so that it may rely on their shape.
func wellFormed(settings *wire.Settings, meta *wire.Table, id uint64) bool {
	return meta.GetId() == id && wellNamed(meta) && !slices.ContainsFunc(meta.GlobalIndexes, malformedIndex) &&
		!slices.ContainsFunc(meta.Streams.GetAll(), malformedStream) && meta.PartitionKey != nil && meta.Billing != nil &&
		settings.Version < maxVersion && settings.Ceiling > 0 && settings.SplitBytes > 0 &&
		max(settings.ReadBudget, settings.WriteBudget, settings.Warm.GetReads(), settings.Warm.GetWrites()) <= maxBudget && (meta.Restore != nil || !settings.Restoring)
}

func malformedStream(s *wire.Stream) bool {
	return len(s.Eras) == 0 || slices.ContainsFunc(s.Eras, func(e *wire.Era) bool { return e.Shards == 0 || e.Shards > MaxPartitions })
}

func malformedIndex(g *wire.GlobalIndex) bool {
	return g.Definition.GetPartitionKey() == nil || g.Billing == nil
}

package partition

import (
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

// Timestamps come from a hybrid logical clock in the state. Each is above the last, and no lower than its command's date. A split
// copies the clock and a merge takes the later, so the timestamps of a hash rise whatever wall clocks do.
//
// A transaction has one commit time in all its tables: the first timestamp of its deciding entry. That is above the timestamps
// of its locks, and the entries that commit those are above it. So commit times are in the order in which each item saw them.
// A partition without a history takes timestamps only for those entries, since it may be the link between two that have one.

// NeedsDate reports whether a command should have a LeastUs, if the cluster's level allows that.
func NeedsDate(st *wire.PartitionState, cmd *wire.Command) bool {
	write := cmd.GetWrite()
	if write == nil {
		return cmd.GetTick() != 0 || cmd.GetShip() != nil || Files(st) && cmd.GetSweep() != nil
	}
	for it := range write.Items {
		if it.Change.GetRecords() > 0 || filesIDs(st, it) || it.Lock != nil || len(it.Commitments) > 0 || it.AfterUs != 0 {
			return true
		}
	}
	return false
}

// stampWrite gives an entry its timestamps, puts the first in its commitments and locks, and files its rows.
func stampWrite(w store.Writer, st *wire.PartitionState, cmd *wire.WriteCommand) {
	for it := range cmd.Items {
		st.TimestampUs = max(st.TimestampUs, it.AfterUs)
	}
	first := st.TimestampUs + 1
	for it := range cmd.Items {
		for _, c := range it.Commitments {
			c.CommitUs = first
		}
		if it.Lock != nil {
			it.Lock.TimestampUs = first
		}
		changes := it.Change.GetRecords() > 0 && Files(st)
		if !changes && !filesIDs(st, it) {
			continue
		}
		row := &wire.HistoryRow{Hash: it.Hash, Records: 1}
		if changes {
			row.Key, row.Records, row.Patches = it.Key, it.Change.Records, it.Change.Patches
			row.Item = imageOf(decodeRow(it.Change.Row).item, imagesOf(st.History) != wire.Images_NO_IMAGES)
		}
		if st.History.Shipping != nil {
			row.Ids = idsOf(it)
		}
		if it.Unlock {
			row.CommitUs = it.AfterUs
		} else if st.TimestampUs >= first {
			row.CommitUs = first
		}
		fileRow(w, st, row)
	}
	st.TimestampUs = max(st.TimestampUs, first)
}

// CommitTime returns that of the commitments in a command that has been applied, or zero.
func CommitTime(cmd *wire.WriteCommand) uint64 {
	for it := range cmd.Items {
		if len(it.Commitments) > 0 {
			return it.Commitments[0].CommitUs
		}
	}
	return 0
}

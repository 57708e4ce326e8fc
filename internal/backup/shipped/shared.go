package shipped

import (
	"slices"

	"heatsink/internal/rpc/wire"
)

// Marks are what one partition knows of the rounds that have shipped it.
type Marks struct {
	Table   uint64
	OfLines []*wire.ShippingState_Mark
}

// Shared returns as much of a manifest as is the past of the cluster whose partitions have these marks, and whether that is less than all. It accepts nil.
//
// No window passes the clock at which a partition was last shipped. If one has, and in a round that no partition here has seen,
// these disks are copies from before that round. What came after their last round is then another cluster's past, or a lost future.
func Shared(m *wire.ShippingManifest, marks []Marks) (_ *wire.ShippingManifest, copied bool) {
	var round, untilUs uint64
	passed := false
	for _, partition := range marks {
		var clockUs uint64
		for _, mark := range partition.OfLines {
			round, clockUs = max(round, mark.Round), max(clockUs, mark.ClockUs)
		}
		untilUs = max(untilUs, clockUs)
		passed = passed || clockUs != 0 && slices.ContainsFunc(Find(m, partition.Table).GetWindows(), func(w *wire.RecoveryWindow) bool { return w.ToUs > clockUs })
	}
	if !passed || m.Round <= round {
		return m, false
	}
	m = m.CloneVT()
	m.Tables = slices.DeleteFunc(m.Tables, func(t *wire.ShippedTable) bool {
		if !slices.ContainsFunc(t.Windows, func(w *wire.RecoveryWindow) bool { return w.ToUs > untilUs }) {
			return false
		}
		closeWindow(m, t)
		t.Windows = slices.DeleteFunc(t.Windows, func(w *wire.RecoveryWindow) bool { return w.FromUs > untilUs })
		for _, w := range t.Windows {
			w.ToUs = min(w.ToUs, untilUs)
		}
		return len(t.Windows) == 0 // the next round lists it again, if this cluster has it
	})
	return m, true
}

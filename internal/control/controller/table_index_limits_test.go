package controller

import (
	"testing"

	"heatsink/internal/rpc/wire"
)

func TestAnIndexKeepsARemovedLimitOnlyIfItsTableHasLess(t *testing.T) {
	w := newWorld(t, 3)
	for had, want := range map[uint64]uint64{30_000: 0, 40_000: 40_000} {
		g := &wire.GlobalIndex{Stage: wire.GlobalIndex_READY, Definition: &wire.Index{Name: "by-guild"}, Billing: &wire.Billing{PayPerRequest: true, WriteUnits: had, Warm: new(wire.Throughput)}}
		resize := &wire.IndexResize{Name: "by-guild", Was: g.Billing, Billing: &wire.Billing{PayPerRequest: true, Warm: g.Billing.Warm}}
		table := &wire.Table{Billing: &wire.Billing{PayPerRequest: true, WriteUnits: 30_000, Warm: new(wire.Throughput)}, GlobalIndexes: []*wire.GlobalIndex{g}}
		last := table.CloneVT()
		err := w.indexes.apply(&wire.TableUpdate{GlobalIndexes: &wire.IndexUpdate{Resize: []*wire.IndexResize{resize}}}, table)
		if w.onDemand.complete(last, table); err != nil || g.Billing.WriteUnits != want {
			t.Errorf("with its limit of %d removed, it has one of %d: %v", had, g.Billing.WriteUnits, err)
		}
	}
}

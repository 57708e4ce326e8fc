package controller

import (
	"strings"
	"testing"

	"heatsink/internal/rpc/wire"
)

// The router may have seen the table before its last change, or an earlier table of that name.
func TestControlGivesNoAttributeASecondType(t *testing.T) {
	w := newWorld(t, 3)
	on := func(name, kind string) *wire.GlobalIndex {
		return &wire.GlobalIndex{Stage: wire.GlobalIndex_READY, Definition: &wire.Index{Name: name, PartitionKey: &wire.KeyAttribute{Name: "guild", Type: kind}}}
	}
	for _, table := range []*wire.Table{
		{GlobalIndexes: []*wire.GlobalIndex{on("old", "S")}},
		{Indexes: []*wire.Index{{Name: "old", SortKey: "guild", SortType: "S"}}},
		{PartitionKey: &wire.KeyAttribute{Name: "guild", Type: "S"}},
	} {
		add := func(kind string) error {
			return w.indexes.addOrDrop(&wire.IndexUpdate{Create: []*wire.GlobalIndex{on("new", kind)}}, table.CloneVT())
		}
		if err := add("N"); err == nil || !strings.Contains(err.Error(), "redefined") {
			t.Errorf("a number in %v: %v", table, err)
		}
		if err := add("S"); err != nil {
			t.Errorf("a string in %v: %v", table, err)
		}
	}
}

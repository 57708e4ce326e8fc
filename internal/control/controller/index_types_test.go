package controller

import (
	"testing"

	"heatsink/internal/rpc/wire"
)

func TestANewIndexIsRefusedIfOneThatLentItATypeHasGoneMeanwhile(t *testing.T) {
	lender := &wire.Index{Name: "old", PartitionKey: &wire.KeyAttribute{Name: "guild", Type: "S"}}
	update := &wire.TableUpdate{GlobalIndexes: &wire.IndexUpdate{Beside: []*wire.Index{lender}}}
	if overtaken(update, &wire.Table{GlobalIndexes: []*wire.GlobalIndex{{Definition: lender, Stage: wire.GlobalIndex_READY}}}) {
		t.Error("it is refused though that index is there")
	}
	if !overtaken(update, new(wire.Table)) {
		t.Error("it is accepted though that index has gone")
	}
}

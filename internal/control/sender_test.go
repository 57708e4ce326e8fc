package control

import (
	"testing"

	"heatsink/internal/control/controller"
	"heatsink/internal/rpc/wire"
)

func TestANodeCollectsOnlyTheNewestDirectoryAndOnlyOnce(t *testing.T) {
	c := newSender(t.Context(), nil, nil)
	for version := range uint64(3) {
		op := &wire.AdminOp{Table: 7, Kind: &wire.AdminOp_SetDirectory{SetDirectory: &wire.Directory{Version: version}}}
		c.dispatch([]controller.Command{{Address: "a", Op: op}})
	}
	if ops := c.collect("a"); len(ops) != 1 || ops[0].GetSetDirectory().Version != 2 {
		t.Errorf("collected %v", ops)
	}
	if left := len(c.collect("a")) + len(c.collect("b")); left > 0 {
		t.Errorf("%d more were collected", left)
	}
}

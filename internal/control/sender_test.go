package control

import (
	"crypto/tls"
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

func TestANodeIsDialledAnewOnlyOnceItHasRestarted(t *testing.T) {
	c := newSender(t.Context(), new(tls.Config), nil)
	defer c.close()
	node := &wire.Identity{Address: "node-0:1", Boot: 1}
	first, err := c.conn(node.Address)
	if err != nil {
		t.Fatal(err)
	}
	for _, boot := range []uint64{1, 1, 2} {
		node.Boot = boot
		c.heard(node)
		if conn, _ := c.conn(node.Address); (conn == first) != (boot == 1) {
			t.Errorf("in run %d, the first connection is in use: %v", boot, conn == first)
		}
	}
}

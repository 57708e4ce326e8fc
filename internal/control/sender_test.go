package control

import (
	"crypto/tls"
	"net/http/httptest"
	"testing"
	"time"

	"heatsink/internal/control/controller"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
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

func TestANodeThatCannotBeCalledReportsInVain(t *testing.T) {
	c := newSender(t.Context(), new(tls.Config), nil)
	c.level = new(level.Gate)
	defer c.close()
	stranger := httptest.NewServer(nil) // which speaks no TLS
	defer stranger.Close()
	node := &wire.Identity{Address: stranger.Listener.Addr().String(), Boot: 1}
	c.heard(node)
	c.call(node.Address, nil)
	if c.hearWay(node.Address, "") != heardOnce {
		t.Fatal("one failed call was enough")
	}
	for began := time.Now(); c.hearWay(node.Address, "") != heardInVain; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("its reports still count")
		}
	}
	node.Boot++
	if c.heard(node); c.hearWay(node.Address, "") != heardOnce {
		t.Error("its next run got no fresh start")
	}
}

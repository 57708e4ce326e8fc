package client

import (
	"fmt"
	"testing"

	"heatsink/internal/rpc/wire"
)

func TestAWideDirectoryTravelsAsAPatchWhateverIsLost(t *testing.T) {
	const table = 7
	control, node, version := new(Patcher), Directories{}, uint64(0)
	// change moves the table off one host and onto another, and returns the answer to the node's next report.
	change := func() (*wire.Directory, *wire.NodeReportAck) {
		version++
		d := &wire.Directory{Table: table, Version: version}
		for i := range uint64(600) {
			d.Hosts = append(d.Hosts, fmt.Sprintf("node-%x:7100", (version+i)*0x9e3779b97f4a7c15>>40))
		}
		ack := &wire.NodeReportAck{Ops: []*wire.AdminOp{{Table: table, Kind: &wire.AdminOp_SetDirectory{SetDirectory: d}}}}
		control.Abridge(&wire.NodeReport{RememberedDirectories: node.Digests()}, ack)
		return d, ack
	}
	deliver := func(when string, wantPatch bool) {
		t.Helper()
		d, ack := change()
		size := ack.SizeVT()
		if node.Expand(ack); len(ack.Ops) != 1 || !ack.Ops[0].GetSetDirectory().EqualVT(d) || ack.WantFull || size < d.SizeVT()/50 != wantPatch {
			t.Errorf("%s, %d bytes gave the node %d operations", when, size, len(ack.Ops))
		}
	}
	deliver("at first", false)
	deliver("next", true)
	change()
	deliver("after a lost answer", true)
	for range keptVersions {
		change()
	}
	deliver("after many", false)
	control = new(Patcher)
	deliver("after an election", false)
	deliver("and next", true)

	_, ack := change()
	clear(node)
	if node.Expand(ack); len(ack.Ops) > 0 || !ack.WantFull {
		t.Errorf("a patch without its base gave %v", ack)
	}
}

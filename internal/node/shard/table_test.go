package shard

import (
	"testing"

	"heatsink/internal/fairness/admission"
	"heatsink/internal/node/store/memory"
	"heatsink/internal/rpc/wire"
)

func TestTheNewestDirectoryAndADeletionBothOutliveARestart(t *testing.T) {
	engine := memory.New()
	open := func() *tableSet {
		host := newHost(&Config{Engine: engine, Env: new(actor)})
		ts := &tableSet{host: host, gate: admission.New(admission.Config{}, nil), byID: map[uint64]*table{}}
		ts.loadRecords(func(uint64) bool { return true })
		return ts
	}
	ts := open()
	ts.setDirectory(1, &wire.Directory{Version: 5})
	ts.setDirectory(1, &wire.Directory{Version: 4})
	ts.setDirectory(2, &wire.Directory{Version: 1})
	ts.drop(0, 2, false)
	ts.host.commit(0)

	ts = open()
	ts.setDirectory(2, &wire.Directory{Version: 2})
	if v := ts.open(1).directory.GetVersion(); v != 5 || ts.dropped(1) || !ts.dropped(2) {
		t.Errorf("the directory has version %d; dropped: %v and %v", v, ts.dropped(1), ts.dropped(2))
	}
}

package shard

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

// A router calls an item of a batch unprocessed on the strength of an answer with no body.
func TestAProbeTellsWhetherARequestIDIsOnRecord(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(1))
	leader, write := st.leader(1), st.increment(1)
	probe := &wire.Request{Table: testTable, Hash: 1, Kind: wire.Request_PROBE, Key: write.Key, RequestId: write.RequestId}
	if r := st.ask(leader, probe); r.GetStatus() != wire.Reply_DONE || len(r.Body) > 0 {
		t.Errorf("before the write: %v", r)
	}

	st.send(leader, write)
	st.runUntil(time.Second, func() bool {
		queues := st.holder(leader, 1).lead.writes.sorted()
		return len(queues) > 0 && len(queues[0].unapplied) > 0
	})
	if r := st.ask(leader, probe); r.GetStatus() != wire.Reply_REFUSED {
		t.Errorf("while the write has yet to be committed: %v", r)
	}

	st.do(write)
	if r := st.do(probe); len(r.Body) == 0 {
		t.Errorf("after the write: %v", r)
	}
	st.wantCount(1, 2)
}

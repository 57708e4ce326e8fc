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

// Its successor's records are unknown to it, so its word would have a written item called unprocessed.
func TestADeposedLeaderDoesNotSayThatARequestIDHasNoRecord(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	// The others give a up for dead, and a hears nothing, as when it is paused.
	st.cut[pair("a", "b")], st.cut[pair("a", "c")] = true, true
	st.actors["b"].learn("a")
	st.actors["c"].learn("a")
	write := st.increment(1)
	st.do(write, "a")
	probe := &wire.Request{Table: testTable, Hash: 1, Kind: wire.Request_PROBE, Key: write.Key, RequestId: write.RequestId}
	if r := st.ask("a", probe); r.GetStatus() == wire.Reply_DONE && len(r.Body) == 0 {
		t.Fatal("the old leader said that a write which was acknowledged has no record")
	}
}

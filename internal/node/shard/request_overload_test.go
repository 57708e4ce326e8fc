package shard

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/node/replica"
	"heatsink/internal/rpc/wire"
)

// The follower's answers to appends are slow in coming, while those to the heartbeats of strong reads go on.
func TestAFollowerThatIsBeingProbedIsSentEachEntryOnce(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	copies := 0
	st.drop = func(from, to string, m *wire.PeerMessage) bool {
		if to == "c" && len(m.GetRaft().GetEntries()) > 0 {
			copies++
		}
		return from == "c" && hasType(m, raftpb.MsgAppResp)
	}
	st.heal("a", "c") // a new epoch, so the leader probes
	st.do(st.increment(1))
	for range 50 {
		st.do(get(1))
	}
	if copies > 1 {
		t.Errorf("one entry was sent %d times", copies)
	}
	st.drop = nil
	st.wantSettled(1, "a", "b", "c")
}

func TestAfterABlackoutTheOldLeaderIsWaitedFor(t *testing.T) {
	for _, returns := range []bool{true, false} {
		st := newStage(t, "a", "b", "c")
		st.sever("a", "b", "c")
		st.sever("b", "c")
		st.run(5 * time.Second)
		// Each follower hears the other first.
		delete(st.cut, pair("b", "c"))
		for name, other := range map[string]string{"b": "c", "c": "b"} {
			a, id := st.actors[name], st.actors[other].self
			a.shard.PeerChanged(st.now, replica.Peer{Address: other, Store: id.Store, Boot: id.Boot, Alive: true, Epoch: 99, OthersBy: st.now + time.Second})
			a.flush()
		}
		st.run(800 * time.Millisecond)
		if returns {
			st.heal("a", "b", "c")
		}
		st.run(time.Second)
		if elected := st.actors["b"].shard.Stats().Elections+st.actors["c"].shard.Stats().Elections > 0; elected == returns {
			t.Errorf("the leader returns: %v; another was elected: %v", returns, elected)
		}
	}
}

func TestASlowNodeHandsOverAndTakesNothingBack(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.tell(Conditions{Slow: true}, "a")
	st.run(time.Second)
	next := st.leader(1)
	if next == "a" || next == "" {
		t.Fatalf("%q leads", next)
	}
	st.kill(next)
	st.run(time.Second)
	if last := st.leader(1); last == "a" || last == "" {
		t.Errorf("then %q leads", last)
	}
}

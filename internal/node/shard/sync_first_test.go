package shard

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/rpc/wire"
)

// c knows that a split is on a's disk and on its own, and so committed. But a never hears so, and goes on confirming reads with b.
// Were c to apply the split while a leads, it could write to a piece with b, and a would serve the old value.
func TestAFollowerAppliesNoSplitBehindItsLeadersBack(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d")
	st.do(st.increment(loggedSplitAt))
	st.sever("d", "a", "b", "c")
	st.admin(1, st.moveOp("c", "d")) // only during a move does b make room for a piece while it has a leader
	st.run(time.Second)
	st.fallBehindForGood()
	// a begins a new term, and never learns how much b has logged. Or else b would depose it on giving up its log.
	st.drop = func(from, _ string, m *wire.PeerMessage) bool {
		return from == "b" && raftpb.MessageType(m.GetRaft().GetType()) == raftpb.MsgAppResp
	}
	st.handOver(1, "c")
	st.handOver(1, "a")

	split, vouched := st.holder("a", 1).replica.State().Applied+1, false
	st.drop = func(from, to string, m *wire.PeerMessage) bool {
		vouched = vouched || to == "c" && m.GetRaft().GetLeaderSynced() >= split
		kind := raftpb.MessageType(m.GetRaft().GetType())
		switch {
		case from == "a":
			return to == "b" && kind == raftpb.MsgApp
		case to == "a":
			return m.GetAdmission() == nil && (from == "c" || kind != raftpb.MsgHeartbeatResp)
		}
		return false
	}
	st.order(loggedSplitAt, splitOp())
	if st.run(100 * time.Millisecond); !vouched {
		t.Fatal("a should have told c that it has synced the split")
	}
	st.sever("a", "c")
	st.tell(Conditions{}, "b")
	st.run(5 * time.Second)

	want := int64(1)
	for _, name := range []string{"b", "c"} {
		if st.ask(name, st.increment(loggedSplitAt)).GetStatus() == wire.Reply_DONE {
			want++
		}
	}
	st.wantCount(loggedSplitAt, want, "b", "c")
}

// An append's word that the leader and its receiver are a majority stops short of any change of members that has yet to take effect.
func TestALeaderVouchesForNoEntryWhileItsMembersAreChanging(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d")
	st.fallBehindForGood()
	var changes, vouched int
	st.drop = func(from, to string, m *wire.PeerMessage) bool {
		if from != "a" || to != "c" {
			return false
		}
		r := m.GetRaft()
		if r.GetLeaderSynced() != 0 {
			vouched++
		}
		for i, e := range r.GetEntries() {
			if index := r.Index + 1 + uint64(i); e.Membership && index > r.Commit {
				if changes++; r.LeaderSynced >= index {
					t.Errorf("a vouched for its log up to %d, with a change of members at %d", r.LeaderSynced, index)
				}
			}
		}
		return false
	}
	st.admin(1, st.moveOp("b", "d"))
	st.wantSettled(1, "a", "c", "d")
	if changes < 4 || vouched == 0 {
		t.Fatalf("c should have been sent the move's four changes, and a's word between them: it got %d and %d", changes, vouched)
	}
}

package shard

import (
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/wire"
)

// An ordinary repair: b is down, and d is to replace it. c leads, applies the entry that makes d a voter, and is cut off before it
// tells anybody. b returns far behind, and elects a, whose first entry reaches d. Then a dies, and c returns.
//
// Three of the four members are up, with proof. c needs d's vote, and d has the longer log. But d takes itself for a learner, so it never campaigns.
func TestAGroupOutlivesALeaderThatToldNobodyOfTheStartOfAJointConfiguration(t *testing.T) {
	if knownbug.Fails(t, "H2") {
		return
	}
	st := newStage(t, "a", "b", "c", "d")
	for _, name := range st.names {
		st.actors[name].shard.cfg.LogLimits = shortLogs
	}
	st.handOver(1, "c")
	st.kill("b")
	for range 200 {
		st.do(st.increment(1))
	}
	st.run(time.Second)

	entry := st.holder("c", 1).replica.State().Applied + 2 // the first adds d as a learner
	st.drop = func(from, _ string, m *wire.PeerMessage) bool { return from == "c" && m.GetRaft().GetCommit() >= entry }
	st.admin(1, st.moveOp("b", "d"))
	if !st.runUntil(time.Second, func() bool { return st.holder("c", 1).applied().Member(4).Votes() }) {
		t.Fatal("the move has not got that far")
	}
	st.sever("c", "a", "b", "d")
	st.drop = nil

	st.actors["a"].slow = true // b's snapshot takes a while
	st.resume("b")
	if st.run(2 * time.Second); st.holder("a", 1).lead == nil {
		t.Fatal("b should have elected a")
	}
	st.kill("a")
	st.heal("c", "b", "d")

	if st.run(5 * time.Minute); st.leader(1) == "" {
		t.Fatal("b, c and d have been up for five minutes, and have no leader")
	}
	st.wantCount(1, 200)
}

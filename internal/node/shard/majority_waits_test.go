package shard

import (
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/wire"
)

// Every machine has rebooted at some time, and long since recovered. From then on there are only restarts with proof.
func TestANodeWithProofCountsForAPieceThatComesBySnapshot(t *testing.T) {
	if knownbug.Fails(t, "H13") {
		return
	}
	st := newStage(t, "a", "b", "c")
	st.rebootAll()
	st.kill("b")
	st.resume("a") // an upgrade, say. Now neither of the others has seen b running
	st.resume("c")
	st.do(st.increment(200))
	for _, name := range []string{"a", "c"} {
		st.actors[name].shard.cfg.LogLimits = shortLogs
	}
	st.admin(100, splitOp())
	for range 200 {
		st.do(st.increment(1))
	}
	st.kill("c")
	st.resume("b")
	st.wantCount(1, 200)
	if st.run(time.Minute); st.leader(200) == "" {
		t.Fatalf("a and b are up with proof, and b waits for %s", st.actors["b"].shard.tables.group(testTable, st.holder("a", 200).name.Partition).replica.Wait().For)
	}
	st.wantCount(200, 1)
}

// b stops between logging a split and applying it. The piece that needs it is a piece's piece, so many times over.
func TestAMajorityServesHoweverDeepItsPieceLiesBelowALoggedSplit(t *testing.T) {
	for name, depth := range map[string]uint64{"four splits": 4, "five splits": 5} {
		t.Run(name, func(t *testing.T) {
			st := newStage(t, "a", "b", "c", "d")
			st.do(st.increment(1 << 63))
			st.run(time.Second)
			logged := st.holder("b", 1).replica.State().Applied + 1
			st.drop = func(_, to string, m *wire.PeerMessage) bool {
				return to == "b" && (m.Partition != firstPartition || m.GetRaft().GetCommit() >= logged)
			}
			st.admin(1<<58, splitOp())
			st.run(10 * time.Millisecond)
			st.kill("b")
			st.drop = nil
			for i := range depth - 1 {
				st.admin((i+2)<<58, splitOp())
				st.run(100 * time.Millisecond)
			}
			for i := range depth - 1 { // the pieces between leave a, as the first is about to
				st.admin((i+1)<<58, st.moveOp("a", "d"))
				st.run(time.Second)
			}
			st.loseTheNeighbour()
			if st.run(time.Minute); st.holder("b", 1<<63).applied().GetId() == firstPartition {
				t.Fatal("a and b are up with proof, and b's old replica stands in the way for good")
			}
			st.wantCount(1<<63, 1)
		})
	}
}

// a and b commit a split, and b stops before it hears so. The first piece moves on, and the second waits to be copied to c.
// Then a dies. b and c are a majority of the second piece, and b has its data, but nobody tells b to apply the split.
func TestAMajorityServesAPieceThatOnlyALoggedSplitHolds(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d", "e")
	st.leaveThePieceOnTwoDisks(1)
	for _, move := range [][2]string{{"a", "d"}, {"c", "e"}} {
		st.admin(1, st.moveOp(move[0], move[1]))
		st.run(5 * time.Second)
	}
	for _, name := range []string{"a", "d", "e"} {
		st.kill(name)
	}
	st.drop = nil
	st.resume("b")
	st.wantLoggedSplitServed()
}

package shard

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

// loseTheNeighbour moves the first piece from a to d, kills c and d, and brings b back. So the pieces
// on a and b have a majority, and the first has only b, which was down for the splits.
func (st *stage) loseTheNeighbour() {
	st.t.Helper()
	st.admin(1, st.moveOp("a", "d"))
	if st.run(5 * time.Second); st.holder("a", 1) != nil {
		st.t.Fatal("the first piece has not left a")
	}
	st.kill("c")
	st.kill("d")
	st.resume("b")
}

func TestAMajorityServesThoughANeighbourThatSplitFromItHasNone(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d")
	st.do(st.increment(1))
	st.do(st.increment(200))
	st.kill("b")
	st.admin(100, splitOp())
	st.do(st.increment(1))
	st.loseTheNeighbour()
	st.do(st.increment(200))
	st.wantCount(200, 2)

	st.resume("b")
	st.resume("d") // with b, which has given up its data, it is a majority
	st.wantCount(1, 2)
	st.resume("c")
	st.wantSettled(1, "b", "c", "d")
	st.wantSettled(200, "a", "b", "c")
}

// The split that b has logged is committed, and b is half of the majority that holds it. The snapshot is of a piece's piece.
func TestAReplicaAppliesALoggedSplitAndDoesNotYield(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d")
	st.do(st.increment(1))
	st.do(st.increment(400))
	logged := st.holder("b", 1).replica.State().Applied + 2
	st.drop = func(_, to string, m *wire.PeerMessage) bool {
		return to == "b" && (m.Partition != firstPartition || m.GetRaft().GetCommit() >= logged)
	}
	st.admin(100, splitOp())
	st.run(10 * time.Millisecond)
	st.kill("b")
	st.drop = nil
	st.admin(300, splitOp())
	st.loseTheNeighbour()
	st.drop = func(_, to string, m *wire.PeerMessage) bool { return m.Partition == firstPartition }
	st.wantCount(400, 1)
	if first := st.holder("b", 1); first == nil || first.held.Last != 99 {
		t.Fatal("b should have applied the split, and kept the first piece")
	}
}

// b has logged a write that c's old disk lacks. Without its log, it must still not elect c.
func TestAReplicaThatHasYieldedVotesAsItsLogWould(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d")
	st.do(st.increment(1))
	old := st.actors["c"].disk.Clone()
	st.do(st.increment(1))
	st.kill("b")
	st.admin(100, splitOp())
	st.loseTheNeighbour()
	st.do(st.increment(200))
	st.resume("b")
	st.kill("a")
	st.restart("c", old)
	st.tell(Conditions{TrustDisk: true}, "c")
	if st.run(time.Minute); st.leader(1) != "" {
		t.Fatalf("%s leads without a write that b had logged", st.leader(1))
	}
}

func TestAReplicaWhoseLeaderIsSendingItASnapshotDoesNotYield(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.actors["a"].shard.cfg.LogLimits = shortLogs
	st.kill("b")
	st.admin(100, splitOp())
	st.run(time.Second)
	st.handOver(200, "c")
	for range 200 {
		st.do(st.increment(1))
	}
	st.actors["a"].slow = true
	st.resume("b")
	if st.run(time.Minute); len(st.actors["a"].sending) == 0 || st.actors["b"].shard.Stats().Yields > 0 {
		t.Fatal("b should be waiting for the first piece's snapshot, with its data")
	}
}

// b has frozen the right side for a merge, and missed all that followed: the COMMIT, and a split elsewhere.
func TestBothSidesOfAMissedMergeYield(t *testing.T) {
	st := newSplitStage(t, "a", "b", "c", "d")
	st.order(1, mergeOp())
	st.runUntil(time.Second, func() bool { return st.holder("b", 200).pendingLeft(st.holder("b", 200).applied()) != nil })
	st.actors["b"].disk.Sync()
	st.kill("b")
	st.run(time.Second)
	st.admin(150, splitOp())
	st.loseTheNeighbour()
	st.do(st.increment(200))
	st.wantCount(200, 2)
	st.resume("c")
	st.resume("d")
	st.wantSettled(120, "b", "c", "d")
	st.wantSettled(200, "a", "b", "c")
}

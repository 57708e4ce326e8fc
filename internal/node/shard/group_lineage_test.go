package shard

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

// withholdCommit keeps from b the news that the first partition's next entry is committed, and all of other partitions.
func (st *stage) withholdCommit() {
	st.run(time.Second)
	logged := st.holder("b", 1).replica.State().Applied + 1
	st.drop = func(_, to string, m *wire.PeerMessage) bool {
		return to == "b" && (m.Partition != firstPartition || m.GetRaft().GetCommit() >= logged)
	}
}

func dropFirstPartition(_, _ string, m *wire.PeerMessage) bool { return m.Partition == firstPartition }

// splitOnwards splits the last piece again and again.
func (st *stage) splitOnwards(from uint64, times uint64) {
	for i := range times {
		st.admin(from+(i+1)<<56, splitOp())
		st.run(100 * time.Millisecond)
	}
}

// leaveBOnlyADistantPiece splits the second piece ten times over, and moves all but the last off b.
func (st *stage) leaveBOnlyADistantPiece() {
	st.splitOnwards(loggedSplitAt, 10)
	for i := range uint64(10) {
		st.admin(loggedSplitAt+i<<56, st.moveOp("b", "d"))
		st.run(time.Second)
	}
}

func TestAnUnsettledSplitOutlastsAnyNumberOfSplitsAndMerges(t *testing.T) {
	const middle = 1 << 62
	st := newStage(t, "a", "b", "c", "d")
	st.admin(middle, splitOp())
	st.run(time.Second)
	st.leaveThePieceOnTwoDisks(middle)
	for _, hash := range []uint64{1, middle} {
		st.admin(hash, st.moveOp("b", "d"))
		st.run(time.Second)
	}
	for range 20 {
		st.admin(1, mergeOp())
		st.run(time.Second)
		st.admin(middle, splitOp())
		st.run(time.Second)
	}
	st.run(tombstoneReview)
	st.collectTombstones("c")
	st.kill("a")
	st.drop = nil
	st.resume("b")
	st.wantLoggedSplitServed()
}

// c gives up the first partition to take the second piece, which thus settles. The first piece's write is on a and b only.
func TestASplitIsListedUntilItsFirstPieceIsSettledToo(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d")
	st.kill("c")
	st.do(st.increment(1))
	st.withholdCommit()
	st.admin(loggedSplitAt, splitOp())
	st.kill("b")
	st.drop = dropFirstPartition
	st.resume("c")
	if st.run(10 * time.Second); st.holder("c", 1) != nil || st.holder("c", loggedSplitAt) == nil {
		t.Fatal("c should have given up the first partition for the second piece")
	}
	st.leaveBOnlyADistantPiece()
	st.kill("a")
	st.resume("b")
	st.run(time.Minute)
	st.drop = nil
	st.wantCount(1, 1)
}

// Nobody who knows of b's split can be reached, and no descriptor lists it any more. So a and c have both pieces.
func TestAReplicaYieldsThoughItHasLoggedASplitThatIsLongSettled(t *testing.T) {
	const last = 1<<64 - 1
	st := newStage(t, "a", "b", "c", "d")
	st.do(st.increment(1))
	st.do(st.increment(last))
	st.withholdCommit()
	st.admin(loggedSplitAt, splitOp())
	st.run(time.Second)
	st.kill("b")
	st.leaveBOnlyADistantPiece()
	st.kill("c")
	st.drop = dropFirstPartition
	st.resume("b")
	st.run(time.Minute)
	st.wantCount(last, 1)
	st.drop = nil
	st.run(time.Minute)
	st.wantCount(1, 1)
}

func TestALineageStaysShort(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	wantShort := func() {
		t.Helper()
		for g := range st.actors["a"].shard.tables.groups {
			if lineage := g.applied().Lineage; len(lineage) > 5 {
				t.Fatalf("a descriptor lists %v", lineage)
			}
		}
	}
	st.splitOnwards(0, 40)
	wantShort()
	for range 40 {
		st.admin(1, mergeOp())
		st.run(time.Second)
		wantShort()
	}
}

// b knows that the split is committed, and can't apply it until its disk has synced it.
func TestNothingDeletesAReplicasDataAheadOfACommittedSplit(t *testing.T) {
	deletions := map[string]func(st *stage) (deletes bool){
		"a snapshot": func(st *stage) bool {
			leader, b := st.holder("a", 1), st.actors["b"]
			_, term := leader.replica.Leader()
			_, err := b.shard.OfferSnapshot(st.now, &wire.SnapshotHeader{
				Sender: st.actors["a"].self, ToStore: b.self.Store, From: leader.name.Replica, To: st.holder("b", 1).name.Replica,
				Term: term, State: leader.replica.State().CloneVT(),
			})
			return err == nil
		},
		"a removal": func(st *stage) bool {
			st.admin(1, st.moveOp("b", "d"))
			st.run(time.Second)
			return st.holder("b", 1) == nil
		},
		"a yield": func(st *stage) bool {
			st.sever("b", "a", "c")
			st.run(time.Second)
			return st.holder("b", 1).replica.Yield(st.now, st.holder("a", loggedSplitAt).applied())
		},
	}
	for name, deletes := range deletions {
		t.Run(name, func(t *testing.T) {
			st := newStage(t, "a", "b", "c", "d")
			st.actors["b"].stuck = true
			st.admin(loggedSplitAt, splitOp())
			st.run(10 * time.Millisecond)
			if st.holder("b", loggedSplitAt) != st.holder("b", 1) {
				t.Fatal("b should not have applied the split")
			}
			if deletes(st) {
				t.Fatal("b gives up the second piece's data")
			}
		})
	}
}

// a's disk is a copy from between logging a split and applying it. It has led the piece in the founder's term already.
func TestAnOldDiskDoesNotFoundAPieceAgain(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.drop = func(_, to string, _ *wire.PeerMessage) bool { return to == "a" }
	st.order(loggedSplitAt, splitOp())
	st.run(time.Millisecond)
	old := st.actors["a"].disk.Clone()
	st.drop = nil
	st.run(time.Second)
	st.do(st.increment(loggedSplitAt))

	st.drop = func(_, _ string, m *wire.PeerMessage) bool { return m.Partition != firstPartition }
	st.restart("a", old)
	if !st.runUntil(time.Minute, func() bool { return st.holder("a", loggedSplitAt) != st.holder("a", 1) }) {
		t.Fatal("a should have applied the split")
	}
	if st.holder("a", loggedSplitAt).replica.AsLeader() != nil {
		t.Fatal("a leads the founder's term for a second time")
	}
}

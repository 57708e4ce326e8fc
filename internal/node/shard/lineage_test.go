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
	st := newStage(t, "a", "b", "c")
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
	st.splitOnwards(loggedSplitAt, 10)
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
	st.splitOnwards(loggedSplitAt, 10)
	for i := range uint64(10) {
		st.admin(loggedSplitAt+i<<56, st.moveOp("b", "d"))
		st.run(time.Second)
	}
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
func TestASnapshotWaitsForACommittedSplitToBeApplied(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.run(time.Second)
	b := st.actors["b"]
	b.stuck = true
	st.admin(loggedSplitAt, splitOp())
	st.run(10 * time.Millisecond)
	if st.holder("b", loggedSplitAt) != st.holder("b", 1) {
		t.Fatal("b should not have applied the split")
	}
	leader := st.holder("a", 1)
	_, term := leader.replica.Leader()
	header := &wire.SnapshotHeader{
		Sender: st.actors["a"].self, ToStore: b.self.Store, From: leader.name.Replica, To: st.holder("b", 1).name.Replica,
		Term: term, State: leader.replica.State().CloneVT(),
	}
	if _, err := b.shard.OfferSnapshot(st.now, header); err == nil {
		t.Fatal("b would take a snapshot that deletes the second piece")
	}
}

// b's disk is a copy from before the split, and has forgotten a write to the piece that only a and b had.
func TestAnOldDiskDoesNotCountForAPieceThatItHasForgotten(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.cutLogsEarly()
	st.rebootAll()
	old := st.actors["b"].disk.Clone()
	st.cutLogsEarly()
	st.admin(loggedSplitAt, splitOp())
	st.run(time.Second)
	piece := st.holder("a", loggedSplitAt).name.Partition
	st.handOver(loggedSplitAt, "a")
	st.drop = func(_, to string, m *wire.PeerMessage) bool { return m.Partition == piece && to == "c" }
	st.do(st.increment(loggedSplitAt))
	st.kill("b")
	st.outrunLog(1)

	// The first piece recovers and comes by snapshot. Of the second, b hears only from c.
	st.drop = func(from, to string, m *wire.PeerMessage) bool {
		return m.Partition == piece && (from == "a" || to == "a")
	}
	st.restart("b", old)
	if st.run(5 * time.Second); st.holder("b", 1) == nil || st.holder("b", loggedSplitAt) != nil {
		t.Fatal("b should have the first piece, and not the second")
	}
	st.kill("a")
	if st.run(time.Minute); st.leader(loggedSplitAt) != "" {
		t.Fatalf("%s leads without an acknowledged write", st.leader(loggedSplitAt))
	}
}

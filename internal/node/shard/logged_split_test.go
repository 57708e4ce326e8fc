package shard

import (
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/wire"
)

const loggedSplitAt = 1 << 63 // so that both sides keep a slice of the budget

// leaveThePieceOnTwoDisks has a and b commit a write and then a split, and takes b down before it hears that the split is committed.
// c, which was away, then gets the snapshot of the first piece. That of the second is still to come, so the write is on a and b only.
// Until the story lifts st.drop, it stands in for a snapshot that is slow, or waits in a queue.
func (st *stage) leaveThePieceOnTwoDisks(hashOfFirst uint64) {
	st.t.Helper()
	for _, name := range st.names {
		st.actors[name].shard.cfg.LogLimits = shortLogs
	}
	parent := st.holder("a", hashOfFirst).name.Partition
	st.kill("c")
	st.do(st.increment(loggedSplitAt))
	for range 200 {
		st.do(st.increment(hashOfFirst))
	}
	st.run(time.Second)
	logged := st.holder("b", hashOfFirst).replica.State().Applied + 1
	st.drop = func(_, to string, m *wire.PeerMessage) bool {
		return to == "b" && (m.Partition != parent || m.GetRaft().GetCommit() >= logged)
	}
	st.admin(loggedSplitAt, splitOp())
	st.kill("b")
	piece := st.holder("a", loggedSplitAt).name.Partition
	st.drop = func(_, _ string, m *wire.PeerMessage) bool { return m.Partition == piece }
	st.resume("c")
	st.actors["c"].shard.cfg.LogLimits = shortLogs
	if st.run(2 * time.Second); st.holder("c", hashOfFirst) == nil || st.holder("c", loggedSplitAt) != nil {
		st.t.Fatal("c should have the first piece, and not yet the second")
	}
}

// wantLoggedSplitServed wants b and c, which are a majority of the second piece, to have kept its write and to serve it.
func (st *stage) wantLoggedSplitServed() {
	st.t.Helper()
	st.run(time.Minute)
	kept := false
	for _, name := range []string{"b", "c"} {
		_, ok := st.actors[name].disk.Get(partition.Place(testTable, loggedSplitAt, testKey))
		kept = kept || ok
	}
	if !kept {
		st.t.Fatal("b has deleted the last copy of an acknowledged write")
	}
	st.wantCount(loggedSplitAt, 1)
}

// a's disk is the only one that is ever lost. A descriptor remembers eight splits, and b has logged the ninth from last.
func TestALoggedSplitIsAppliedHoweverManyFollowedIt(t *testing.T) {
	if knownbug.Fails(t, "D1") {
		return
	}
	overtake := map[string]func(*stage){
		"by a snapshot": func(st *stage) {
			for range 200 {
				st.do(st.increment(1))
			}
		},
		"by its removal": func(st *stage) { st.admin(1, st.moveOp("b", "d")); st.run(time.Second) },
	}
	for how, overtakeB := range overtake {
		for name, later := range map[string]uint64{"seven more splits": 7, "eight more splits": 8} {
			t.Run(how+" after "+name, func(t *testing.T) {
				st := newStage(t, "a", "b", "c", "d")
				st.leaveThePieceOnTwoDisks(1)
				for i := range later {
					st.admin(loggedSplitAt-(i+1)<<58, splitOp())
					st.run(100 * time.Millisecond)
				}
				overtakeB(st)
				st.kill("a")
				st.drop = nil
				st.resume("b")
				st.wantLoggedSplitServed()
			})
		}
	}
}

// The partition that split is repaired, and merged into its left neighbour. b hears of that end from control, or from
// a store that has collected the tombstone. Such a proof is made from b's own descriptor, and so names no split.
func TestALoggedSplitIsAppliedThoughItsPartitionHasBeenMergedAway(t *testing.T) {
	if knownbug.Fails(t, "D1") {
		return
	}
	const middle = 1 << 62
	for _, from := range []string{"a tombstone", "a collected tombstone", "control"} {
		t.Run("b hears from "+from, func(t *testing.T) {
			st := newStage(t, "a", "b", "c", "d")
			st.admin(middle, splitOp())
			st.run(time.Second)
			st.leaveThePieceOnTwoDisks(middle)
			for _, hash := range []uint64{1, middle} {
				st.admin(hash, st.moveOp("b", "d"))
				st.run(time.Second)
			}
			st.admin(1, mergeOp())
			st.run(tombstoneReview + time.Second)
			joined := st.holder("c", middle).applied()
			if joined.First != 0 {
				t.Fatal("the merge has not happened")
			}
			if from == "a collected tombstone" {
				st.collectTombstones("c")
			}
			st.kill("a")
			st.drop = nil
			if from == "control" {
				st.sever("b", "c", "d")
			}
			st.resume("b")
			if b := st.actors["b"]; from == "control" {
				st.run(leaderlessPatience + time.Second)
				b.do(func() {
					b.shard.Admin(st.now, &wire.AdminOp{Table: testTable, Kind: &wire.AdminOp_Collect{Collect: joined}}, func(*wire.AdminResult) {})
				})
				st.run(time.Second)
				st.heal("b", "c", "d")
			}
			st.wantLoggedSplitServed()
		})
	}
}

package shard

import (
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/wire"
)

// splitAsRelease02 has a node's leader propose a split as release 0.2 did, with no lineage.
func (st *stage) splitAsRelease02(name string, at uint64) {
	st.t.Helper()
	g := st.holder(name, at)
	first, second := g.applied().CloneVT(), g.applied().CloneVT()
	first.Last, second.First, second.Id = at-1, at, st.rand.Uint64()
	first.Lineage, second.Lineage = nil, nil
	first.Generation++
	second.Generation++
	for i, m := range second.Members { // its founder comes first
		if m.Address == name {
			second.Members[0], second.Members[i] = m, second.Members[0]
		}
	}
	split := &wire.SplitCommand{Generation: g.applied().Generation, Pieces: []*wire.Descriptor{first, second}}
	if !g.replica.AsLeader().Propose(st.now, &wire.Command{Kind: &wire.Command_Split{Split: split}}) {
		st.t.Fatalf("%s doesn't lead", name)
	}
	g.s.runQueue.add(g)
	st.actors[name].flush()
	st.run(100 * time.Millisecond)
}

// outrunRelease02sList splits the first partition, as 0.2 did, until it lists none of its earlier splits, and cuts its log.
func (st *stage) outrunRelease02sList() {
	st.t.Helper()
	st.outrunLog(1)
	for i := range uint64(8) {
		st.splitAsRelease02(st.leader(1), loggedSplitAt-(i+1)<<58)
	}
	st.outrunLog(1)
}

// No descriptor lists b's split any more. But only that split can have made a partition with its second piece's ID.
func TestAPieceShowsThatASplitOfRelease02WasCommitted(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.cutLogsEarly()
	st.do(st.increment(loggedSplitAt))
	st.withholdCommit()
	st.splitAsRelease02("a", loggedSplitAt)
	st.kill("b")
	st.drop = nil
	st.transfer(1, "c") // or the leader's applied position, being of the split's term, would tell b
	st.outrunRelease02sList()
	st.resume("b")
	st.run(time.Minute)
	st.wantSettled(1, "a", "b", "c")
	st.wantSettled(loggedSplitAt, "a", "b", "c")
	st.kill("a")
	st.wantCount(loggedSplitAt, 1)
}

// Only a logged its split. Its own partition's descriptor can't tell that from a split which was committed, and whose piece has no other copy.
func TestAReplicaGetsPastASplitOfRelease02ThatWasNeverCommitted(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.cutLogsEarly()
	st.drop = func(from, _ string, _ *wire.PeerMessage) bool { return from == "a" }
	st.splitAsRelease02("a", loggedSplitAt)
	st.kill("a")
	st.drop = nil
	st.outrunRelease02sList()
	st.resume("a")
	if st.run(time.Minute); st.holder("a", 1).applied().GetLast() != st.holder("b", 1).applied().Last {
		t.Fatal("all three are up, and a refuses every snapshot for the sake of a split that never happened")
	}
	st.wantSettled(1, "a", "b", "c")
}

// answerInquiries plays control: it answers each of a node's tombstones with the partition that has replaced it on another node.
func (st *stage) answerInquiries(name, informed string) {
	a, report := st.actors[name], new(wire.NodeReport)
	a.shard.Report(st.now, report)
	for _, dead := range report.Tombstones {
		if newest := st.holder(informed, dead.First).applied().CloneVT(); newest.Replaces(dead) {
			op := &wire.AdminOp{Table: testTable, Hash: newest.First, Kind: &wire.AdminOp_Collect{Collect: newest}}
			a.do(func() { a.shard.Admin(st.now, op, func(*wire.AdminResult) {}) })
		}
	}
}

// returnWithASplitOfRelease02 has a come back behind, with a logged split that it can't place.
// No other partition of the range is a's any more, so no snapshot shows it one, and the answers to its questions are lost.
func returnWithASplitOfRelease02(t *testing.T, committed bool) *stage {
	st := newStage(t, "a", "b", "c", "d")
	st.cutLogsEarly()
	st.do(st.increment(loggedSplitAt))
	st.run(time.Second)
	logged := st.holder("a", 1).replica.State().Applied + 1
	st.drop = func(from, to string, m *wire.PeerMessage) bool {
		return to == "a" || !committed && m.GetRaft().GetIndex()+1 >= logged
	}
	st.splitAsRelease02("a", loggedSplitAt)
	st.kill("a")
	st.drop = nil
	st.outrunRelease02sList()
	for i := range uint64(9) {
		if hash := loggedSplitAt - i<<58; st.holder("b", hash).applied().MemberOn(st.actors["a"].self.Store) != nil {
			st.admin(hash, st.moveOp("a", "d"))
			st.run(5 * time.Second)
		}
	}
	st.drop = func(_, _ string, m *wire.PeerMessage) bool { return m.GetHolder() != nil }
	st.resume("a")
	if st.run(time.Minute); st.holder("a", loggedSplitAt) == nil {
		t.Fatal("a gave up its data with no word of the split's second piece")
	}
	return st
}

func TestControlAccountsForThePiecesOfASplitOfRelease02(t *testing.T) {
	for _, committed := range []bool{false, true} {
		st := returnWithASplitOfRelease02(t, committed)
		st.answerInquiries("a", "b")
		st.run(time.Minute)
		st.wantSettled(1, "a", "b", "c")
		st.wantCount(loggedSplitAt, 1)
		report := new(wire.NodeReport)
		if st.actors["a"].shard.Report(st.now, report); len(st.actors["a"].shard.reports.inquirers) > 0 {
			t.Errorf("a still asks for %v", report.Tombstones)
		}
	}
}

func TestAMajorityWithASplitOfRelease02TakesWritesWithoutControl(t *testing.T) {
	for _, committed := range []bool{false, true} {
		st := returnWithASplitOfRelease02(t, committed)
		st.drop = nil
		st.kill("c")
		st.do(st.increment(1))
		st.wantCount(loggedSplitAt, 1)
	}
}

// As if control and every replica of the second piece's hashes were down.
func TestAMajorityWithASplitOfRelease02TakesWritesWithNoWordOfItsPieces(t *testing.T) {
	if knownbug.Fails(t, "H4", `no node would serve hash 1`) {
		return
	}
	st := returnWithASplitOfRelease02(t, false)
	st.kill("c")
	st.do(st.increment(1))
}

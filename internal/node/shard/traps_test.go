package shard

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

// These stories set the traps that other stores built on many Raft groups have fallen into.

const firstPartition = 1

// lagParent keeps a node from hearing of anything in the first partition's log.
func (st *stage) lagParent(name string) {
	st.drop = func(_, to string, m *wire.PeerMessage) bool { return to == name && m.Partition == firstPartition }
}

func (st *stage) transfer(hash uint64, to string) {
	st.t.Helper()
	st.admin(hash, &wire.AdminOp{Kind: &wire.AdminOp_TransferToStore{TransferToStore: st.actors[to].self.Store}})
	st.run(time.Second)
}

// grants hands a node a request for a vote, from a candidate with the given state, and reports whether it is granted.
func (st *stage) grants(voter, candidate string, state *wire.PartitionState, term uint64) (granted bool) {
	v, c, drop := st.actors[voter], st.actors[candidate], st.drop
	defer func() { st.drop = drop }()
	st.drop = func(from, _ string, m *wire.PeerMessage) bool {
		r := m.GetRaft()
		granted = granted || from == voter && r.GetType() == int32(raftpb.MsgVoteResp) && !r.Reject
		return true
	}
	desc := state.Desc
	v.do(func() {
		v.shard.Deliver(st.now, c.self, &wire.PeerMessage{
			Table: testTable, Partition: desc.Id, ToStore: v.self.Store,
			From: desc.MemberOn(c.self.Store).Replica, To: desc.MemberOn(v.self.Store).Replica,
			Kind: &wire.PeerMessage_Raft{Raft: &wire.RaftMessage{
				Type: int32(raftpb.MsgVote), Term: term, LogTerm: state.AppliedTerm, Index: state.Applied,
			}},
		})
	})
	st.run(0)
	return granted
}

func (st *stage) wantNoItems(name string) {
	st.t.Helper()
	st.actors[name].disk.Scan(store.Under(store.Items.Key()), false, func(key, _ []byte) bool {
		st.t.Errorf("%s has kept %x", name, key)
		return true
	})
}

func TestSplitKeepsAVoteCastBeforeItApplied(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.lagParent("c")
	st.admin(100, splitOp())
	st.run(time.Second)
	child := st.holder("a", 200).replica.State().CloneVT()
	if !st.grants("c", "b", child, 9) {
		t.Fatal("a replica without data refused its vote")
	}
	st.drop = func(_, _ string, m *wire.PeerMessage) bool { return m.Partition == child.Desc.Id }
	if !st.runUntil(5*time.Second, func() bool { return st.holder("c", 200).name.Partition == child.Desc.Id }) {
		t.Fatal("c never applied the split")
	}
	if st.grants("c", "a", child, 9) {
		t.Fatal("c voted twice in one term")
	}
}

func TestSnapshotOfAPieceWaitsForItsLaggingParent(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.lagParent("c")
	st.do(st.increment(200)) // c would apply this again, on top of a snapshot that has it
	st.admin(100, splitOp())
	st.do(st.increment(200))
	st.run(5 * time.Second)
	if n := st.actors["c"].shard.Stats().Snapshots; n != 0 {
		t.Fatalf("c installed %d snapshots under its parent's feet", n)
	}
	st.drop = nil
	st.wantSettled(200, "a", "b", "c")
	st.transfer(200, "c")
	st.wantCount(200, 2, "a", "b")
}

func TestLateSplitDoesNotBringBackAPieceThatHasMovedAway(t *testing.T) {
	for _, returns := range []bool{false, true} { // as a new member
		st := newStage(t, "a", "b", "c", "d")
		st.do(st.increment(200))
		st.lagParent("c")
		st.admin(100, splitOp())
		st.run(time.Second)
		st.admin(200, st.moveOp("c", "d"))
		st.run(5 * time.Second)
		st.do(st.increment(200))
		members := []string{"a", "b", "d"}
		if returns {
			st.admin(200, st.moveOp("b", "c"))
			st.run(time.Second)
			members = []string{"a", "c", "d"}
		}
		st.drop = nil
		st.runUntil(5*time.Second, func() bool { return st.holder("c", 1).held.Last < 100 })
		if st.wantNoItems("c"); st.holder("c", 200) != nil {
			t.Fatal("the split revived a removed replica")
		}
		st.wantSettled(200, members...)
		st.wantCount(200, 2)
	}
}

func TestParentDoesNotReadWhatAPieceHasSinceChanged(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.drop = func(_, to string, _ *wire.PeerMessage) bool { return to == "a" }
	st.order(100, splitOp())
	st.run(10 * time.Millisecond)
	// a is cut off from the piece, which elects another leader and takes a write.
	st.drop = func(from, to string, m *wire.PeerMessage) bool {
		return m.Partition != firstPartition && (from == "a" || to == "a") ||
			to == "a" && m.GetRaft().GetType() == int32(raftpb.MsgHeartbeatResp) && m.GetRaft().Context != nil
	}
	read := st.send("a", get(200))
	st.do(st.increment(1)) // commits the split, with the read's round still open
	st.do(st.increment(200), "a")
	st.drop = func(from, to string, m *wire.PeerMessage) bool {
		return m.Partition != firstPartition && (from == "a" || to == "a")
	}
	st.run(5 * time.Second)
	if read.reply.GetStatus() == wire.Reply_DONE {
		t.Fatal("the parent's round vouched for a key that it no longer holds")
	}
}

func TestChangeOvertakenByAnotherHasNoEffect(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d")
	credit := func() *wire.AdminOp { return &wire.AdminOp{Kind: &wire.AdminOp_SetSplitCredit{SetSplitCredit: 5}} }
	st.order(1, credit())
	split := st.order(100, splitOp())
	st.run(time.Second)
	if split.Status != wire.AdminResult_FAILED || st.holder("a", 200) != st.holder("a", 1) {
		t.Fatalf("a split planned on an older descriptor ended %v", split.Status)
	}
	st.order(1, credit())
	st.order(1, st.moveOp("c", "d"))
	st.wantSettled(1, "a", "b", "c")

	// A step in the middle of a move is taken again.
	st.order(1, st.moveOp("c", "d"))
	st.runUntil(time.Second, func() bool {
		if st.holder("d", 1) != nil && len(st.events) > 0 {
			st.actors["a"].shard.Admin(st.now, &wire.AdminOp{Table: testTable, Kind: credit().Kind}, func(*wire.AdminResult) {})
			return true
		}
		return false
	})
	st.wantSettled(1, "a", "b", "d")
}

func TestOneChangeAtATime(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d", "e")
	first, second, split := st.order(1, st.moveOp("b", "d")), st.order(1, st.moveOp("c", "e")), st.order(100, splitOp())
	st.wantSettled(1, "a", "c", "d")
	if first.Status != wire.AdminResult_OK || second.Status != wire.AdminResult_FAILED || split.Status != wire.AdminResult_FAILED {
		t.Fatalf("got %v, %v and %v", first.Status, second.Status, split.Status)
	}
}

func TestHandoverDuringASplitLeavesBothPiecesLed(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.order(100, splitOp())
	st.order(1, &wire.AdminOp{Kind: &wire.AdminOp_TransferToStore{TransferToStore: st.actors["b"].self.Store}})
	st.run(10 * time.Millisecond)
	if st.leader(1) != "b" || st.leader(200) != "a" {
		t.Fatalf("the pieces are led by %q and %q", st.leader(1), st.leader(200))
	}
}

func TestEmptyNewcomerDoesNotWeakenTheQuorum(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d")
	st.actors["d"].shard.SetConditions(st.now, Conditions{Disk: wire.Fullness_FULL}) // so it takes no snapshot
	st.admin(1, st.moveOp("c", "d"))
	st.run(5 * time.Second)
	st.kill("a")
	st.do(st.increment(1))
}

func TestLateMessagesDoNotReviveARemovedReplica(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d")
	var late []*wire.PeerMessage
	st.drop = func(from, to string, m *wire.PeerMessage) bool {
		if from == "a" && to == "c" && m.GetRaft() != nil {
			late = append(late, m.CloneVT())
		}
		return false
	}
	st.do(st.increment(1))
	st.admin(1, st.moveOp("c", "d"))
	st.wantSettled(1, "a", "b", "d")
	st.restart("c", st.actors["c"].disk.Clone())
	st.sever("c", "a", "b", "d") // so that nobody can tell it again
	c := st.actors["c"]
	for _, m := range late {
		c.do(func() { c.shard.Deliver(st.now, st.actors["a"].self, m) })
	}
	st.run(time.Second)
	if n := c.shard.Stats().Replicas; n != 0 {
		t.Fatalf("c has %d replicas", n)
	}
}

// b's copy names only stores that have since been replaced, so it has nobody to ask. That is not the same as having asked everybody.
func TestOldDiskThatKnowsNoLivingWitnessWaits(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	old := st.actors["b"].disk.Clone()
	for _, name := range []string{"c", "a"} {
		st.format(name)
		st.wantSettled(1, "a", "b", "c")
	}
	st.transfer(1, "a")
	st.drop = func(from, to string, _ *wire.PeerMessage) bool { return from == "a" && to == "c" }
	st.do(st.increment(1))
	// a lives just long enough for b to learn that its store is a new one.
	st.drop = func(from, _ string, _ *wire.PeerMessage) bool { return from == "a" }
	st.restart("b", old)
	st.run(10 * time.Millisecond)
	st.kill("a")
	st.run(time.Minute)
	if leader := st.leader(1); leader != "" {
		t.Fatalf("%s leads without the acknowledged write", leader)
	}
	st.drop = nil
	st.restart("a", nil)
	st.answerFromControl(1)
	st.wantCount(1, 1)
	st.wantSettled(1, "a", "b", "c")
}

// Hearing from a term's leader doesn't end that term for a rival whose request is still on its way.
func TestOldDiskNeverVotesAgainInATermThatItMayHaveVotedIn(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.transfer(1, "b")
	old, rival := st.actors["b"].disk.Clone(), st.holder("c", 1).replica.State().CloneVT()
	st.drop = func(_, to string, m *wire.PeerMessage) bool {
		return m.GetRaft() != nil && (to == "c" || m.GetRaft().Type == int32(raftpb.MsgApp))
	}
	// a has b's vote, and responds before its own is on its disk.
	st.actors["a"].stuck = true
	st.admin(1, &wire.AdminOp{Kind: &wire.AdminOp_TransferToStore{TransferToStore: st.actors["a"].self.Store}})
	st.run(time.Millisecond)
	st.restart("b", old)
	st.run(time.Millisecond)
	st.actors["a"].unstick()
	st.run(time.Second)
	leader, term := st.holder("b", 1).replica.Leader()
	if leader != 1 {
		t.Fatalf("b follows replica %d", leader)
	}
	st.sever("a", "b")
	st.run(time.Millisecond)
	if st.grants("b", "c", rival, term) {
		t.Fatalf("b has given term %d a second leader", term)
	}
}

// b's copy and c both date from before two moves. Only a could tell them so, and it never heard of its own removal.
func TestWitnessThatWasReplacedUnawaresDoesNotVouchForAnOldDisk(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d")
	old := st.actors["b"].disk.Clone()
	st.sever("c", "a", "b", "d")
	st.drop = func(_, to string, m *wire.PeerMessage) bool {
		return to == "a" && m.To == 1 && !st.holder("b", 1).replica.Descriptor().Member(1).Votes()
	}
	st.admin(1, st.moveOp("a", "d"))
	st.run(time.Second)
	st.admin(1, st.moveOp("c", "a"))
	st.run(time.Second)
	st.do(st.increment(1))
	// b comes back on c's side of a cut. Nothing from the present group reaches either.
	st.drop = func(_, _ string, m *wire.PeerMessage) bool { return m.From > 3 }
	st.restart("b", old)
	st.heal("c", "a", "b")
	st.run(time.Minute)
	if st.holder("b", 1).leads() || st.holder("c", 1).leads() {
		t.Fatal("b and c have formed a second group, without the acknowledged write")
	}
	st.drop = nil
	st.heal("c", "d")
	st.wantSettled(1, "a", "b", "d")
	st.wantCount(1, 1)
}

// Only a and b ever held the write, and a is lost. Nothing that happens to the parent may make b throw its copy away unsplit.
func TestReplicaAppliesALoggedSplitBeforeGivingUpItsData(t *testing.T) {
	const middle = 1 << 63 // so that the parent keeps a slice of the budget
	cutLogs := func(st *stage) { st.outrunLog(1) }
	for name, overtake := range map[string]func(*stage){
		"to a snapshot": cutLogs,
		"on removal":    func(st *stage) { st.admin(1, st.moveOp("b", "d")) },
	} {
		t.Run(name, func(t *testing.T) {
			st := newStage(t, "a", "b", "c", "d")
			st.cutLogsEarly()
			st.sever("c", "a", "b")
			st.do(st.increment(middle))
			st.transfer(1, "b")
			cutLogs(st)
			st.transfer(1, "a")

			// b logs the split and never hears that it is committed. c then gets the parent's snapshot, and not yet the piece's.
			logged := st.holder("a", 1).replica.State().Applied + 1
			st.drop = func(_, to string, m *wire.PeerMessage) bool {
				return m.Partition != firstPartition || to == "b" && (len(m.GetRaft().GetEntries()) == 0 || m.GetRaft().Commit >= logged)
			}
			st.admin(middle, splitOp())
			st.sever("b", "a", "d")
			st.heal("c", "a")
			st.run(time.Second)
			if st.holder("b", middle) != st.holder("b", 1) || st.holder("c", 1) == nil || st.holder("c", middle) != nil {
				t.Fatal("the story needs b not to have applied the split, and c to hold only the first piece")
			}
			overtake(st)
			st.run(time.Second)
			st.kill("a")
			st.drop = nil
			st.heal("b", "a", "c", "d")
			st.wantCount(middle, 1)

			st.restart("a", nil)
			st.wantSettled(middle, "a", "b", "c")
			if st.holder("d", 1) != nil {
				st.wantSettled(1, "a", "c", "d")
			} else {
				st.wantSettled(1, "a", "b", "c")
			}
		})
	}
}

func TestReplicaWithNobodyLeftToAskDoesNotKeepItsNodeUnready(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.format("a")
	st.format("c")
	st.restart("b", nil)
	st.run(time.Minute)
	if n := st.actors["b"].shard.Stats().Waiting; n != 0 || st.leader(1) != "" {
		t.Fatalf("%d replicas wait, and %q leads", n, st.leader(1))
	}
}

// A zone is cut off in the middle of a move, with the leader and the newcomer in it, and the others replace both.
func TestLeaderThatLearnsOfItsRemovalTellsItsFollowers(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d", "e")
	st.do(st.increment(1))
	st.admin(1, st.moveOp("a", "d"))
	st.runUntil(time.Second, func() bool { return st.holder("d", 1) != nil })
	for _, name := range []string{"a", "d"} {
		st.sever(name, "b", "c", "e")
	}
	st.run(20 * time.Second)
	st.admin(1, st.moveOp("a", "e"))
	st.run(20 * time.Second)
	// a hears from d, which is near, before it hears from those who know better.
	var far []func()
	st.drop = func(from, to string, m *wire.PeerMessage) bool {
		if to != "a" || from == "d" {
			return false
		}
		far = append(far, func() { st.actors[from].Send(to, m) })
		return true
	}
	for _, name := range []string{"a", "d"} {
		st.heal(name, "b", "c", "e")
	}
	st.run(time.Millisecond)
	st.drop = nil
	for _, send := range far {
		send()
	}
	st.wantSettled(1, "b", "c", "e")
	st.wantNoItems("d")
}

package shard

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/wire"
)

// complain plays a router that can't reach a replica, and says so to a follower for a while.
func (st *stage) complain(to string, ofReplica uint64, d time.Duration) {
	const gap = 32 * time.Millisecond
	for range d / gap {
		st.send(to, &wire.Request{Table: testTable, Hash: 1, Kind: wire.Request_PROBE, LeaderUnreachable: true, UnreachableReplica: ofReplica})
		st.run(gap)
	}
}

func (st *stage) wantLeader(name, when string) {
	st.t.Helper()
	if got := st.leader(1); got != name {
		st.t.Fatalf("%s, %q leads, not %q", when, got, name)
	}
}

func TestARequestToLeadIsRepeatedUntilItIsHeard(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.run(5 * time.Second)
	st.drop = func(_, _ string, m *wire.PeerMessage) bool {
		return raftpb.MessageType(m.GetRaft().GetType()) == raftpb.MsgTransferLeader
	}
	st.complain("b", 1, 100*time.Millisecond)
	st.drop = nil
	st.complain("b", 1, 200*time.Millisecond)
	st.wantLeader("b", "soon after its first request was lost")
}

func TestANewLeaderThatARouterCannotReachHandsOverAtOnce(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.admin(1, &wire.AdminOp{Kind: &wire.AdminOp_TransferToStore{TransferToStore: st.actors["c"].self.Store}})
	st.run(50 * time.Millisecond)
	st.complain("b", 3, 200*time.Millisecond)
	st.wantLeader("b", "after a complaint")
}

func TestAComplaintOfAFormerLeaderMovesNothing(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.admin(1, &wire.AdminOp{Kind: &wire.AdminOp_TransferToStore{TransferToStore: st.actors["c"].self.Store}})
	st.run(5 * time.Second)
	st.complain("b", 1, 200*time.Millisecond)
	st.wantLeader("c", "after a complaint of its predecessor")
}

func TestRoutersThatDisagreeMoveALeaderOnlyNowAndThen(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.complain("b", 1, 200*time.Millisecond)
	st.complain("a", 2, 1500*time.Millisecond)
	st.wantLeader("b", "within the tenure that it asked for")
	st.complain("a", 2, time.Second)
	st.wantLeader("a", "after that")
}

// complainOfLink plays a router that has a bad link to a replica, and says so to a follower for a while.
func (st *stage) complainOfLink(to string, ofReplica uint64, d time.Duration) {
	const gap = 32 * time.Millisecond
	for range d / gap {
		st.send(to, &wire.Request{Table: testTable, Hash: 1, Kind: wire.Request_PROBE, LeaderUnreachable: true, UnreachableReplica: ofReplica, OnlyBadLink: true})
		st.run(gap)
	}
}

func TestAHandoverForABadLinkIsRepeatedOnlyAfterAMinute(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.complainOfLink("b", 1, 200*time.Millisecond)
	st.wantLeader("b", "after the first complaint")
	st.complainOfLink("a", 2, 58*time.Second)
	st.wantLeader("b", "within a minute")
	st.complainOfLink("a", 2, 3*time.Second)
	st.wantLeader("a", "after that")
}

func TestComplaintsOfABadLinkPutOffNoHandoverForSilence(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.complainOfLink("b", 1, 200*time.Millisecond)
	st.complainOfLink("a", 2, 32*time.Millisecond)
	st.wantLeader("b", "after two complaints of links")
	st.complain("a", 2, 64*time.Millisecond)
	st.wantLeader("a", "after a complaint of silence")
}

func TestABadLinkDoesNotUndoAHandoverForSilence(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.complain("b", 1, 200*time.Millisecond)
	st.complainOfLink("a", 2, 10*time.Second)
	st.wantLeader("b", "after complaints of its link")
}

func TestASlowNodeNeedsOnlyOneTurnToHandOver(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.tell(Conditions{Slow: true}, "a")
	if st.run(0); st.leader(1) == "a" {
		t.Error("it waits for another turn")
	}
}

// deliverInBatches has all that is on its way from one node to another arrive before the same Flush, as it does at a busy node.
func (st *stage) deliverInBatches() {
	underWay := map[[2]string][]*wire.PeerMessage{}
	st.drop = func(from, to string, m *wire.PeerMessage) bool {
		link, receiver := [2]string{from, to}, st.actors[to]
		underWay[link] = append(underWay[link], m.CloneVT())
		receiver.do(func() {
			batch := underWay[link]
			delete(underWay, link)
			for _, m := range batch {
				receiver.shard.Deliver(st.now, st.actors[from].self, m)
			}
		})
		return true
	}
}

// Raft ignores an offer of leadership that comes together with the news that a change of members has been committed.
func TestAComplaintIsHeededAtEveryStepOfAMove(t *testing.T) {
	for steps, moving := 0, true; moving; steps++ {
		st := newStage(t, "a", "b", "c", "d")
		st.deliverInBatches()
		st.order(1, st.moveOp("c", "d"))
		left := steps
		moving = st.runUntil(time.Millisecond, func() bool { left--; return left < 0 })
		st.complain("b", 1, 200*time.Millisecond)
		st.wantLeader("b", fmt.Sprintf("after a complaint %d steps into a move", steps))
		st.wantSettled(1, "a", "b", "d")
	}
}

func TestALeaderThatControlMissesHandsOverToAVoterThatItReaches(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d")
	for _, c := range []struct{ closer, leader string }{{"d", "a"}, {"c", "c"}} {
		st.tell(Conditions{CloserToControl: []string{c.closer}}, "a")
		st.run(2 * time.Second)
		if got := st.leader(1); got != c.leader {
			t.Fatalf("control reaches only %s, and %q leads", c.closer, got)
		}
	}
}

func TestALeaderThatRoutersAskedForHandsOverSoonIfControlMissesIt(t *testing.T) {
	if knownbug.Fails(t, "H58", `b still leads`) {
		return
	}
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(1))
	g := st.holder("b", 1)
	st.actors["b"].do(func() { g.replica.RequestTransfer(st.now, 0, false); g.s.runQueue.add(g) })
	if st.run(time.Second); st.leader(1) != "b" {
		t.Fatal("the router's request went unheeded")
	}
	st.tell(Conditions{CloserToControl: []string{"a", "c"}}, "b")
	if st.run(20 * time.Second); st.leader(1) == "b" {
		t.Error("b still leads, though c could serve both the router and control")
	}
}

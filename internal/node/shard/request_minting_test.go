package shard

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/rpc/wire"
)

// wantOneMinter lets time pass, and wants no two nodes to mint at any step, and one to at the end.
func (st *stage) wantOneMinter(d time.Duration) {
	st.t.Helper()
	if st.runUntil(d, func() bool { return len(st.minters()) > 1 }) || len(st.minters()) != 1 {
		st.t.Fatalf("%v mint at %v", st.minters(), st.now)
	}
}

func (st *stage) deliver(from, to string, m *wire.PeerMessage) {
	a := st.actors[to]
	a.do(func() { a.shard.Deliver(st.now, st.actors[from].self, m) })
}

func hasType(m *wire.PeerMessage, t raftpb.MessageType) bool {
	return m.GetRaft() != nil && m.GetRaft().Type == int32(t)
}

func TestAnAnswerThatACutHeldUpRevivesNoLease(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	var answer *wire.PeerMessage
	st.drop = func(from, _ string, m *wire.PeerMessage) bool {
		if from == "b" && hasType(m, raftpb.MsgHeartbeatResp) {
			answer = m.CloneVT()
		}
		return false
	}
	st.do(get(1))
	st.sever("a", "b", "c")
	st.drop = func(_, to string, _ *wire.PeerMessage) bool { return to == "a" } // all that follows is further back in the queue
	st.run(time.Second)
	st.heal("a", "b", "c")
	st.deliver("b", "a", answer)
	st.wantOneMinter(time.Second)
}

// The followers commit the split between them, and tire of waiting for the piece's founder.
func TestALeaderWhoseDiskHoldsUpASplitStopsMinting(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.drop = func(_, _ string, m *wire.PeerMessage) bool { return hasType(m, raftpb.MsgTimeoutNow) }
	st.actors["a"].stuck = true
	st.order(100, splitOp())
	st.run(time.Millisecond)
	st.wantOneMinter(2 * time.Second)
	st.actors["a"].unstick()
	st.wantOneMinter(2 * time.Second)
}

// c has won b's poll, but b takes the leader back before it is asked for its vote.
func TestAFollowerHasItsLeaderStepDownBeforeItVotesForAnother(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	var request *wire.PeerMessage
	st.drop = func(from, to string, m *wire.PeerMessage) bool {
		if hasType(m, raftpb.MsgVote) && request == nil && from == "c" && to == "b" {
			request = m.CloneVT()
		}
		return request != nil && from == "c" || from == "b" && hasType(m, raftpb.MsgPreVote)
	}
	st.sever("a", "b", "c")
	st.runUntil(time.Second, func() bool { return request != nil })
	st.heal("a", "b")
	st.run(0)
	st.wantOneMinter(0)

	st.drop = func(_, to string, _ *wire.PeerMessage) bool { return to == "a" }
	st.deliver("c", "b", request)
	st.wantOneMinter(0)

	st.drop = nil
	st.deliver("c", "b", request)
	st.wantOneMinter(0)
	if leader := st.leader(1); leader != "c" {
		t.Fatalf("%q leads: the election should have needed no second try", leader)
	}
}

// A busy shard takes in a lot between two flushes. Having answered its leader, b must not campaign with c, who has none.
func TestAFollowerThatTakesItsLeaderBackCallsOffItsSearch(t *testing.T) {
	for name, wait := range map[string]func(b *actor){
		"straight after giving it up": func(*actor) {},
		"just as the search is due":   func(b *actor) { b.flush(); b.st.now += 100 * time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			st := newStage(t, "a", "b", "c")
			var heartbeat *wire.PeerMessage
			st.drop = func(_, to string, m *wire.PeerMessage) bool {
				if to == "b" && hasType(m, raftpb.MsgHeartbeat) {
					heartbeat = m.CloneVT()
				}
				return true
			}
			st.sever("a", "c")
			st.heal("a", "b") // so it doubts b
			st.run(0)

			st.drop = func(_, to string, m *wire.PeerMessage) bool { return to == "a" && !hasType(m, raftpb.MsgHeartbeatResp) }
			b := st.actors["b"]
			alive := b.shard.host.Peer("a")
			dead := alive
			dead.Alive = false
			b.shard.PeerChanged(st.now, dead)
			b.flush()
			b.shard.PeerChanged(st.now, alive)
			wait(b)
			b.shard.Deliver(st.now, st.actors["a"].self, heartbeat)
			b.flush()
			st.wantOneMinter(2 * time.Second)
		})
	}
}

func TestASplitCostsNoTokens(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	settings := st.holder("a", 1).replica.State().Settings.CloneVT()
	settings.Version, settings.ReadBudget = 2, 100
	st.admin(1, &wire.AdminOp{Kind: &wire.AdminOp_Configure{Configure: settings}})
	st.run(time.Minute)
	st.drop = func(_, to string, m *wire.PeerMessage) bool { return to == "a" && m.Partition != firstPartition }
	st.admin(100, splitOp()) // the piece that nobody has yet answered for has all but the whole slice
	var reads []*ticket
	for hash := range uint64(60) {
		reads = append(reads, st.send("a", get(hash)))
	}
	st.run(time.Millisecond)
	for hash, k := range reads {
		if k.reply.GetStatus() != wire.Reply_DONE {
			t.Fatalf("read %d found none of the 80 tokens that were saved", hash)
		}
	}
}

// A follower drops its leader when that one asks it for its state. The leader isn't told, and goes on counting on it.
func TestAFollowerThatHasOnlyForgottenItsLeaderElectsNoOther(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.drop = func(_, to string, _ *wire.PeerMessage) bool { return to == "a" } // its inbox is long
	st.sever("a", "c")
	st.deliver("a", "b", &wire.PeerMessage{
		Table: testTable, Partition: firstPartition, From: 1, To: 2, ToStore: st.actors["b"].self.Store,
		Kind: &wire.PeerMessage_RecoveryRequest{RecoveryRequest: &wire.RecoveryRequest{}},
	})
	st.wantOneMinter(5 * time.Second)
	st.drop = nil
	st.heal("a", "c")
	st.wantSettled(1, "a", "b", "c")
}

func TestACrashRefusesNobodyOnATableNearItsBudget(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	settings := st.holder("a", 1).replica.State().Settings.CloneVT()
	settings.Version, settings.ReadBudget = 2, 1000
	st.admin(1, &wire.AdminOp{Kind: &wire.AdminOp_Configure{Configure: settings}})
	st.kill("a")
	st.runUntil(time.Second, func() bool { return st.leader(1) != "" })
	var reads []*ticket
	for hash := range uint64(4000) { // at 80% of the budget
		reads = append(reads, st.send(st.leader(1), get(hash)))
		st.run(1250 * time.Microsecond)
		if waiting := st.actors[st.leader(1)].shard.Stats().InFlight; waiting > 260 {
			t.Fatalf("%d reads wait, which is more than the successor left unminted", waiting)
		}
	}
	st.run(10 * time.Millisecond)
	for i, k := range reads {
		if k.reply.GetStatus() != wire.Reply_DONE {
			t.Fatalf("read %d got %v", i, k.reply)
		}
	}
}

func TestASuccessorLeavesOnlyWhatALeaseMayStillCover(t *testing.T) {
	for name, c := range map[string]struct {
		fault func(*stage)
		ahead bool
	}{
		"a refused connection": {func(st *stage) { st.kill("a") }, true},
		"a silence":            {func(st *stage) { st.sever("a", "b", "c") }, false},
		"a transfer": {func(st *stage) {
			st.order(1, &wire.AdminOp{Kind: &wire.AdminOp_TransferToStore{TransferToStore: st.actors["b"].self.Store}})
		}, false},
	} {
		st := newStage(t, "a", "b", "c")
		c.fault(st)
		st.runUntil(time.Second, func() bool { return st.leader(1) > "a" })
		if first := st.holder(st.leader(1), 1).replica.AsLeader().Takeover().First; (first > st.now) != c.ahead {
			t.Errorf("after %s, at %v, the successor mints from %v", name, st.now, first)
		}
	}
}

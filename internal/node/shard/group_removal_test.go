package shard

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

// A follower that has a leader asks nobody anything. In these stories only its last leader can tell it otherwise.

// c is busy, and takes its leader's last heartbeat and its resignation in one turn.
func TestAFollowerHearsAResignationThatComesWithAHeartbeat(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d")
	st.sever("c", "a", "b")
	st.run(time.Second)
	var late []*wire.PeerMessage
	st.drop = func(_, to string, m *wire.PeerMessage) bool {
		if to == "c" {
			late = append(late, m.CloneVT())
		}
		return to == "c"
	}
	st.heal("c", "a")
	st.run(0)
	st.admin(1, &wire.AdminOp{Kind: &wire.AdminOp_TransferToStore{TransferToStore: st.actors["b"].self.Store}})
	st.run(0)
	st.drop = nil
	c := st.actors["c"]
	c.do(func() {
		for _, m := range late {
			c.shard.Deliver(st.now, st.actors["a"].self, m)
		}
	})
	st.run(0)
	if leader, _ := st.holder("c", 1).replica.Leader(); leader != 0 {
		t.Errorf("c follows replica %d, which has said that it doesn't lead", leader)
	}
	st.run(time.Second)
	st.admin(1, st.moveOp("c", "d"))
	st.wantSettled(1, "a", "b", "d")
}

// a gives up a move while its disk is stuck, and so hands over before it has applied that.
func TestALearnerHearsOfARemovalThatNoLeaderApplied(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d")
	a, d := st.actors["a"], st.actors["d"]
	d.cramped = true
	st.admin(1, st.moveOp("c", "d"))
	st.run(time.Second)
	a.stuck = true
	if !st.runUntil(2*time.Minute, func() bool { return st.leader(1) != "a" }) || d.shard.Stats().Replicas != 1 {
		t.Fatal("a should have handed over, and d should not yet know")
	}
	st.run(time.Second)
	a.unstick()
	st.wantSettled(1, "a", "b", "c")
	if n := d.shard.Stats().Replicas; n != 0 {
		t.Fatalf("d keeps %d replicas", n)
	}
}

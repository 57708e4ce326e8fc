package shard

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

const farAnchor = 1 << 63

// lockBeyondReach has a, which leads a, b and c, hold a dead router's lock whose anchor is on three nodes that it misses.
func lockBeyondReach(t *testing.T) *stage {
	far := []string{"d", "e", "f"}
	st := newStage(t, "a", "b", "c", "d", "e", "f")
	st.admin(farAnchor, splitOp())
	st.run(time.Second)
	for i, from := range []string{"b", "c", "a"} {
		st.admin(farAnchor, st.moveOp(from, far[i]))
		st.run(5 * time.Second)
	}
	st.wantSettled(farAnchor, far...)
	for _, address := range far {
		st.sever("a", address)
	}
	st.prepare(1, 1, &wire.Party{Table: testTable, Hash: farAnchor, Hosts: far})
	return st
}

// H180.
func TestALockIsSettledThoughItsLeaderReachesNoneOfTheAnchorsNodes(t *testing.T) {
	st := lockBeyondReach(t)
	st.run(15 * time.Second)
	if st.leader(1) != "a" || st.holder("a", 1).lead.locks.hasAny(1, 1) {
		t.Fatalf("%s leads, and the lock should be gone after 15 s", st.leader(1))
	}
}

func TestALockIsSettledThoughOneDetourLeadsOnlyToTheAnchorsFollowers(t *testing.T) {
	for _, follower := range []string{"b", "c"} {
		st := lockBeyondReach(t)
		st.sever(follower, st.leader(farAnchor))
		if st.run(time.Minute); st.holder("a", 1).lead.locks.hasAny(1, 1) {
			t.Errorf("%s misses the anchor's leader too, and the lock is still there", follower)
		}
	}
}

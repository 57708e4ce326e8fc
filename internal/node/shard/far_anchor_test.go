package shard

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

// H180.
func TestALockIsSettledThoughItsLeaderReachesNoneOfTheAnchorsNodes(t *testing.T) {
	const anchor = 1 << 63
	far := []string{"d", "e", "f"}
	st := newStage(t, "a", "b", "c", "d", "e", "f")
	st.admin(anchor, splitOp())
	st.run(time.Second)
	for i, from := range []string{"b", "c", "a"} {
		st.admin(anchor, st.moveOp(from, far[i]))
		st.run(5 * time.Second)
	}
	st.wantSettled(anchor, far...)
	for _, address := range far {
		st.sever("a", address)
	}
	st.prepare(1, 1, &wire.Party{Table: testTable, Hash: anchor, Hosts: far})
	st.run(15 * time.Second)
	if st.leader(1) != "a" || st.holder("a", 1).lead.locks.hasAny(1, 1) {
		t.Fatalf("%s leads, and the lock should be gone after 15 s", st.leader(1))
	}
}

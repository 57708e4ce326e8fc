package shard

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

// prepare locks the hash's counter for an attempt that would add one to it.
func (st *stage) prepare(hash, attempt uint64, anchor *wire.Party) {
	req := st.increment(hash)
	req.Units, req.Step = 2, &wire.Step{Role: wire.Step_PREPARE, Attempt: attempt, Anchor: anchor}
	st.do(req)
}

// The other locks come first in the order of items, and are more than a leader asks about in a second.
func TestLocksWhoseAnchorIsDownDoNotKeepOthersFromBeingSettled(t *testing.T) {
	const stuck = 12 * questionsPerRound
	st := newStage(t, "a", "b", "c", "down")
	st.kill("down")
	for i := range uint64(stuck) {
		st.prepare(i, 1+i/100, &wire.Party{Table: testTable + 1, Hosts: []string{"down"}})
	}
	st.run(15 * time.Second)
	st.prepare(stuck, stuck, &wire.Party{Table: testTable, Hash: stuck + 1, Hosts: []string{"a", "b", "c"}})
	st.run(2 * time.Second)
	if st.holder("a", stuck).lead.locks.hasAny(stuck, stuck) {
		t.Fatal("a dead router's lock is still there after 2 s, though its anchor is up")
	}
}

func TestALockIsSettledThoughItsLeaderCannotReachTheAnchors(t *testing.T) {
	const anchor = 1 << 63
	st := newStage(t, "a", "b", "c")
	st.admin(anchor, splitOp())
	st.run(time.Second)
	st.admin(anchor, &wire.AdminOp{Kind: &wire.AdminOp_TransferToStore{TransferToStore: st.actors["b"].self.Store}})
	st.run(time.Second)
	st.sever("a", "b")
	st.prepare(1, 1, &wire.Party{Table: testTable, Hash: anchor, Hosts: []string{"a", "b", "c"}})
	st.run(2 * time.Second)
	if st.leader(1) != "a" || st.leader(anchor) != "b" || st.holder("a", 1).lead.locks.hasAny(1, 1) {
		t.Fatalf("%s and %s lead, and the lock should be gone after 2 s", st.leader(1), st.leader(anchor))
	}
}

func TestALockIsSettledByTheLastReplicaOfItsAnchor(t *testing.T) {
	const anchor = 1 << 63
	st := newStage(t, "a", "b", "c", "d")
	st.admin(anchor, splitOp())
	st.run(time.Second)
	st.admin(anchor, st.moveOp("b", "d"))
	st.wantSettled(anchor, "a", "c", "d")
	st.prepare(1, 1, &wire.Party{Table: testTable, Hash: anchor, Hosts: []string{"a", "c", "d"}})
	decision := st.increment(anchor)
	decision.Units, decision.Step = 2, &wire.Step{Role: wire.Step_DECIDE, Attempt: 1, Locked: []*wire.Party{{Table: testTable, Hash: 1}}}
	st.do(decision)
	st.run(100 * time.Millisecond)
	st.kill("c")
	st.kill("d")
	st.run(10 * time.Second)
	st.wantCount(1, 1)
}

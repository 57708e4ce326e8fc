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

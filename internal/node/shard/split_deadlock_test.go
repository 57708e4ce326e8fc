package shard

import (
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/wire"
)

// Every restart has its proof. b was away for two splits. c logged the second, and stopped before it heard
// that this was committed. a dies while it brings b up to date, when b has the last piece and not yet the middle one.
//
// So c leads the middle partition as it was before the split, and can't commit without b. b can't take c's snapshot, which
// overlaps the piece that it has. And c can't take the piece's snapshot from b, until it has applied the split.
func TestALeaderAppliesALoggedSplitThatAPieceShowsToBeCommitted(t *testing.T) {
	if knownbug.Fails(t, "H1") {
		return
	}
	t.Run("c stops and a dies", func(t *testing.T) {
		playSplitDeadlock(t, func(st *stage) { st.kill("c") }, func(st *stage) { st.kill("a"); st.resume("c") })
	})
	t.Run("c is cut off and a loses its disk", func(t *testing.T) { // a, b and c are all up at the end
		playSplitDeadlock(t, func(st *stage) { st.sever("c", "a", "b") }, func(st *stage) { st.format("a"); st.heal("c", "a", "b") })
	})
	t.Run("and the last piece has been repaired meanwhile", func(t *testing.T) { // so no snapshot is ever offered to c
		playSplitDeadlock(t, func(st *stage) { st.kill("c") }, func(st *stage) {
			st.admin(1<<63, st.moveOp("c", "d"))
			st.run(2 * time.Second)
			st.kill("a")
			st.resume("c")
		})
	})
}

func playSplitDeadlock(t *testing.T, loseC, loseAAndRegainC func(*stage)) {
	const middle, last = 1 << 62, 1 << 63
	st := newStage(t, "a", "b", "c", "d")
	st.actors["a"].shard.cfg.LogLimits = shortLogs
	st.do(st.increment(middle))
	st.do(st.increment(last))
	st.kill("b")
	st.admin(middle, splitOp())
	for range 200 { // b will need a snapshot of the first piece
		st.do(st.increment(1))
	}
	st.run(time.Second)

	parent := st.holder("c", middle)
	logged := parent.replica.State().Applied + 1
	st.drop = func(_, to string, m *wire.PeerMessage) bool {
		return to == "c" && (m.Partition != parent.name.Partition || m.GetRaft().GetCommit() >= logged)
	}
	st.admin(last, splitOp())
	loseC(st)

	// This stands in for the middle piece's snapshot taking longer than the last one's.
	st.drop = func(_, _ string, m *wire.PeerMessage) bool { return m.Partition == parent.name.Partition }
	st.resume("b")
	if st.run(2 * time.Second); st.holder("b", last) == nil || st.holder("b", middle) != nil {
		t.Fatal("b should have the last piece, and not yet the middle one")
	}
	loseAAndRegainC(st)
	st.drop = nil

	st.run(5 * time.Minute)
	for _, hash := range []uint64{middle, last} {
		serves := func(name string) bool { return st.ask(name, get(hash)).GetStatus() == wire.Reply_DONE }
		if !serves("b") && !serves("c") && !serves("d") {
			_, term := st.holder("c", middle).replica.Leader()
			t.Errorf("b and c have been up for five minutes, and hash %x isn't served. c is in term %d", hash, term)
		}
	}
	if !t.Failed() {
		st.wantCount(middle, 1)
		st.wantCount(last, 1)
	}
}

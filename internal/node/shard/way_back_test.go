package shard

import (
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/wire"
)

// setAside gives the node a new store, and returns the way back to the one that it had.
func (st *stage) setAside(name string) (putBack func()) {
	putBack = st.wayBackTo(name)
	st.kill(name)
	st.format(name)
	return putBack
}

// wayBackTo returns what starts the node on the store that it has now, whichever it has by then.
func (st *stage) wayBackTo(name string) func() {
	old := st.actors[name]
	return func() {
		st.kill(name)
		boot := st.rand.Uint64()
		st.boot(boot, name, old.disk.Crash(0), &wire.Identity{Address: name, Store: old.self.Store, Boot: boot})
	}
}

// putBackInTurn puts two stores back, as docs/runbooks/disks.md says, and wants the partition whole with no word from an operator.
// The second is slow to hear the first one's answer, so that one and the leader, a, can commit whatever a has in its log meanwhile.
func (st *stage) putBackInTurn(first, second func(), secondsName string) {
	st.t.Helper()
	st.run(10 * time.Second)
	first()
	st.answerFromControl(1)
	st.run(8 * time.Second)
	st.drop = func(from, to string, m *wire.PeerMessage) bool {
		return from != "a" && to == secondsName && m.GetRecoveryResponse() != nil
	}
	second()
	st.answerFromControl(1)
	st.drop = nil
	st.answerFromControl(1)
	st.run(time.Minute)
	st.wantSettled(1, "a", "b", "c")
	st.wantCount(1, 1)
}

// b's new store is filled only after c has set its store aside too, and so by a leader that has no majority.
func TestStoresThatWereSetAsideDuringARefillGoBackInEitherOrder(t *testing.T) {
	for _, first := range []string{"b", "c"} {
		t.Run(first+" first", func(t *testing.T) {
			st := newStage(t, "a", "b", "c")
			st.do(st.increment(1))
			a := st.actors["a"]
			a.slow = true
			putBackB := st.setAside("b")
			st.run(500 * time.Millisecond)
			putBackC := st.setAside("c")
			st.run(300 * time.Millisecond)
			a.slow = false
			if a.finishSnapshots(); first == "b" {
				st.putBackInTurn(putBackB, putBackC, "c")
			} else {
				st.putBackInTurn(putBackC, putBackB, "b")
			}
		})
	}
}

// setAsideAsARefillEnds has c set its store aside when b's new one has just been given its vote.
func setAsideAsARefillEnds(t *testing.T) (st *stage, putBackB, putBackC func()) {
	st = newStage(t, "a", "b", "c")
	st.do(st.increment(1))
	putBackB = st.setAside("b")
	if !st.runUntil(time.Second, func() bool { return st.holder("a", 1).applied().MemberOn(st.actors["b"].self.Store).Votes() }) {
		t.Fatal("b's new store got no vote")
	}
	return st, putBackB, st.setAside("c")
}

func TestStoresThatWereSetAsideAsARefillEndedGoBackLastFirst(t *testing.T) {
	st, putBackB, putBackC := setAsideAsARefillEnds(t)
	st.putBackInTurn(putBackC, putBackB, "b")
}

func TestStoresThatWereSetAsideAsARefillEndedGoBackInTheOtherOrderToo(t *testing.T) {
	if knownbug.Fails(t, "H32", `hash 1 has no healthy leader`) {
		return
	}
	st, putBackB, putBackC := setAsideAsARefillEnds(t)
	st.putBackInTurn(putBackB, putBackC, "c")
}

// The new store has a vote by then, and the operator has kept it.
func TestPuttingTheNewStoreBackEndsTheWaitWithNoWordFromAnOperator(t *testing.T) {
	st, putBackB, putBackC := setAsideAsARefillEnds(t)
	st.run(10 * time.Second)
	for _, putBack := range []func(){putBackB, putBackC, st.wayBackTo("b")} {
		if st.leader(1) != "" {
			t.Fatal("the partition doesn't wait")
		}
		putBack()
		st.answerFromControl(1)
		st.run(time.Minute)
	}
	st.wantSettled(1, "a", "b", "c")
	st.wantCount(1, 1)
}

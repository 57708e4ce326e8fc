package shard

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

// resume restarts a node that can prove its disk to be the latest.
func (st *stage) resume(name string) {
	a := st.actors[name]
	st.kill(name)
	st.boot(a.firstBoot, name, a.disk.Crash(0), &wire.Identity{Address: name, Store: a.self.Store, Boot: a.self.Boot + 1})
}

// rebootAll gives the stage a past in which no disk has been known since it was formatted.
func (st *stage) rebootAll() {
	for _, name := range st.names {
		st.kill(name)
		st.restart(name, nil)
		st.run(2 * time.Second)
	}
}

func TestTwoOfThreeServeAfterRestartsWithProof(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(1))
	st.rebootAll()
	st.kill("c")
	for i, name := range []string{"a", "b", "a"} {
		st.resume(name)
		st.do(st.increment(1))
		st.wantCount(1, int64(2+i))
	}
}

// The proof says only that nothing was lost since the last run began. That run may have begun on an old copy.
func TestARestartWithProofDoesNotEndARecovery(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	old := st.actors["b"].disk.Clone()
	st.sever("c", "a", "b")
	st.do(st.increment(1))
	st.kill("a")
	st.restart("b", old)
	st.heal("c", "a", "b")
	st.run(time.Second)
	st.resume("b")
	if st.run(time.Minute); st.leader(1) != "" {
		t.Fatalf("%s leads without the acknowledged write", st.leader(1))
	}
	st.restart("a", nil)
	st.answerFromControl(1)
	st.wantCount(1, 1)
}

func TestANodeThatMissedSplitsCountsWithoutTheDead(t *testing.T) {
	for name, comeBack := range map[string]func(*stage){
		"with proof": func(st *stage) { st.resume("b") },
		"on an operator's word": func(st *stage) {
			st.restart("b", nil)
			st.run(time.Second)
			st.tell(Conditions{TrustDisk: true}, "b")
		},
	} {
		t.Run(name, func(t *testing.T) {
			st := newStage(t, "a", "b", "c")
			st.rebootAll()
			st.kill("b")
			st.resume("a") // now neither of the others knows in which run b was last seen
			st.resume("c")
			st.do(st.increment(0))
			for hash := uint64(8); hash > 0; hash-- {
				st.admin(hash, splitOp())
				st.do(st.increment(hash))
			}
			st.kill("c")
			comeBack(st)
			for hash := range uint64(9) {
				st.wantCount(hash, 1)
			}
		})
	}
}

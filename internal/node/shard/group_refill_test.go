package shard

import (
	"strings"
	"testing"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// awaitRefill empties c, which then has no room for a snapshot. Nor has d.
func awaitRefill(t *testing.T) (st *stage, putBack func()) {
	st = newStage(t, "a", "b", "c", "d")
	st.do(st.increment(1))
	putBack = st.setAside("c")
	st.actors["c"].cramped, st.actors["d"].cramped = true, true
	st.run(time.Second)
	return st, putBack
}

func (st *stage) takeOverOp(from, to string) *wire.AdminOp {
	op := st.moveOp(from, to)
	for _, m := range st.holder(st.leader(1), 1).applied().Members {
		if m.Address == from && m.Votes() {
			op.GetMove().FromStore = m.Store
		}
	}
	return op
}

func TestAnotherNodeTakesOverARefillThatWaits(t *testing.T) {
	st, _ := awaitRefill(t)
	st.actors["d"].cramped = false
	st.admin(1, st.takeOverOp("c", "d"))
	st.do(st.increment(1))
	st.wantSettled(1, "a", "b", "d")
	st.kill("a")
	st.wantCount(1, 2)
}

func TestARefillIsNotTakenOverOnceItIsBeingSentOrBeforeTheUpgradeIsFinished(t *testing.T) {
	for name, story := range map[string]func(*stage){
		"it is being sent": func(st *stage) { st.actors["a"].slow = true; st.run(time.Second) },
		"the level is old": func(st *stage) { st.actors["a"].shard.cfg.Level = level.NewGate(level.SpreadRefills - 1) },
	} {
		t.Run(name, func(t *testing.T) {
			st, _ := awaitRefill(t)
			story(st)
			op := st.takeOverOp("c", "d")
			if op.Table = testTable; st.orderAt("a", op).Status == wire.AdminResult_OK {
				t.Error("it has obeyed")
			}
		})
	}
}

func TestAPowerCutAfterARefillWasTakenOverNeedsNoOperator(t *testing.T) {
	st, _ := awaitRefill(t)
	st.admin(1, st.takeOverOp("c", "d"))
	st.run(time.Second)
	for _, name := range st.names {
		st.kill(name)
	}
	for _, name := range st.names {
		st.restart(name, nil)
	}
	st.actors["c"].cramped, st.actors["d"].cramped = true, true
	st.answerFromControl(1)
	st.wantCount(1, 1)
}

// c's first store comes back, and alone logs a write with a. It is then lost for good, and a returns on a copy from before that write.
func TestAStoreThatIsPutBackEndsTheProofThatItWasGone(t *testing.T) {
	st, putBack := awaitRefill(t)
	st.admin(1, st.takeOverOp("c", "d"))
	st.run(time.Second)
	putBack()
	st.answerFromControl(1)
	st.run(5 * time.Second)
	old := st.actors["a"].disk.Clone()
	st.kill("b")
	st.do(st.increment(1))
	st.kill("a")
	st.format("c")
	st.restart("a", old)
	st.restart("b", nil)
	st.answerFromControl(1)
	if st.run(time.Minute); st.leader(1) != "" || !strings.HasPrefix(st.holder("b", 1).status().WaitingFor, "an operator's word") {
		t.Fatalf("%q leads without the acknowledged write, and b reports %v", st.leader(1), st.holder("b", 1).status())
	}
}

// a leads twelve partitions. All but two want to refill c, and nobody can send but a.
func refillsBesideMoves(t *testing.T) (st *stage, others []uint64) {
	st = newStage(t, "a", "b", "c", "d", "e")
	ranges := keyspace.All.Divide(12)
	for _, r := range ranges[1:] {
		st.admin(r.First, splitOp())
		st.run(time.Second)
	}
	others = []uint64{ranges[10].First, ranges[11].First}
	for _, hash := range others {
		st.admin(hash, st.moveOp("c", "d"))
		st.run(5 * time.Second)
	}
	st.drop = func(_, _ string, m *wire.PeerMessage) bool { return m.GetDelegation() != nil }
	st.actors["a"].slow = true
	st.format("c")
	st.run(time.Second)
	return st, others
}

func (st *stage) sendingTo(receiver string) int {
	return st.actors["a"].shard.snapshots.underWay(receiver)
}

func TestADeadNodesReplicaIsSentBeforeOlderRefillsAndAMereMoveAfterThem(t *testing.T) {
	for _, dead := range []bool{true, false} {
		st, others := refillsBesideMoves(t)
		if dead {
			st.kill("d")
		}
		st.admin(others[0], st.moveOp("d", "e"))
		st.do(st.increment(others[0]))
		st.run(5 * time.Second)
		a := st.actors["a"]
		a.do(a.sending[0])
		if st.run(0); (st.sendingTo("e") == 1) != dead {
			t.Errorf("with d dead (%v), the free slot leaves %d snapshots for c and %d for e", dead, st.sendingTo("c"), st.sendingTo("e"))
		}
	}
}

func TestABusyReceiverIsOfferedNothingForAWhile(t *testing.T) {
	st, _ := refillsBesideMoves(t)
	a := st.actors["a"]
	q := &a.shard.snapshots
	a.do(func() { a.shard.SnapshotSent(st.now, q.out[0], ErrReceiverBusy) })
	if st.run(busyRest / 2); len(q.out) != maxSnapshotsOut-1 {
		t.Errorf("%d snapshots are out, so the slot has gone to the busy receiver again", len(q.out))
	}
	if st.run(busyRest); len(q.out) != maxSnapshotsOut {
		t.Errorf("only %d snapshots are out after the rest", len(q.out))
	}
}

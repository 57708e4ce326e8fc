package shard

import (
	"testing"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/wire"
)

// orderAt gives a node an operation, and returns its result.
func (st *stage) orderAt(name string, op *wire.AdminOp) (result *wire.AdminResult) {
	a := st.actors[name]
	a.do(func() { a.shard.Admin(st.now, op, func(r *wire.AdminResult) { result = r }) })
	st.runUntil(time.Second, func() bool { return result != nil })
	return result
}

// salvageOp is for a table of which only the first of the voters has anything left.
func (st *stage) salvageOp(voters ...string) *wire.AdminOp {
	order := &wire.Salvage{Last: keyspace.All.Last, LostLast: keyspace.All.Last, Generation: 1 << 20}
	order.Settings = st.holder(voters[0], 1).replica.State().Settings.CloneVT()
	for _, name := range voters {
		order.Voters = append(order.Voters, st.actors[name].self)
	}
	return &wire.AdminOp{Table: testTable, Generation: 100, Kind: &wire.AdminOp_Salvage{Salvage: order}}
}

func (st *stage) salvage(voters ...string) {
	st.t.Helper()
	st.run(10 * time.Second)
	if result := st.orderAt(voters[0], st.salvageOp(voters...)); result.GetStatus() != wire.AdminResult_OK {
		st.t.Fatalf("the salvage gave %v", result)
	}
}

func TestAPartitionIsSalvagedFromItsLastReplica(t *testing.T) {
	for name, story := range map[string]func(*stage){
		"it led":      func(st *stage) { st.handOver(1, "b"); st.do(st.increment(1)) },
		"it followed": func(st *stage) { st.do(st.increment(1)) },
		"it has logged a write, and not heard of its commit": func(st *stage) {
			st.kill("c")
			hideCommits(st, "b", 0)
			st.do(st.increment(1))
		},
		"it has logged a split": func(st *stage) {
			st.do(st.increment(1))
			hideCommits(st, "b", 0)
			st.admin(loggedSplitAt, splitOp())
		},
		"it has split": func(st *stage) { st.admin(loggedSplitAt, splitOp()); st.do(st.increment(1)); st.run(time.Second) },
		"it is in the middle of a move": func(st *stage) {
			st.do(st.increment(1))
			st.order(1, st.moveOp("c", "d"))
			st.runUntil(time.Second, func() bool { return st.holder("b", 1).applied().MemberOn(st.actors["d"].self.Store).Votes() })
		},
	} {
		for _, reboots := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				st := newStage(t, "a", "b", "c", "d")
				st.do(st.increment(loggedSplitAt))
				story(st)
				st.kill("a")
				st.kill("c")
				st.drop = nil
				st.format("c")
				if reboots {
					st.run(0)
					st.restart("b", nil)
				}
				st.salvage("b", "c", "d")
				st.wantCount(1, 1)
				st.wantCount(loggedSplitAt, 1)
				st.do(st.increment(1))
				st.salvage("b", "c", "d") // a repeated order
				st.wantSettled(1, "b", "c", "d")
				st.resume("a")
				st.wantSettled(1, "b", "c", "d")
				st.kill("b")
				st.wantCount(1, 2)
			})
		}
	}
}

func TestNothingIsSalvagedThatMayBeAlive(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d", "e")
	wantRefusal := func(name string, op *wire.AdminOp) {
		t.Helper()
		if st.orderAt(name, op).Status == wire.AdminResult_OK {
			t.Fatalf("%s has obeyed", name)
		}
	}
	wantRefusal("a", st.salvageOp("a", "d", "e"))
	wantRefusal("b", st.salvageOp("b", "d", "e"))
	st.kill("a")
	st.kill("c")
	st.run(10 * time.Second)
	half := st.salvageOp("b", "d", "e")
	half.GetSalvage().Last, half.GetSalvage().LostLast = loggedSplitAt-1, loggedSplitAt-1
	wantRefusal("b", half)
}

func TestASalvagedReplicaHasItsTablesSettingsBeforeItServes(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d", "e")
	st.kill("a")
	st.kill("c")
	st.run(10 * time.Second)
	op := st.salvageOp("b", "d", "e")
	settings := op.GetSalvage().Settings
	settings.Version++
	st.orderAt("b", op)
	serves := func() bool { return st.leader(1) == "b" && st.holder("b", 1).replica.AsLeader().Established() }
	if !st.runUntil(time.Minute, serves) || !st.holder("b", 1).replica.State().Settings.EqualVT(settings) {
		t.Fatal("it doesn't serve, or does so under the settings that it had")
	}
}

// The other piece has moved to healthy nodes, so the replica would have to give up that part of its range.
func TestAReplicaThatHasMissedASplitIsSalvagedForOnePiece(t *testing.T) {
	if knownbug.Fails(t, "K13", `has missed a split`) {
		return
	}
	st := newStage(t, "a", "b", "c", "d", "e")
	st.do(st.increment(1))
	st.kill("b")
	st.admin(loggedSplitAt, splitOp())
	st.kill("a")
	st.kill("c")
	st.resume("b")
	op := st.salvageOp("b", "d", "e")
	op.GetSalvage().Last, op.GetSalvage().LostLast = loggedSplitAt-1, loggedSplitAt-1
	if result := st.orderAt("b", op); result.Status != wire.AdminResult_OK {
		t.Fatal(result.Error)
	}
	st.wantCount(1, 1)
}

package shard

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/node/replica"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

func TestSplitNeedsNoElectionAndRefusesNothing(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(200))
	start := st.now
	st.order(100, splitOp())
	// These are logged behind the split, when their hash has left the partition.
	write, read := st.send("a", st.increment(200)), st.send("a", get(200))
	st.runUntil(time.Second, func() bool { return write.reply != nil && read.reply != nil })
	if write.reply.GetStatus() != wire.Reply_DONE || read.reply.GetStatus() != wire.Reply_DONE || st.now-start > time.Millisecond {
		t.Fatalf("got %v and %v after %v", write.reply, read.reply, st.now-start)
	}
	if routes := write.reply.Routes; len(routes) != 1 || routes[0].Desc.First != 100 || routes[0].Desc.Id != write.reply.Partition {
		t.Fatalf("the reply doesn't correct the router: %v", write.reply)
	}
	st.wantCount(200, 2)
}

func TestRequestIDGoesWithItsKey(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d")
	req := st.increment(200)
	st.do(req)
	st.admin(100, splitOp())
	st.run(time.Second)
	st.admin(200, st.moveOp("a", "d"))
	st.wantSettled(200, "b", "c", "d")
	if leader := st.leader(200); leader != "d" {
		t.Fatalf("%s leads; the leader's replica was moved to d", leader)
	}
	st.do(req)
	st.wantCount(200, 1)
}

func TestFollowerMissesSeveralSplits(t *testing.T) {
	for _, writes := range []int{1, 3000} { // it catches up from the log, or by snapshots
		t.Run(fmt.Sprint(writes), func(t *testing.T) {
			st := newStage(t, "a", "b", "c")
			st.kill("c")
			for _, at := range []uint64{300, 200, 100} {
				st.admin(at, splitOp())
				st.do(st.increment(at))
			}
			for range writes {
				st.do(st.increment(1))
			}
			// The next leader keeps no log for an absent follower, once there is enough to cut.
			limits := replica.DefaultLogLimits
			limits.Bytes = 1
			st.actors["b"].shard.cfg.LogLimits = limits
			st.admin(1, &wire.AdminOp{Kind: &wire.AdminOp_TransferToStore{TransferToStore: st.actors["b"].self.Store}})
			st.run(time.Second)
			st.restart("c", nil)
			for _, hash := range []uint64{1, 100, 200, 300} {
				st.wantSettled(hash, "a", "b", "c")
			}
			if snapshots := st.actors["c"].shard.Stats().Snapshots; (snapshots > 0) != (writes > 1) {
				t.Fatalf("c installed %d snapshots", snapshots)
			}
			st.format("a")
			st.run(time.Minute)
			st.kill("b")
			st.wantCount(1, int64(writes))
			st.wantCount(300, 1)
		})
	}
}

// A story is interrupted after each of its steps in turn, by each kind of fault in the leader.
func interruptEveryStep(t *testing.T, names []string, begin func(*stage), check func(*stage)) {
	faults := map[string]func(*stage, string){
		"power cut": func(st *stage, name string) { st.kill(name); st.run(2 * time.Second); st.restart(name, nil) },
		"cut off": func(st *stage, name string) {
			st.sever(name, st.names...)
			st.run(2 * time.Second)
			st.heal(name, st.names...)
		},
	}
	for kind, fault := range faults {
		for steps, finished := 1, false; !finished; steps++ {
			t.Run(fmt.Sprint(kind, " after ", steps), func(t *testing.T) {
				finished = true
				st := newStage(t, names...)
				st.do(st.increment(1))
				st.do(st.increment(200))
				begin(st)
				left := steps
				finished = !st.runUntil(900*time.Millisecond, func() bool { left--; return left < 0 })
				victim := st.leader(1)
				if victim == "" {
					victim = "a"
				}
				fault(st, victim)
				st.do(st.increment(200))
				check(st)
				st.wantCount(1, 1)
				st.wantCount(200, 2)
			})
		}
	}
}

func TestLeaderFailsAtEachStepOfASplit(t *testing.T) {
	interruptEveryStep(t, []string{"a", "b", "c"}, func(st *stage) { st.order(100, splitOp()) }, func(st *stage) {
		st.wantSettled(1, "a", "b", "c")
		st.wantSettled(200, "a", "b", "c")
	})
}

func TestLeaderFailsAtEachStepOfAMove(t *testing.T) {
	for _, leaver := range []string{"a", "c"} {
		interruptEveryStep(t, []string{"a", "b", "c", "d"}, func(st *stage) { st.order(1, st.moveOp(leaver, "d")) }, func(st *stage) {
			st.run(15 * time.Second)
			var members []string
			for _, m := range st.holder(st.leader(1), 1).replica.State().Desc.Members {
				members = append(members, m.Address)
			}
			if len(members) != 3 {
				st.t.Fatalf("the move ended with members %v", members)
			}
			st.wantSettled(1, members...)
		})
	}
}

func TestSplitDuringAMoveLeavesTheLearnerOnlyItsOwnPiece(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d")
	st.do(st.increment(200))
	// d gets its snapshot, and then its answers are lost, so it stays a learner.
	st.drop = func(from, _ string, _ *wire.PeerMessage) bool { return from == "d" && st.holder("d", 1) != nil }
	st.admin(1, st.moveOp("c", "d"))
	st.run(time.Second)
	st.admin(100, splitOp())
	st.drop = nil
	st.wantSettled(1, "a", "b", "d")
	st.wantSettled(200, "a", "b", "c")
	st.actors["d"].disk.Scan(store.Under(store.Items.Key()), false, func(key, _ []byte) bool {
		t.Errorf("d has kept %x", key)
		return true
	})
}

func TestMoveToADeadNodeIsGivenUp(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d")
	st.kill("d")
	st.admin(1, st.moveOp("c", "d"))
	st.wantSettled(1, "a", "b", "c")
}

// A group makes one move at a time, so one that can't end would keep it from ever being repaired.
func TestMoveToANodeThatCantTakeItIsGivenUp(t *testing.T) {
	for name, obstruct := range map[string]func(*stage){
		"its disk fills once it has its snapshot": func(st *stage) {
			d := st.actors["d"]
			st.runUntil(time.Second, func() bool { return st.holder("d", 1) != nil })
			d.shard.SetConditions(st.now, Conditions{Disk: wire.Fullness_FULL})
		},
		"every snapshot fails": func(st *stage) { st.actors["d"].cramped = true },
	} {
		t.Run(name, func(t *testing.T) {
			st := newStage(t, "a", "b", "c", "d", "e")
			st.kill("c")
			st.admin(1, st.moveOp("c", "d"))
			obstruct(st)
			st.run(2 * time.Minute)
			st.admin(1, st.moveOp("c", "e"))
			st.wantSettled(1, "a", "b", "e")
		})
	}
}

func TestReplicaRemovedWhileAwayDeletesItself(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d")
	old := st.actors["c"].disk.Clone()
	st.kill("c")
	st.admin(1, st.moveOp("c", "d"))
	st.wantSettled(1, "a", "b", "d")
	st.restart("c", nil)
	st.wantSettled(1, "a", "b", "d")

	// It comes back as a new member, and then with the disk that it had as the old one.
	st.admin(1, st.moveOp("b", "c"))
	st.wantSettled(1, "a", "c", "d")
	st.do(st.increment(1))
	st.restart("c", old)
	st.wantSettled(1, "a", "c", "d")
	st.wantCount(1, 1)
}

func TestDroppedTableStaysGone(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(1))
	b := st.actors["b"]
	b.do(func() {
		b.shard.Admin(st.now, &wire.AdminOp{Table: testTable, Kind: &wire.AdminOp_DropTable{DropTable: &wire.Empty{}}}, func(*wire.AdminResult) {})
	})
	st.do(st.increment(1), "b") // the leader goes on writing to b
	st.run(time.Minute)
	if r := st.ask("b", get(1)); r.GetStatus() != wire.Reply_NO_TABLE {
		t.Fatalf("got %v", r)
	}
	for _, span := range store.TableSpans(testTable) {
		b.disk.Scan(span, false, func(key, _ []byte) bool { t.Errorf("b has kept %x", key); return true })
	}
}

// The stories below were found by the simulation.

func TestDeposedLeaderVotesForAMemberThatItNeverHeardOf(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d")
	st.do(st.increment(1))
	st.sever("a", "b", "c", "d")
	st.run(2 * time.Second)
	leader, other := "b", "c"
	if st.leader(1) == "c" {
		leader, other = "c", "b"
	}
	st.admin(1, st.moveOp(other, "d"))
	st.run(5 * time.Second)
	// Of the two that a still thinks it leads, one has been removed, and the other now loses its disk.
	st.format(leader)
	st.heal("a", "b", "c", "d")
	st.wantSettled(1, "a", leader, "d")
	st.wantCount(1, 1)
}

func TestNewcomerThatRestartsBeforeItsSnapshotIsNotLeftWaiting(t *testing.T) {
	for steps, finished := 1, false; !finished; steps++ {
		st := newStage(t, "a", "b", "c", "d")
		st.admin(1, st.moveOp("c", "d"))
		left := steps
		st.runUntil(time.Second, func() bool { left--; return left < 0 })
		finished = st.holder("d", 1) != nil
		st.kill("d")
		st.run(15 * time.Second)
		st.restart("d", st.actors["d"].disk.Clone())
		st.wantSettled(1, "a", "b", "c")
		if n := st.actors["d"].shard.Stats().Replicas; n != 0 {
			t.Fatalf("killed after %d steps, d keeps %d replicas of a move that was given up", steps, n)
		}
	}
}

func TestFollowerThatTheNewLeaderCantReachLearnsOfItsRemoval(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d")
	st.sever("b", "c")
	st.admin(1, &wire.AdminOp{Kind: &wire.AdminOp_TransferToStore{TransferToStore: st.actors["b"].self.Store}})
	st.run(time.Second)
	st.admin(1, st.moveOp("c", "d"))
	st.wantSettled(1, "a", "b", "d")
}

func TestLeaderMovingToANodeThatWontLeadKeepsServing(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d")
	st.actors["d"].shard.SetConditions(st.now, Conditions{Stopping: true})
	st.admin(1, st.moveOp("a", "d"))
	st.run(time.Second)
	st.do(st.increment(1))
	st.wantSettled(1, "b", "c", "d")
}

func TestAMessageFromARunThatHasEndedStartsNoReplica(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	a, b := st.actors["a"], st.actors["b"]
	heartbeat := &wire.PeerMessage_Raft{Raft: &wire.RaftMessage{Type: int32(raftpb.MsgHeartbeat), Term: 2}}
	a.Send("b", &wire.PeerMessage{Table: testTable, Partition: 99, From: 1, To: 5, ToStore: b.self.Store, Kind: heartbeat})
	st.run(earlyPatience / 2)
	st.restart("a", nil)
	st.run(5 * time.Second)
	if stats := b.shard.Stats(); stats.Replicas != 1 || stats.Waiting != 0 {
		t.Errorf("b has %d replicas, of which %d wait", stats.Replicas, stats.Waiting)
	}
}

func TestAFounderDeposedBeforeItsFirstTurnKnowsIt(t *testing.T) {
	const table = testTable + 1
	st := newStage(t, "a", "b", "c")
	a, state := st.actors["a"], st.holder("a", 1).replica.State().CloneVT()
	state.Desc.Table = table
	poll := &wire.PeerMessage_Raft{Raft: &wire.RaftMessage{Type: int32(raftpb.MsgPreVote), Term: 4}}
	a.shard.Deliver(st.now, st.actors["b"].self, &wire.PeerMessage{Table: table, Partition: 1, From: 2, To: 1, ToStore: a.self.Store, Kind: poll})
	create := &wire.AdminOp_Create{Create: &wire.CreateReplica{Desc: state.Desc, Settings: state.Settings}}
	a.shard.Admin(st.now, &wire.AdminOp{Table: table, Kind: create}, func(*wire.AdminResult) {})
	a.flush()
	if a.shard.tables.holder(table, 1).replica.AsLeader() != nil {
		t.Error("it believes that it leads a term that it never won, and so will never campaign")
	}
}

// c, now a learner, has the longest log. b and d believe that they still need its vote.
func TestGroupOutlivesALeaderThatToldOnlyTheLeaverOfTheEndOfAMove(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d")
	left := func(name string) bool {
		return st.holder(name, 1).replica.State().Desc.Member(3).GetRole() == wire.Member_LEARNER
	}
	ends := st.holder("a", 1).replica.State().Applied + 3 // the third entry of a move leaves the joint configuration
	st.drop = func(from, to string, m *wire.PeerMessage) bool {
		return from == "a" && to != "c" && m.GetRaft().GetCommit() >= ends
	}
	st.admin(1, st.moveOp("c", "d"))
	if st.run(time.Second); !left("c") || left("b") || left("d") {
		t.Fatal("c is not alone in knowing")
	}
	st.kill("a")
	st.do(st.increment(1))
}

// Control may have gone back to a catalog in which the table still exists.
func TestANodeSaysThatItHasDroppedATable(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(1))
	b := st.actors["b"]
	saysDropped := func() (dropped bool) {
		op := &wire.AdminOp{Table: testTable, Kind: &wire.AdminOp_Configure{Configure: new(wire.Settings)}}
		b.do(func() { b.shard.Admin(st.now, op, func(r *wire.AdminResult) { dropped = r.TableDropped }) })
		st.run(time.Second)
		return dropped
	}
	before := saysDropped()
	b.do(func() {
		b.shard.Admin(st.now, &wire.AdminOp{Table: testTable, Kind: &wire.AdminOp_DropTable{DropTable: &wire.Empty{}}}, func(*wire.AdminResult) {})
	})
	if after := saysDropped(); before || !after {
		t.Errorf("it said %v before, and %v after", before, after)
	}
}

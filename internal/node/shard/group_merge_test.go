package shard

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/node/merge"
	"heatsink/internal/node/replica"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

func mergeOp() *wire.AdminOp {
	return &wire.AdminOp{Kind: &wire.AdminOp_Merge{Merge: &wire.MergeOrder{Reason: "a test"}}}
}

func (st *stage) handOver(hash uint64, to string) {
	st.admin(hash, &wire.AdminOp{Kind: &wire.AdminOp_TransferToStore{TransferToStore: st.actors[to].self.Store}})
	st.run(time.Second)
}

// newSplitStage has two partitions, which meet at 100, and one write in each.
func newSplitStage(t *testing.T, names ...string) *stage {
	st := newStage(t, names...)
	st.admin(100, splitOp())
	st.do(st.increment(1))
	st.do(st.increment(200))
	st.run(time.Second)
	return st
}

// wantMerged wants each of the nodes to be left with one replica, of every hash.
func (st *stage) wantMerged(names ...string) {
	st.t.Helper()
	st.wantSettled(200, names...)
	for _, name := range names {
		if s := st.actors[name].shard; s != nil && (s.Stats().Replicas != 1 || *st.holder(name, 1).held != keyspace.All) {
			st.t.Fatalf("%s has %d replicas, and holds %v", name, s.Stats().Replicas, st.holder(name, 1).held)
		}
	}
}

func TestAMergeRefusesNothingAndCopiesNothing(t *testing.T) {
	st := newSplitStage(t, "a", "b", "c")
	retried := st.increment(200)
	st.do(retried)
	start := st.now
	st.order(1, mergeOp())
	var tickets []*ticket
	st.runUntil(time.Second, func() bool { // a write and a read at every step
		if len(st.events) < 3 {
			tickets = append(tickets, st.send("a", st.increment(200)), st.send("a", get(200)))
		}
		return st.holder("a", 1) == st.holder("a", 200)
	})
	if took := st.now - start; took > time.Millisecond {
		t.Errorf("the merge took %v", took)
	}
	st.wantMerged("a", "b", "c")
	for _, k := range tickets {
		if k.reply.GetStatus() != wire.Reply_DONE {
			t.Fatalf("a request got %v", k.reply)
		}
	}
	if routes := st.do(retried).Routes; len(routes) != 1 || routes[0].Desc.Range() != keyspace.All {
		t.Errorf("the reply doesn't correct the router: %v", routes)
	}
	st.wantCount(200, int64(2+len(tickets)/2))
	for _, name := range st.names {
		if n := st.actors[name].shard.Stats().Snapshots; n > 0 {
			t.Errorf("%s needed %d snapshots", name, n)
		}
	}
	if got := st.holder("a", 1).applied().SplitCredit; got != 1 {
		t.Errorf("the partition that went left a split credit of %d", got)
	}
}

// Each node fails after each step in turn, with the two sides led by one node and by two.
func TestANodeFailsAtEachStepOfAMerge(t *testing.T) {
	faults := map[string]func(st *stage, name string){
		"dies for good":  func(st *stage, name string) { st.kill(name) },
		"loses power":    func(st *stage, name string) { st.kill(name); st.run(2 * time.Second); st.restart(name, nil) },
		"loses its disk": func(st *stage, name string) { st.format(name) },
		"is cut off": func(st *stage, name string) {
			st.sever(name, st.names...)
			st.run(2 * time.Second)
			st.heal(name, st.names...)
		},
		"returns with an old disk": nil,
	}
	for kind, fault := range faults {
		for _, cast := range []string{"aa", "ab", "ba", "bb", "bc"} {
			rightLeader, victim := cast[:1], cast[1:]
			t.Run(fmt.Sprint(victim, " ", kind, " while ", rightLeader, " leads the right"), func(t *testing.T) {
				t.Parallel()
				for steps := 1; failDuringMerge(t, rightLeader, victim, steps, fault); steps++ {
				}
			})
		}
	}
}

// failDuringMerge reports whether the merge still had steps to take.
func failDuringMerge(t *testing.T, rightLeader, victim string, steps int, fault func(*stage, string)) (interrupted bool) {
	st := newStage(t, "a", "b", "c")
	if old := st.actors[victim].disk.Clone(); fault == nil {
		fault = func(st *stage, name string) { st.restart(name, old) }
	}
	st.admin(100, splitOp())
	retried := st.increment(200)
	st.do(retried)
	st.handOver(200, rightLeader)
	st.order(1, mergeOp())
	left := steps
	interrupted = st.runUntil(900*time.Millisecond, func() bool { left--; return left < 0 })
	fault(st, victim)
	st.do(st.increment(1))
	st.do(st.increment(200))
	st.do(retried)
	st.wantCount(1, 1)
	st.wantCount(200, 2)
	st.run(15 * time.Second)
	for _, name := range st.names {
		if s := st.actors[name].shard; s != nil {
			for g := range s.tables.groups {
				if desc := g.applied(); desc == nil || desc.Merge != nil || g.ended != nil {
					t.Fatalf("after a fault at step %d, %s is left with %v", steps, name, desc)
				}
			}
		}
	}
	if st.actors[victim].shard != nil {
		st.wantSettled(1, "a", "b", "c")
		st.wantSettled(200, "a", "b", "c")
	}
	return interrupted
}

func TestAMergeGivesWayToASplitOfItsRightSide(t *testing.T) {
	st := newSplitStage(t, "a", "b", "c")
	st.order(1, mergeOp())
	st.order(150, splitOp())
	st.wantSettled(1, "a", "b", "c")
	if desc := st.holder("a", 1).applied(); desc.Last != 99 || desc.Merge != nil || desc.Generation != 4 {
		t.Fatalf("the left side, prepared and released, is %v", desc)
	}
	st.wantCount(200, 1)
}

func TestOnlyPartitionsOnTheSameNodesMerge(t *testing.T) {
	st := newSplitStage(t, "a", "b", "c", "d")
	st.admin(200, st.moveOp("c", "d"))
	st.wantSettled(200, "a", "b", "d")
	if result := st.order(1, mergeOp()); st.runUntil(time.Second, func() bool { return result.Status == wire.AdminResult_OK }) {
		t.Fatal("a merge began")
	}
}

// missMerge has c miss all of the right side's messages, from some writes before a merge until after it.
func missMerge(t *testing.T, names ...string) *stage {
	st := newSplitStage(t, names...)
	right := st.holder("a", 200).name.Partition
	st.drop = func(from, to string, m *wire.PeerMessage) bool {
		return m.Partition == right && (from == "c" || to == "c")
	}
	st.do(st.increment(200))
	st.admin(1, mergeOp())
	st.run(time.Second)
	if st.holder("a", 1) != st.holder("a", 200) || st.holder("c", 1) == st.holder("c", 200) {
		t.Fatal("a majority should have merged, and c should not")
	}
	return st
}

func TestAReplicaThatMissedTheFreezeGetsASnapshot(t *testing.T) {
	for _, at := range []uint64{0, 50, 100, 150} {
		t.Run(fmt.Sprint("and a split at ", at), func(t *testing.T) {
			st := missMerge(t, "a", "b", "c")
			st.admin(at, splitOp())
			st.drop = nil
			st.heal("c", "a", "b")
			st.wantSettled(1, "a", "b", "c")
			st.wantSettled(200, "a", "b", "c")
			st.handOver(200, "c")
			st.wantCount(200, 2, "a", "b")
		})
	}
}

// The right's leader is cut off, and the others go on to merge and take writes.
func TestAFrozenSideServesNoStaleRead(t *testing.T) {
	st := newSplitStage(t, "a", "b", "c")
	st.handOver(200, "c")
	left := st.holder("a", 1).name.Partition
	st.order(1, mergeOp())
	st.runUntil(time.Second, func() bool { return merge.Prepared(st.holder("c", 1).applied()) })
	st.drop = func(_, to string, m *wire.PeerMessage) bool {
		return to == "c" && (m.Partition == left || m.GetRaft() == nil)
	}
	st.do(st.increment(1))
	st.run(time.Second)
	st.do(st.increment(200), "c")
	if r := st.ask("c", get(200)); r.GetStatus() == wire.Reply_DONE {
		t.Fatalf("c answered from the frozen side: %v", r)
	}
	if minters := st.minters(); !slices.Equal(minters, []string{"a"}) {
		t.Fatalf("%v mint for the right's hashes", minters)
	}
}

// collectTombstones does what control would with a node's report.
func (st *stage) collectTombstones(name string) {
	a, report := st.actors[name], new(wire.NodeReport)
	a.shard.Report(st.now, report)
	for _, dead := range report.Tombstones {
		newest := st.holder(st.leader(dead.First), dead.First).applied()
		a.do(func() {
			a.shard.Admin(st.now, &wire.AdminOp{Table: testTable, Kind: &wire.AdminOp_Collect{Collect: newest}}, func(*wire.AdminResult) {})
		})
	}
	st.run(time.Second)
}

func TestSplitsAndMergesLeaveNoRecordsBehind(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	for i := range uint64(20) {
		st.admin(100+i, splitOp())
		st.run(time.Second)
		st.admin(1, mergeOp())
		st.run(tombstoneReview / 4)
		st.collectTombstones("b")
	}
	st.run(tombstoneReview)
	st.collectTombstones("b")
	b, records := st.actors["b"], 0
	b.disk.Scan(store.Under(store.Replicas.Key()), false, func(_, _ []byte) bool { records++; return true })
	if ranges := b.shard.collector.ranges(testTable); records != 3 || len(ranges) != 1 {
		t.Fatalf("one replica has %d records, and there are %d range tombstones", records, len(ranges))
	}
}

// c still takes the right side for alive, and calls for the votes of stores that have forgotten it.
func TestACollectedPartitionStaysDead(t *testing.T) {
	st := missMerge(t, "a", "b", "c", "d", "e", "f")
	st.sever("c", st.names...)
	st.do(st.increment(200), "c")
	for _, move := range [][2]string{{"c", "f"}, {"b", "e"}, {"a", "d"}} {
		st.admin(1, st.moveOp(move[0], move[1]))
		st.run(5 * time.Second)
	}
	st.run(tombstoneReview)
	for _, name := range []string{"a", "b"} {
		if st.collectTombstones(name); len(replica.Tombstones(st.actors[name].disk, testTable)) != 1 {
			t.Fatalf("%s should have only the tombstone of the partition that moved away", name)
		}
	}
	st.drop = nil
	st.heal("c", st.names...)
	if st.runUntil(15*time.Second, func() bool { return st.holder("c", 200).leads() }) {
		t.Fatal("the dead partition has a leader")
	}
	st.wantMerged("d", "e", "f")
	st.wantCount(200, 3)
}

// c hears nothing of the merge, and then only that its leader's store has never heard of the partition.
func TestAFollowerOfACollectedPartitionLearnsOfItsEnd(t *testing.T) {
	st := missMerge(t, "a", "b", "c")
	st.run(tombstoneReview)
	st.collectTombstones("a")
	st.collectTombstones("b")
	st.drop = nil
	st.heal("c", "a", "b")
	st.wantMerged("a", "b", "c")
}

// a's replica of the right side has yet to hear that it was merged, and split off again under a new ID.
func TestAMergeWithADeadNeighbourIsAborted(t *testing.T) {
	st := newSplitStage(t, "a", "b", "c")
	st.handOver(1, "b")
	st.handOver(200, "b")
	dead := st.holder("a", 200).name.Partition
	st.drop = func(from, to string, m *wire.PeerMessage) bool {
		return m.Partition == dead && (from == "a" || to == "a")
	}
	st.admin(1, mergeOp())
	st.run(time.Second)
	st.admin(100, splitOp())
	st.run(5 * time.Second)
	st.handOver(1, "a")
	st.admin(1, mergeOp())
	st.drop = nil
	st.heal("a", "b", "c")
	st.wantSettled(200, "a", "b", "c")
	if desc := st.holder("a", 1).applied(); desc.Merge != nil {
		t.Fatalf("the left side is still %v", desc)
	}
}

// Only a knows what became of the right side, and it has collected the tombstone. Control's word is out of date.
func TestAnOldDiskAndALaggardCannotReviveACollectedPartition(t *testing.T) {
	st := newSplitStage(t, "a", "b", "c")
	old, right := st.actors["b"].disk.Clone(), st.holder("a", 200).applied()
	st.sever("c", "a", "b")
	st.do(st.increment(200), "c")
	st.heal("c", "a", "b")
	st.drop = func(from, to string, m *wire.PeerMessage) bool {
		return m.Partition == right.Id && (from == "c" || to == "c")
	}
	st.run(time.Second)
	st.admin(1, mergeOp())
	st.run(tombstoneReview + time.Second)
	if st.collectTombstones("a"); len(replica.Tombstones(st.actors["a"].disk, testTable)) > 0 {
		t.Fatal("a still has the tombstone")
	}

	st.drop = func(from, to string, m *wire.PeerMessage) bool {
		return m.Partition != right.Id || to == "a" && m.GetRecoveryRequest() == nil
	}
	st.restart("b", old)
	st.restart("c", nil)
	st.run(time.Second)
	for _, a := range []*actor{st.actors["b"], st.actors["c"]} {
		a.do(func() {
			a.shard.Admin(st.now, a.vouchedFor(right), func(*wire.AdminResult) {})
		})
	}
	revived := func(name string) bool { g := st.holder(name, 200); return g.leads() && g.name.Partition == right.Id }
	if st.runUntil(15*time.Second, func() bool { return revived("b") || revived("c") }) {
		t.Fatal("the dead partition has a leader")
	}
	st.drop = nil
	st.answerFromControl(1)
	st.wantMerged("a", "b", "c")
	st.wantCount(200, 2)
}

package shard

import (
	"slices"
	"strings"
	"testing"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/rpc/wire"
)

// vouchedFor returns control's word to this run of the node.
func (a *actor) vouchedFor(desc *wire.Descriptor) *wire.AdminOp {
	return &wire.AdminOp{Table: testTable, VouchedTo: a.self.Boot, Kind: &wire.AdminOp_Collect{Collect: desc}}
}

// controlsWord does what control does for a node's report: it answers the replicas that ask for its descriptor.
func (st *stage) controlsWord(newest *wire.Descriptor, names ...string) {
	for _, name := range names {
		a, report := st.actors[name], new(wire.NodeReport)
		a.shard.Report(st.now, report)
		for _, status := range report.Leaderless {
			removed := newest.MemberOn(a.self.Store).GetReplica() != status.Route.Desc.MemberOn(a.self.Store).GetReplica()
			if status.NeedsControl || removed {
				a.do(func() {
					a.shard.Admin(st.now, a.vouchedFor(newest), func(*wire.AdminResult) {})
				})
			}
		}
	}
}

// answerFromControl lets the replicas that have restarted ask each other, and then gives control's word to those that need it.
// Control knows the newest descriptor of the hash that any running node does.
func (st *stage) answerFromControl(hash uint64) {
	st.run(0)
	var newest *wire.Descriptor
	running := slices.DeleteFunc(slices.Clone(st.names), func(name string) bool { return st.actors[name].shard == nil })
	for _, name := range running {
		if g := st.holder(name, hash); g != nil && g.applied().Generation > newest.GetGeneration() {
			newest = g.applied()
		}
	}
	waits := func(name string) bool { return st.actors[name].shard.Stats().Waiting > 0 }
	for end := st.now + 5*time.Second; st.now < end && slices.ContainsFunc(running, waits); {
		st.controlsWord(newest, running...)
		st.run(100 * time.Millisecond)
	}
}

// wantNoStaleCount lets time pass with control up, and fails if any of the nodes then serves less than was acknowledged.
func (st *stage) wantNoStaleCount(newest *wire.Descriptor, acknowledged int64, names ...string) {
	st.t.Helper()
	for range 15 {
		st.run(time.Second)
		st.controlsWord(newest, names...)
		for _, name := range names {
			r := st.ask(name, get(1))
			if r.GetStatus() != wire.Reply_DONE {
				continue
			}
			var result wire.ReadResult
			must(result.UnmarshalVT(r.Body))
			if n, _ := item.Item(result.Items[0]).Get("n").Whole(); n != acknowledged {
				st.t.Errorf("a strong read on %s finds the counter at %d, after %d acknowledged writes", name, n, acknowledged)
				return
			}
		}
	}
}

// This is TestReplicaAsksControlWhenAWitnessHasLostItsDisk, but for what becomes of a after it has left the group.
// b's is the only old disk. Nobody vouches for it: a was declared lost while b still ran on its latest.
func TestAnOldDiskAsksControlWhenAWitnessHasBeenDeclaredLost(t *testing.T) {
	for _, fate := range []string{"wiped", "declared lost"} {
		t.Run("a is "+fate, func(t *testing.T) {
			st := newStage(t, "a", "b", "c", "d")
			st.do(st.increment(1))
			st.run(time.Second)
			old := st.actors["b"].disk.Clone()
			st.sever("c", "a", "b", "d")
			st.admin(1, st.moveOp("a", "d"))
			st.run(5 * time.Second)
			var conditions Conditions
			if fate == "wiped" {
				st.format("a")
			} else {
				st.kill("a")
				conditions.LostStores = []uint64{st.actors["a"].self.Store}
				st.tell(conditions, "b", "c", "d")
			}
			st.do(st.increment(1))
			newest := st.holder("d", 1).applied()

			st.sever("d", "b")
			st.restart("b", old)
			st.tell(conditions, "b")
			st.heal("c", "b")
			st.wantNoStaleCount(newest, 2, "b", "c")

			st.heal("d", "b", "c")
			st.run(time.Minute)
			st.wantCount(1, 2)
		})
	}
}

// b is the group's only member with an old disk. a has left the group, so its disk is no concern of this partition's.
func TestAFormerMembersOldDiskDoesNotVouchForAMembers(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d")
	st.do(st.increment(1))
	st.run(time.Second)
	oldA, oldB := st.actors["a"].disk.Clone(), st.actors["b"].disk.Clone()
	st.sever("c", "a", "b", "d")
	st.admin(1, st.moveOp("a", "d"))
	st.run(5 * time.Second)
	st.do(st.increment(1))
	newest := st.holder("d", 1).applied()

	st.sever("d", "a", "b")
	st.kill("b")
	st.restart("a", oldA)
	st.restart("b", oldB)
	st.heal("c", "a", "b")
	st.wantNoStaleCount(newest, 2, "a", "b", "c")

	st.heal("d", "a", "b", "c")
	st.run(time.Minute)
	st.wantCount(1, 2)
}

// Only a and b held the write. A supervisor gives a an empty disk, and b comes back on an old one.
func TestAnEmptyNodeAtAVotersAddressDoesNotLetAnOldDiskAnswer(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	old := st.actors["b"].disk.Clone()
	st.sever("c", "a", "b")
	st.do(st.increment(1))
	st.kill("b")
	st.format("a")
	st.restart("b", old)
	st.heal("c", "a", "b")
	st.answerFromControl(1)
	if st.run(time.Minute); st.leader(1) != "" {
		t.Fatalf("%s leads without the acknowledged write, and no operator has decided so", st.leader(1))
	}
	if status := st.holder("b", 1).status(); !strings.HasPrefix(status.WaitingFor, "an operator's word, since a has lost its disk") || !status.Recovering {
		t.Fatalf("b reports %v", status)
	}
	st.tell(Conditions{TrustDisk: true}, "b")
	st.wantSettled(1, "a", "b", "c")
}

func TestARebootDuringARefillWaitsForNobody(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(1))
	st.format("c")
	st.actors["c"].cramped = true
	st.run(time.Second)
	st.restart("a", nil)
	st.wantCount(1, 1)
}

// The store may once have held the replica that is asked for, and have forgotten it along with its tombstone.
func TestAStoreWithALaterReplicaDoesNotSayThatItKnowsNothing(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d")
	st.admin(1, st.moveOp("a", "d"))
	st.wantSettled(1, "b", "c", "d")
	st.drop = func(from, _ string, m *wire.PeerMessage) bool {
		if response := m.GetRecoveryResponse(); from == "d" && response != nil && response.Desc == nil {
			t.Error("d answers as if it had promised nothing")
		}
		return false
	}
	d, request := st.actors["d"], &wire.PeerMessage_RecoveryRequest{RecoveryRequest: &wire.RecoveryRequest{Nonce: 1}}
	d.do(func() {
		d.shard.Deliver(st.now, st.actors["b"].self, &wire.PeerMessage{Table: testTable, Partition: 1, From: 2, To: 1, ToStore: d.self.Store, Kind: request})
	})
	st.run(time.Second)
}

// A founder leads without an election. On an old disk it applies the split again, and would lead that same term with an empty log.
func TestAFounderOnAnOldDiskDoesNotFoundItsPieceAgain(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	old := st.actors["a"].disk.Clone()
	st.admin(100, splitOp())
	st.do(st.increment(200))
	piece := st.holder("a", 200)
	_, founded := piece.replica.Leader()
	st.restart("a", old)
	leadsAgain := func() bool {
		g := st.actors["a"].shard.tables.group(testTable, piece.name.Partition)
		if g == nil || g.replica.AsLeader() == nil {
			return false
		}
		_, term := g.replica.Leader()
		return term == founded
	}
	// Or else a would hear of the piece's next term before it applies the split.
	st.drop = func(_, to string, m *wire.PeerMessage) bool { return to == "a" && m.Partition == piece.name.Partition }
	if st.runUntil(time.Minute, leadsAgain) {
		t.Fatalf("a leads term %d for the second time", founded)
	}
	st.drop = nil
	st.announce("a", st.names...)
	st.wantSettled(200, "a", "b", "c")
	st.wantCount(200, 1)
}

// The same, but a tells b of the write before it loses its disk.
func TestAVoterThatIsEmptiedAfterItHasAnsweredDoesNotLetAnOldDiskAnswer(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	old := st.actors["b"].disk.Clone()
	st.sever("c", "a", "b")
	st.do(st.increment(1))
	st.drop = func(from, _ string, m *wire.PeerMessage) bool { return from == "a" && m.GetRaft() != nil }
	st.restart("b", old)
	st.heal("c", "b")
	if !st.runUntil(time.Second, func() bool { return !st.holder("b", 1).replica.Wait().Asking }) {
		t.Fatal("b has not heard from the others")
	}
	st.format("a")
	st.drop = nil
	st.heal("c", "a")
	if st.run(time.Minute); st.leader(1) != "" {
		t.Fatalf("%s leads without the acknowledged write, and no operator has decided so", st.leader(1))
	}
	if status := st.holder("b", 1).status(); !strings.HasPrefix(status.WaitingFor, "an operator's word, since a has lost its disk") || !status.Recovering {
		t.Fatalf("b reports %v", status)
	}
	st.tell(Conditions{TrustDisk: true}, "b")
	st.wantSettled(1, "a", "b", "c")
}

func TestAPowerCutDuringARefillNeedsNoOperator(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(1))
	st.actors["a"].slow = true
	st.format("c")
	st.run(time.Second)
	for _, name := range st.names {
		st.kill(name)
	}
	for _, name := range st.names {
		st.restart(name, nil)
	}
	st.answerFromControl(1)
	st.wantCount(1, 1)
	st.wantSettled(1, "a", "b", "c")
}

// Control also sends descriptors to have tombstones and dead replicas collected, and for that it asks no newcomer first.
// Nor does its word to one run hold for the next: the partition may have moved in between.
func TestOnlyControlsWordToThisRunEndsItsWait(t *testing.T) {
	for _, to := range []string{"no run", "the run before"} {
		t.Run(to, func(t *testing.T) {
			st := newStage(t, "a", "b", "c", "d")
			st.do(st.increment(1))
			st.run(time.Second)
			oldA, oldB := st.actors["a"].disk.Clone(), st.actors["b"].disk.Clone()
			stale := &wire.AdminOp{Table: testTable, Kind: &wire.AdminOp_Collect{Collect: st.holder("b", 1).applied()}}
			if to == "the run before" {
				stale.VouchedTo = st.actors["b"].self.Boot
			}
			st.sever("c", "a", "b", "d")
			st.admin(1, st.moveOp("a", "d"))
			st.run(5 * time.Second)
			st.do(st.increment(1))
			st.kill("d")
			st.restart("a", oldA)
			st.restart("b", oldB)
			st.heal("c", "a", "b")
			b := st.actors["b"]
			b.do(func() { b.shard.Admin(st.now, stale, func(*wire.AdminResult) {}) })
			if st.run(time.Minute); st.leader(1) != "" {
				t.Fatalf("%s leads, though only d has the last write", st.leader(1))
			}
		})
	}
}

package shard

import (
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/fairness/heat"
	"heatsink/internal/node/store/memory"
	"heatsink/internal/rpc/wire"
)

func TestIdleGroupIsSilent(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(1))
	st.wantSettled(1, "a", "b", "c")
	st.sent = 0
	st.run(time.Minute)
	if st.sent != 0 || st.actors["b"].due != 0 {
		t.Fatalf("an idle group sent %d messages; its follower's next wake is %v", st.sent, st.actors["b"].due)
	}
}

func TestWriteWaitsForAMajorityToSync(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.actors["b"].stuck, st.actors["c"].stuck = true, true
	write := st.send("a", st.increment(1))
	st.run(time.Second)
	if write.reply != nil {
		t.Fatalf("answered with one copy on disk: %v", write.reply)
	}
	st.actors["c"].unstick()
	st.run(time.Millisecond)
	if write.reply.GetStatus() != wire.Reply_DONE {
		t.Fatalf("got %v with two copies on disk", write.reply)
	}
}

func TestSleepingGroupElectsWhenItsLeaderDies(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(1))
	st.run(time.Minute)
	st.kill("a")
	if !st.runUntil(100*time.Millisecond, func() bool { return st.leader(1) != "" }) {
		t.Fatal("no new leader")
	}
	st.wantCount(1, 1)
}

func TestDeposedLeaderGivesNoStrongRead(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	// The others give a up for dead, and a hears nothing, as when it is paused.
	st.cut[pair("a", "b")], st.cut[pair("a", "c")] = true, true
	st.actors["b"].learn("a")
	st.actors["c"].learn("a")
	st.do(st.increment(1), "a")
	if r := st.ask("a", get(1)); r.GetStatus() == wire.Reply_DONE {
		t.Fatal("the old leader answered a strong read")
	}
}

func TestWriteOnALeaderThatIsCutOffIsUnknownAndAppliesOnce(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	// The entry reaches both followers, and their answers are lost.
	st.drop = func(_, to string, _ *wire.PeerMessage) bool { return to == "a" }
	req := st.increment(1)
	write := st.send("a", req)
	st.run(10 * time.Millisecond)
	st.sever("a", "b", "c")
	st.run(time.Second)
	if write.reply == nil || write.reply.Status != wire.Reply_UNKNOWN {
		t.Fatalf("got %v, want UNKNOWN", write.reply)
	}
	st.wantCount(1, 1)
	st.do(req)
	st.wantCount(1, 1)
}

func TestOneCutLinkCausesNoElection(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.sever("a", "b")
	st.run(time.Minute)
	if _, term := st.holder("a", 1).replica.Leader(); st.leader(1) != "a" || term != 2 {
		t.Fatalf("%q leads; a is in term %d", st.leader(1), term)
	}
	st.do(st.increment(1))
	st.heal("a", "b")
	st.wantSettled(1, "a", "b", "c")
}

func TestLostMessagesAreSentAgain(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.drop = func(string, string, *wire.PeerMessage) bool { return true }
	write, read := st.send("a", st.increment(1)), st.send("a", get(2))
	st.run(50 * time.Millisecond)
	st.drop = nil
	st.run(time.Second)
	if write.reply.GetStatus() != wire.Reply_DONE || read.reply.GetStatus() != wire.Reply_DONE {
		t.Fatalf("got %v and %v", write.reply, read.reply)
	}
}

func TestPowerCutEverywhere(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	for range 3 {
		st.do(st.increment(1))
	}
	for _, name := range st.names {
		st.kill(name)
	}
	for _, name := range st.names {
		st.restart(name, nil)
	}
	st.answerFromControl(1)
	st.wantCount(1, 3)
	st.wantSettled(1, "a", "b", "c")
}

// Without recovery, b and c would elect one of themselves, and the write would be gone.
func TestOldDiskWaitsForTheOnlyWitness(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	old := st.actors["b"].disk.Clone()
	st.sever("c", "a", "b")
	st.do(st.increment(1))
	st.kill("a")
	st.restart("b", old)
	st.heal("c", "a", "b")
	st.run(time.Minute)
	if leader := st.leader(1); leader != "" {
		t.Fatalf("%s leads without the acknowledged write", leader)
	}
	if why := st.holder("b", 1).status().WaitingFor; why != "word from a, to rule out that this disk is an old copy" {
		t.Fatalf("b waits for %q", why)
	}
	st.restart("a", nil)
	st.answerFromControl(1)
	st.wantCount(1, 1)
	st.wantSettled(1, "a", "b", "c")
}

// Having heard of the write is not holding it: until it does, b must not help c to lead.
func TestOldDiskSupportsNoCandidateBelowItsFloor(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	old := st.actors["b"].disk.Clone()
	st.drop = func(from, to string, m *wire.PeerMessage) bool { return from == "a" && to == "c" }
	st.do(st.increment(1))
	st.drop = func(from, _ string, m *wire.PeerMessage) bool { return from == "a" && m.GetRaft() != nil }
	st.restart("b", old)
	st.run(time.Second)
	if why := st.holder("b", 1).replica.Wait().For; !strings.HasPrefix(why, "a leader with the entries") {
		t.Fatalf("b has heard from both voters, and waits for %q", why)
	}
	st.kill("a")
	st.drop = nil
	st.run(time.Minute)
	if leader := st.leader(1); leader != "" {
		t.Fatalf("%s leads without the acknowledged write", leader)
	}
	st.restart("a", nil)
	st.wantCount(1, 1)
}

func TestOldDiskCatchesUpUnderALiveLeader(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	old := st.actors["b"].disk.Clone()
	st.do(st.increment(1))
	st.admin(100, splitOp())
	st.do(st.increment(200))
	st.restart("b", old)
	st.wantSettled(1, "a", "b", "c")
	st.wantSettled(200, "a", "b", "c")
	st.kill("a")
	st.wantCount(1, 1)
	st.wantCount(200, 1)
}

func TestOrdinaryRestartCausesNoElection(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(1))
	st.restart("b", nil)
	st.wantSettled(1, "a", "b", "c")
	if _, term := st.holder("a", 1).replica.Leader(); term != 2 {
		t.Fatalf("the term rose to %d", term)
	}
}

func TestLostStoreIsNotWaitedFor(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(1))
	st.kill("a")
	st.restart("b", nil)
	st.run(time.Minute)
	st.tell(Conditions{LostStores: []uint64{st.actors["a"].self.Store}}, "b")
	st.answerFromControl(1)
	st.wantCount(1, 1)
}

func TestEmptyDiskIsRefilledWithoutControl(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.admin(100, splitOp())
	st.do(st.increment(1))
	st.do(st.increment(200))
	for _, name := range st.names {
		st.format(name)
		st.wantSettled(1, "a", "b", "c")
		st.wantSettled(200, "a", "b", "c")
	}
	st.wantCount(1, 1)
	st.wantCount(200, 1)
}

func TestStoppingNodeHandsOverAndLeavesNothingUnknown(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	write := st.send("a", st.increment(1))
	st.tell(Conditions{Stopping: true}, "a")
	st.run(10 * time.Millisecond)
	if leader := st.leader(1); leader == "a" || leader == "" || write.reply.GetStatus() != wire.Reply_DONE {
		t.Fatalf("%q leads, and the write got %v", leader, write.reply)
	}
}

func TestFullDisksRefuseWritesUntilThereIsRoom(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.tell(Conditions{Disk: wire.Fullness_FULL}, "b")
	st.do(st.increment(1))
	st.do(st.increment(1))
	st.tell(Conditions{Disk: wire.Fullness_FULL}, "c")
	st.do(st.increment(1)) // tells the leader
	if r := st.ask("a", st.increment(1)); r.GetRefusal() != wire.Refusal_BUSY {
		t.Fatalf("got %v with two disks full", r)
	}
	st.wantCount(1, 3)
	st.tell(Conditions{Disk: wire.Fullness_ROOMY}, "b")
	st.tell(Conditions{Disk: wire.Fullness_ROOMY}, "c")
	st.do(st.increment(1))
	st.wantSettled(1, "a", "b", "c")
}

func TestDeletesMayUseTheReserveButNotTheLastOfIt(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	set := func(c Conditions, names ...string) {
		st.tell(c, names...)
		st.run(2 * time.Second)
	}
	remove := func() *wire.Request {
		req := st.increment(1)
		req.Body, _ = (&wire.Write{Kind: wire.Write_DELETE}).MarshalVT()
		return req
	}
	st.do(st.increment(1))
	set(Conditions{Disk: wire.Fullness_FULL}, "a", "b", "c")
	st.do(remove())
	st.wantCount(1, 0)
	if r := st.ask("a", st.increment(1)); !r.GetDiskFull() {
		t.Fatalf("got %v for a write to full disks", r)
	}
	set(Conditions{Disk: wire.Fullness_SPENT}, "b")
	logged := st.holder("b", 1).replica.State().Applied
	st.do(remove())
	if st.run(time.Second); st.holder("b", 1).replica.State().Applied != logged {
		t.Error("a spent disk was written to, though the others made a majority")
	}
	set(Conditions{Disk: wire.Fullness_SPENT}, "c")
	if r := st.ask("a", remove()); !r.GetDiskFull() {
		t.Fatalf("got %v for a delete with two disks spent", r)
	}
}

func TestAFollowerThatHasJustFilledUpTakesOnlyWhatIsNeeded(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(1))
	st.run(time.Second)
	logged := st.holder("b", 1).replica.State().Applied
	for _, name := range []string{"b", "c"} {
		st.tell(Conditions{Disk: wire.Fullness_FULL}, name)
		st.do(st.increment(1)) // the leader has not heard yet
		st.run(time.Second)
		if written := st.holder(name, 1).replica.State().Applied != logged; written != (name == "c") {
			t.Errorf("%s was written to: %v", name, written)
		}
	}
	st.wantCount(1, 3)
}

func TestASpentDiskIsNotSentALongBacklog(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(1))
	st.run(time.Second)
	st.tell(Conditions{Disk: wire.Fullness_SPENT}, "b")
	logged := st.holder("b", 1).replica.State().Applied
	for range 400 {
		st.do(st.increment(1))
	}
	st.tell(Conditions{Disk: wire.Fullness_SPENT}, "c")
	st.do(st.increment(1)) // the leader has not heard yet, and needs one of them
	if st.run(3 * time.Second); st.holder("b", 1).replica.State().Applied != logged {
		t.Error("the follower that was far behind was written to")
	}
	st.tell(Conditions{Disk: wire.Fullness_ROOMY}, "b")
	st.tell(Conditions{Disk: wire.Fullness_ROOMY}, "c")
	st.run(3 * time.Second)
	st.wantSettled(1, "a", "b", "c")
}

func TestWritesForWhichThereMayBeNoRoomWaitWhereTheyCanBeRefused(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(1))
	a := st.actors["a"]
	a.shard.LimitWriting(2 << 10)
	var writes []*ticket
	for range 5 {
		writes = append(writes, st.send("a", st.increment(2)))
	}
	st.tell(Conditions{Disk: wire.Fullness_FULL}, "a")
	st.run(2 * time.Second)
	for i, w := range writes {
		if done := w.reply.GetStatus() == wire.Reply_DONE; w.reply == nil || done != (i < 2) {
			t.Errorf("write %d got %v", i, w.reply)
		}
	}
	st.wantCount(2, 2)
}

func TestSweepsGoOnWhenEveryDiskIsFull(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(1))
	st.tell(Conditions{Disk: wire.Fullness_FULL}, st.names...)
	st.run(12 * time.Minute)
	if dedup := st.holder("a", 1).replica.State().Dedup; dedup.Volumes[dedup.Open].KeepUntilMs != 0 {
		t.Error("old request IDs still take room")
	}
}

func TestALeaderWhoseDiskStallsHandsOver(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(1))
	st.actors["a"].stuck = true
	req := st.increment(1)
	write := st.send("a", req)
	if st.run(time.Second); st.leader(1) == "a" || write.reply == nil {
		t.Fatalf("%q leads, and the write got %v", st.leader(1), write.reply)
	}
	st.do(req)
	st.wantCount(1, 2)
	st.actors["a"].unstick()
	st.wantSettled(1, "a", "b", "c")
}

func TestALeaderElectedOnAStalledDiskHandsBack(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(1))
	st.run(3 * time.Second)
	st.actors["b"].stuck = true
	a, b := st.holder("a", 1), st.holder("b", 1)
	st.actors["a"].do(func() { a.replica.AsLeader().Transfer(st.now, b.name.Replica); a.s.runQueue.add(a) })
	if !st.runUntil(time.Second, func() bool { return b.replica.AsLeader() != nil }) {
		t.Fatal("the votes of the other two did not elect it")
	}
	if st.run(time.Second); b.replica.AsLeader() != nil {
		t.Fatal("it keeps the leadership")
	}
	st.do(st.increment(1))
}

func TestALeaderStaysWhileAllDisksAreSlow(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(1))
	for _, a := range st.actors {
		a.stuck = true
	}
	write := st.send("a", st.increment(1))
	st.run(1200 * time.Millisecond)
	st.actors["b"].unstick()
	st.actors["c"].unstick()
	st.run(1200 * time.Millisecond) // its own sync had to wait for an earlier one
	st.actors["a"].unstick()
	if st.run(time.Second); st.leader(1) != "a" || write.reply.GetStatus() != wire.Reply_DONE {
		t.Fatalf("%q leads, and the write got %v", st.leader(1), write.reply)
	}
}

func TestCopiesOfAWriteInFlightTogetherApplyOnce(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.actors["b"].stuck, st.actors["c"].stuck = true, true
	req := st.increment(1)
	st.send("a", req)
	st.run(time.Millisecond)
	// The leader gives the first copy up for unknown, though it is still in its log.
	st.sever("a", "b", "c")
	st.actors["b"].shard, st.actors["c"].shard = nil, nil
	st.run(time.Millisecond)
	st.resume("b")
	st.resume("c")
	st.actors["b"].stuck, st.actors["c"].stuck = true, true
	st.heal("a", "b", "c")
	st.run(time.Millisecond)
	second := st.send("a", req)
	st.run(time.Millisecond)
	st.actors["b"].unstick()
	st.actors["c"].unstick()
	st.run(time.Second)
	if second.reply.GetStatus() != wire.Reply_DONE {
		t.Fatalf("got %v", second.reply)
	}
	st.wantCount(1, 1)
}

// The simulation found this one. Of the two other voters that the old disk names, one has lost
// its disk, and the other was removed and has since forgotten that it ever was a member.
func TestOldDiskThatOutlivedItsWitnessesAsksTheirSuccessors(t *testing.T) {
	// The last write is on a and one other: the new store at b's address, or e, which a has never heard of.
	for _, holder := range []string{"b", "e"} {
		t.Run(holder, func(t *testing.T) {
			st := newStage(t, "a", "b", "c", "d", "e")
			old := st.actors["a"].disk.Clone()
			st.admin(1, st.moveOp("c", "d"))
			st.wantSettled(1, "a", "b", "d")
			st.restart("c", memory.New())
			if holder == "e" {
				st.admin(1, st.moveOp("b", "e"))
				st.wantSettled(1, "a", "d", "e")
			}
			st.format("b")
			st.wantSettled(1, "a", holder, "d")

			st.sever("d", "a", holder)
			st.do(st.increment(1))
			st.drop = func(from, _ string, _ *wire.PeerMessage) bool { return from == holder }
			st.restart("a", old)
			st.run(time.Second)
			st.sever(holder, "a")
			st.heal("d", "a")
			st.run(5 * time.Second)
			if leader := st.leader(1); leader != "" {
				t.Fatalf("%s leads, though only %s has the last write", leader, holder)
			}
			st.drop = nil
			st.heal(holder, "a", "d")
			st.wantSettled(1, "a", holder, "d")
			st.wantCount(1, 1)
		})
	}
}

// To b the two stories look the same. Only control can tell them apart.
func TestReplicaAsksControlWhenAWitnessHasLostItsDisk(t *testing.T) {
	vouch := func(st *stage, desc *wire.Descriptor, names ...string) {
		for _, name := range names {
			a := st.actors[name]
			a.do(func() {
				a.shard.Admin(st.now, a.vouchedFor(desc), func(*wire.AdminResult) {})
			})
		}
		st.run(10 * time.Second)
	}
	t.Run("a power cut that took one disk", func(t *testing.T) {
		st := newStage(t, "a", "b", "c")
		st.do(st.increment(1))
		desc := st.holder("a", 1).replica.Descriptor()
		for _, name := range st.names {
			st.kill(name)
		}
		st.format("a")
		st.restart("b", nil)
		st.restart("c", nil)
		st.run(100 * time.Millisecond)
		var report wire.NodeReport
		if st.actors["b"].shard.Report(st.now, &report); len(report.Leaderless) != 1 || !report.Leaderless[0].NeedsControl {
			t.Fatalf("b reports %v", &report)
		}
		if vouch(st, desc, "b", "c"); st.leader(1) != "" {
			t.Fatalf("%s leads, though nothing shows that b and c are the latest", st.leader(1))
		}
		st.tell(Conditions{TrustDisk: true}, "b", "c")
		st.wantCount(1, 1)
		st.wantSettled(1, "a", "b", "c")
	})
	t.Run("an old copy from before a move that only the lost disk knew of", func(t *testing.T) {
		st := newStage(t, "a", "b", "c", "d")
		old := st.actors["b"].disk.Clone()
		st.sever("c", "a", "b", "d")
		st.admin(1, st.moveOp("a", "d"))
		st.run(5 * time.Second)
		st.do(st.increment(1))
		desc := st.holder("d", 1).replica.Descriptor()
		st.kill("d")
		st.kill("b")
		st.format("a")
		st.heal("c", "a", "b", "d")
		st.restart("b", old)
		st.run(10 * time.Second)
		if vouch(st, desc, "b"); st.leader(1) != "" {
			t.Fatalf("%s leads, though only d has the write", st.leader(1))
		}
		st.restart("d", nil)
		st.answerFromControl(1)
		st.wantCount(1, 1)
		st.wantSettled(1, "b", "c", "d")
	})
}

// A heartbeat makes each follower that awaits a response ask again. Were each asking answered
// with heartbeats to all, two such followers would double the traffic with every round trip.
func TestARecoveryRequestThatIsRepeatedBeforeItsAnswerCostsNothing(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	a, before := st.actors["a"], st.sent
	request := &wire.PeerMessage_RecoveryRequest{RecoveryRequest: &wire.RecoveryRequest{Nonce: 1}}
	for range 100 {
		a.shard.Deliver(st.now, st.actors["b"].self, &wire.PeerMessage{Table: testTable, Partition: 1, From: 2, To: 1, ToStore: a.self.Store, Kind: request})
	}
	a.flush()
	if sent := st.sent - before; sent > 3 {
		t.Errorf("the leader sent %d messages", sent)
	}
}

// minters returns the nodes that believe that they alone may mint the tokens of the last hash.
func (st *stage) minters() (names []string) {
	for _, name := range st.names {
		s := st.actors[name].shard
		if s == nil {
			continue
		}
		if g := s.tables.holder(testTable, keyspace.All.Last); g != nil && (gatekeeper{s.server}).MintUntil(testTable, g.name.Partition) > st.now {
			names = append(names, name)
		}
	}
	return names
}

// A transferee is elected by voters who have granted the old leader a lease, and whose nodes go on renewing it.
func TestLeaderThatMissesTheEndOfItsHandoverMintsNoMore(t *testing.T) {
	isOffer := func(m *wire.PeerMessage) bool { return m.GetRaft().GetType() == int32(raftpb.MsgTimeoutNow) }
	handOver := func(st *stage) {
		st.admin(1, &wire.AdminOp{Kind: &wire.AdminOp_TransferToStore{TransferToStore: st.actors["b"].self.Store}})
	}
	wantOnlyTheHeir := func(st *stage) {
		st.t.Helper()
		if st.runUntil(time.Minute, func() bool { return len(st.minters()) > 1 }) || !slices.Equal(st.minters(), []string{"b"}) {
			st.t.Fatalf("%v mint at %v", st.minters(), st.now)
		}
	}
	t.Run("it hears nothing more", func(t *testing.T) {
		st := newStage(t, "a", "b", "c")
		st.drop = func(_, to string, _ *wire.PeerMessage) bool { return to == "a" }
		handOver(st)
		wantOnlyTheHeir(st)
	})
	t.Run("its offer is taken after it was called off, by a transferee that it can't hear", func(t *testing.T) {
		st := newStage(t, "a", "b", "c")
		var offer *wire.PeerMessage
		st.drop = func(from, to string, m *wire.PeerMessage) bool {
			if isOffer(m) {
				offer = m.CloneVT()
			}
			return isOffer(m) || from == "b" && to == "a"
		}
		handOver(st)
		if st.run(time.Second); !slices.Equal(st.minters(), []string{"a"}) {
			t.Fatalf("%v mint after a handover that came to nothing", st.minters())
		}
		b := st.actors["b"]
		b.do(func() { b.shard.Deliver(st.now, st.actors["a"].self, offer) })
		st.run(time.Millisecond)
		wantOnlyTheHeir(st)
	})
}

// It heeds no leader while it is recovering, so it must not sleep in the belief that it has one.
func TestAReplicaWhoseRecoveryIsReopenedGoesOnAsking(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	var response *wire.PeerMessage
	st.drop = func(from, to string, m *wire.PeerMessage) bool {
		if from == "c" && to == "b" && m.GetRecoveryResponse().GetNonce() != 0 {
			response = m.CloneVT()
		}
		return to == "b" && len(m.GetRaft().GetEntries()) > 0
	}
	st.do(st.increment(1))
	st.restart("b", nil)
	st.run(time.Second) // it follows a, but is short of its floor

	// One voter once knew nothing, and the other tells of a newer descriptor.
	blank, news, b := response.CloneVT(), response.CloneVT(), st.actors["b"]
	blank.GetRecoveryResponse().Desc = nil
	news.From, news.GetRecoveryResponse().Leading = 1, true
	news.GetRecoveryResponse().Desc.Generation++
	b.do(func() {
		b.shard.Deliver(st.now, st.actors["c"].self, blank)
		b.shard.Deliver(st.now, st.actors["a"].self, news)
	})
	st.drop = nil
	if st.run(5 * time.Second); st.holder("b", 1).replica.Wait().Recovering {
		t.Errorf("b waits for %s", st.holder("b", 1).replica.Wait().For)
	}
}

// By the time that the laggard gives the leader up, the only one who can win is asking ever more rarely.
func TestALaggardsPollHurriesTheBetterCandidate(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.drop = func(_, to string, m *wire.PeerMessage) bool { return to == "c" && len(m.GetRaft().GetEntries()) > 0 }
	st.do(st.increment(1))
	st.sever("a", "b")
	st.run(10 * time.Second)
	st.drop = nil
	st.sever("a", "c")
	if !st.runUntil(100*time.Millisecond, func() bool { return st.holder("b", 1).leads() }) {
		t.Fatal("no new leader")
	}
}

func TestLeadersLandOnBothSurvivors(t *testing.T) {
	const pieces = 64
	for name, fail := range map[string]func(*stage){
		"both notice at once": func(st *stage) { st.kill("a") },
		"one notices first":   func(st *stage) { st.sever("a", "b"); st.run(time.Second); st.sever("a", "c") },
		"one is slow": func(st *stage) {
			var late []func()
			st.drop = func(from, to string, m *wire.PeerMessage) bool {
				m = m.CloneVT()
				late = append(late, func() { st.actors[to].shard.Deliver(st.now, st.actors[from].self, m) })
				return true
			}
			st.sever("a", "b")
			st.run(300 * time.Millisecond)
			polls := late
			st.sever("a", "c")
			st.run(0)
			st.drop = nil
			st.actors["c"].do(func() {
				for _, deliver := range polls {
					deliver()
				}
			})
		},
		"it hands over": func(st *stage) { st.tell(Conditions{Stopping: true}, "a") },
	} {
		st := newStage(t, "a", "b", "c")
		for hash := range uint64(pieces) {
			st.admin(hash, splitOp())
			st.run(time.Millisecond)
		}
		st.run(5 * time.Second)
		fail(st)
		st.run(50 * time.Millisecond)
		if b, c := st.actors["b"].shard.Stats().Leaders, st.actors["c"].shard.Stats().Leaders; b+c != pieces || min(b, c) < pieces*3/8 {
			t.Errorf("%s: they lead %d and %d of %d", name, b, c, pieces)
		}
	}
}

func TestAStrandedLeaderMintsNothingForTheTimeThatItWasAway(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	settings := st.holder("a", 1).replica.State().Settings.CloneVT()
	settings.Version, settings.ReadBudget = 2, 100
	st.admin(1, &wire.AdminOp{Kind: &wire.AdminOp_Configure{Configure: settings}})
	st.sever("b", "c")
	st.sever("a", "b", "c")
	st.run(time.Minute)
	st.heal("a", "b", "c")
	st.run(50 * time.Millisecond)
	var reads []*ticket
	for hash := range uint64(100) {
		reads = append(reads, st.send("a", get(hash)))
	}
	st.run(50 * time.Millisecond)
	reads = slices.DeleteFunc(reads, func(k *ticket) bool { return k.reply.GetStatus() != wire.Reply_DONE })
	if len(reads) == 0 || len(reads) > 11 {
		t.Errorf("%d reads were served in a tenth of a second, on a budget of 100", len(reads))
	}
}

// Clients retry as soon as there is a leader again, and that one has saved up nothing of the ceiling.
func TestRetriesAfterAFailoverDoNotHoldUpAnotherKey(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	settings := st.holder("a", 1).replica.State().Settings.CloneVT()
	settings.Version, settings.Ceiling = 2, 120
	st.admin(1, &wire.AdminOp{Kind: &wire.AdminOp_Configure{Configure: settings}})
	for i := range uint64(500) { // eight keys each come 12 times a second, so the followers know them for steady
		st.send("a", st.increment(100*(1+i%8)))
		st.run(10 * time.Millisecond)
	}
	st.kill("a")
	st.runUntil(time.Second, func() bool { return st.leader(1) != "" })
	var retries []*ticket
	for i := range uint64(80) {
		retries = append(retries, st.send(st.leader(1), st.increment(100*(1+i%8))))
		st.run(time.Millisecond)
	}
	other := st.send(st.leader(1), st.increment(1))
	st.runUntil(time.Second, func() bool { return other.reply != nil })
	ahead := 0
	for _, k := range retries {
		if k.reply != nil {
			ahead++
		}
	}
	if other.reply.GetStatus() != wire.Reply_DONE || ahead > 20 {
		t.Errorf("its write ended %v, behind %d writes to 8 keys", other.reply.GetStatus(), ahead)
	}
	st.run(time.Second)
	for _, k := range retries {
		if k.reply.GetStatus() != wire.Reply_DONE {
			t.Fatalf("a retry ended %v", k.reply)
		}
	}
}

// A router holds up to heat.Flood requests of one key through a failover. They arrive together, before anything has been minted.
func TestWhatARouterHeldIsServedByANewLeaderThatHasRoom(t *testing.T) {
	for _, gap := range []time.Duration{0, 10 * time.Microsecond, 200 * time.Microsecond} {
		st := newStage(t, "a", "b", "c")
		settings := st.holder("a", 1).replica.State().Settings.CloneVT()
		settings.Version, settings.ReadBudget, settings.Ceiling = 2, 10_000, 50_000
		st.admin(1, &wire.AdminOp{Kind: &wire.AdminOp_Configure{Configure: settings}})
		st.kill("a")
		st.runUntil(time.Second, func() bool { return st.leader(1) != "" })
		var held []*ticket
		for range heat.Flood {
			read := get(1)
			read.Strong, read.WaitedMs = false, 200
			held = append(held, st.send(st.leader(1), read))
			st.run(gap)
		}
		st.run(time.Second)
		if i := slices.IndexFunc(held, func(k *ticket) bool { return k.reply.GetStatus() != wire.Reply_DONE }); i >= 0 {
			t.Errorf("%v apart, read %d ended %v", gap, i, held[i].reply)
		}
	}
}

func TestALeaderWhoseDiskAloneIsFullLeavesAWriteToItsSuccessor(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(1))
	st.tell(Conditions{Disk: wire.Fullness_FULL}, "a")
	if r := st.ask("a", st.increment(1)); r.Status != wire.Reply_MISADDRESSED {
		t.Errorf("got %v", r)
	}
	st.do(st.increment(1))
	st.wantCount(1, 2)
}

// One follower gives the leader up long before the other, which knows more of what is committed. By then the first is asking around
// with each poll, and the answer ends its campaign.
func TestALeaderIsElectedAsSoonAsTheSecondFollowerGivesUp(t *testing.T) {
	for early, late := range map[string]string{"b": "c", "c": "b"} {
		for gap := 300 * time.Millisecond; gap <= time.Second; gap += 100 * time.Millisecond {
			st := newStage(t, "a", "b", "c")
			st.wantSettled(1, "a", "b", "c")
			st.do(st.increment(1))
			st.drop = func(from, to string, _ *wire.PeerMessage) bool { return from == "a" && to == early }
			st.run(time.Second)
			st.cut[pair("a", "b")], st.cut[pair("a", "c")] = true, true
			st.actors[early].learn("a")
			st.run(gap)
			st.actors[late].learn("a")
			elected := func() bool { return st.holder("b", 1).leads() || st.holder("c", 1).leads() }
			if !st.runUntil(150*time.Millisecond, elected) {
				t.Errorf("%s gave up %v after %s, and nobody was elected", late, gap, early)
			}
		}
	}
}

// F81: c alone can win, and b has shown that before c misses the leader.
func TestAnUnfitReplicaDoesNotWaitForOneThatCannotWin(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.tell(Conditions{Slow: true}, "c")
	st.sever("a", "b")
	st.do(st.increment(1))
	st.run(600 * time.Millisecond)
	st.sever("a", "c")
	if !st.runUntil(200*time.Millisecond, func() bool { return st.holder("c", 1).leads() }) {
		t.Error("it doesn't lead after 200 ms")
	}
}

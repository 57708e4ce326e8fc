package shard

import (
	"testing"
	"time"

	"heatsink/internal/node/store/memory"
	"heatsink/internal/rpc/wire"
)

// sealStage has the leader that is named, and no disk that has been known since it was formatted.
func sealStage(t *testing.T, leader string) *stage {
	st := newStage(t, "a", "b", "c", "d")
	st.do(st.increment(1))
	st.rebootAll()
	st.handOver(1, leader)
	st.run(time.Second)
	return st
}

// gatherSeal makes a the holder of b's seal.
func gatherSeal(st *stage) {
	b := st.actors["b"]
	st.drop = func(from, _ string, m *wire.PeerMessage) bool { return m.GetSealOffer() != nil && from != "a" }
	b.do(func() { b.shard.AskForSeals() })
	st.run(time.Millisecond)
	st.drop = nil
}

// haltSealed stops b, and returns its disk.
func haltSealed(st *stage) *memory.Engine {
	b := st.actors["b"]
	b.shard.Seal()
	b.disk.Sync()
	st.kill("b")
	return b.disk
}

func wantAsking(st *stage) {
	st.t.Helper()
	if st.run(10 * time.Second); !st.holder("b", 1).replica.Wait().Asking {
		st.t.Fatal("b counts, though it can't know that its disk is the latest")
	}
}

// hideCommits keeps a node from learning that any entry is committed which the leader has yet to propose, but for the first few.
func hideCommits(st *stage, from string, few uint64) {
	known := st.holder(st.leader(1), 1).replica.State().Applied + few
	st.drop = func(_, to string, m *wire.PeerMessage) bool {
		return to == from && m.GetAdmission() == nil && (m.Partition != firstPartition || m.GetRaft() == nil || m.GetRaft().Commit > known)
	}
}

func TestASealedNodeCountsAtOnceBesideADeadOne(t *testing.T) {
	for _, leader := range []string{"a", "b", "c"} {
		st := sealStage(t, leader)
		st.kill("c")
		for i := range int64(3) {
			st.do(st.increment(1))
			gatherSeal(st)
			st.restart("b", haltSealed(st))
			st.wantCount(1, i+2)
			st.resume("b") // and the mark takes over
			st.wantCount(1, i+2)
		}
	}
}

func TestWhatTheHolderProposesDuringTheRebootSpoilsNoSeal(t *testing.T) {
	for _, splits := range []bool{false, true} {
		st := sealStage(t, "a")
		st.kill("c")
		gatherSeal(st)
		sealed := haltSealed(st)
		if splits {
			st.order(loggedSplitAt, splitOp())
		} else {
			st.order(1, st.moveOp("c", "d"))
		}
		st.run(10 * time.Minute)
		st.restart("b", sealed)
		st.wantCount(1, 1)
		st.wantCount(loggedSplitAt, 0)
	}
}

func TestALateOfferToItsLastRunCostsANodeNoSeal(t *testing.T) {
	st := sealStage(t, "a")
	var late *wire.PeerMessage
	st.drop = func(from, _ string, m *wire.PeerMessage) bool {
		if from == "c" && m.GetSealOffer() != nil {
			late = m
		}
		return false
	}
	st.actors["b"].shard.AskForSeals()
	st.run(time.Second)
	st.restart("b", haltSealed(st))
	st.run(time.Second)
	st.actors["b"].shard.Deliver(st.now, st.actors["c"].self, late)
	st.kill("c")
	gatherSeal(st)
	st.restart("b", haltSealed(st))
	st.wantCount(1, 1)
}

func TestANodeFindsAnotherHolderIfTheFirstIsMovedAway(t *testing.T) {
	st := sealStage(t, "c")
	gatherSeal(st)
	st.order(1, st.moveOp("a", "d"))
	st.wantSettled(1, "b", "c", "d")
	st.kill("c")
	st.run(time.Second)
	st.actors["b"].shard.AskForSeals()
	st.run(time.Second)
	st.restart("b", haltSealed(st))
	st.wantCount(1, 1)
}

// In each story something follows the sealing that another run of b may have had a part in. The sealed disk then meets only its holder.
func TestASealDoesNotVouchForWhatMayBeAnOldDisk(t *testing.T) {
	runAgain := func(st *stage, sealed *memory.Engine) {
		st.restart("b", sealed.Clone())
		st.run(time.Second)
		st.sever("a", "b", "c")
		st.do(st.increment(1), "a")
	}
	for name, story := range map[string]func(*stage, *memory.Engine){
		"it has run again": runAgain,
		"and the holder has restarted": func(st *stage, sealed *memory.Engine) {
			runAgain(st, sealed)
			st.resume("a")
		},
		"and a late request for a seal has reached the holder": func(st *stage, sealed *memory.Engine) {
			first, a := st.actors["b"].self, st.actors["a"]
			runAgain(st, sealed)
			for range 2 {
				a.shard.Deliver(st.now, first, &wire.PeerMessage{
					Table: testTable, Partition: firstPartition, From: 2, To: 1, ToStore: a.self.Store,
					Kind: &wire.PeerMessage_SealRequest{SealRequest: &wire.SealRequest{Generation: 1}},
				})
			}
		},
		"an operator's word has reached the holder": func(st *stage, _ *memory.Engine) { st.actors["a"].shard.DropSeals() },
		"the holder has been declared lost": func(st *stage, _ *memory.Engine) {
			st.tell(Conditions{LostStores: []uint64{st.actors["a"].self.Store}}, "a")
		},
		"the seal has lapsed": func(st *stage, _ *memory.Engine) { st.run(31 * time.Minute) },
		"the partition has split": func(st *stage, _ *memory.Engine) {
			st.admin(loggedSplitAt, splitOp())
		},
		"the holder has only logged the split": func(st *stage, _ *memory.Engine) {
			hideCommits(st, "a", 0)
			st.admin(loggedSplitAt, splitOp())
		},
		"the holder doesn't know that it has been replaced": func(st *stage, _ *memory.Engine) {
			hideCommits(st, "a", 2)
			st.order(1, st.moveOp("a", "d"))
		},
		"the holder doesn't know that b has been replaced": func(st *stage, _ *memory.Engine) {
			hideCommits(st, "a", 2)
			st.order(1, st.moveOp("b", "d"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			st := sealStage(t, "c")
			gatherSeal(st)
			sealed := haltSealed(st)
			story(st, sealed)
			st.run(time.Second)
			st.kill("b")
			st.kill("c")
			st.kill("d")
			st.drop = nil
			st.heal("a", "b")
			st.restart("b", sealed)
			wantAsking(st)
		})
	}
}

// The holder is only cut off, and an operator lets the other two go on without it.
func TestNoSealedCopyCountsAfterAnOperatorsWord(t *testing.T) {
	for name, word := range map[string]func(*stage) Conditions{
		"trust-disks":  func(*stage) Conditions { return Conditions{TrustDisk: true} },
		"declare-lost": func(st *stage) Conditions { return Conditions{LostStores: []uint64{st.actors["a"].self.Store}} },
	} {
		t.Run(name, func(t *testing.T) {
			st := sealStage(t, "c")
			gatherSeal(st)
			sealed := haltSealed(st)
			st.sever("a", "b", "c")
			st.restart("b", sealed.Clone())
			st.run(time.Minute)
			st.resume("b")
			st.tell(word(st), "b", "c")
			for minutes := 0; st.holder("b", 1).replica.Wait().Asking; minutes++ {
				if minutes > 32 {
					t.Fatal("b waits though its seal has lapsed")
				}
				st.run(time.Minute)
				st.answerFromControl(1)
			}
			st.do(st.increment(1), "a")

			st.kill("b")
			st.kill("c")
			st.heal("a", "b", "c")
			st.restart("b", sealed)
			wantAsking(st)
			st.resume("c")
			st.answerFromControl(1)
			st.wantCount(1, 2)
		})
	}
}

func TestAnOperatorsWordCountsAtOnceIfTheHolderHasAnswered(t *testing.T) {
	st := sealStage(t, "a")
	st.kill("c")
	gatherSeal(st)
	sealed := haltSealed(st)
	st.resume("a")
	st.restart("b", sealed)
	wantAsking(st)
	st.tell(Conditions{TrustDisk: true}, "b")
	st.wantCount(1, 1)
}

func TestAReplicaWithASplitInItsLogWritesNoSeal(t *testing.T) {
	st := sealStage(t, "c")
	gatherSeal(st)
	st.actors["c"].shard.DropSeals() // a leader that knew of the reboot would put the split off
	st.sever("a", "c")
	hideCommits(st, "b", 0)
	st.admin(loggedSplitAt, splitOp())
	sealed := haltSealed(st)
	st.kill("c")
	st.drop = nil
	st.restart("b", sealed)
	wantAsking(st)
}

// Control takes 3 s to learn of a death, and may order a move meanwhile.
func TestASealedNodeCountsThoughARunningVoterWasOrderedToMoveBesideADeadOne(t *testing.T) {
	st := sealStage(t, "a")
	st.kill("c")
	st.run(time.Second)
	gatherSeal(st)
	st.order(1, st.moveOp("a", "d"))
	st.run(time.Second)
	st.restart("b", haltSealed(st))
	st.wantCount(1, 1)
}

// A split drops the seals, and the node may stop before it has asked for those of the pieces.
func TestASealedNodeCountsThoughASplitWasOrderedBesideADeadOne(t *testing.T) {
	st := sealStage(t, "a")
	st.kill("c")
	st.run(time.Second)
	gatherSeal(st)
	st.order(loggedSplitAt, splitOp())
	st.run(100 * time.Millisecond)
	st.restart("b", haltSealed(st))
	st.wantCount(1, 1)
	st.wantCount(loggedSplitAt, 0)

	st.admin(loggedSplitAt, splitOp())
	if st.run(time.Second); st.holder("b", 1) == st.holder("b", loggedSplitAt) {
		t.Error("the partition doesn't split after the reboot")
	}
}

func TestANodeThatStopsForARebootWaitsForAChangeOfVotersToEnd(t *testing.T) {
	st := sealStage(t, "a")
	st.order(1, st.moveOp("a", "d"))
	st.runUntil(time.Second, func() bool { return st.holder("b", 1).applied().MemberOn(st.actors["d"].self.Store).Votes() })
	st.kill("c")
	b := st.actors["b"]
	st.runUntil(time.Second, func() bool { return !b.shard.host.Peer("c").Alive })
	for end := st.now + time.Second; st.now < end && b.shard.AskForSeals() > 0; { // as the node does
		st.run(25 * time.Millisecond)
	}
	st.restart("b", haltSealed(st))
	st.wantCount(1, 1)
}

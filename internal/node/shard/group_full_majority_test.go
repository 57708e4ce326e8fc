package shard

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

// leaveBehindWithAFullDisk has the node's disk fall below its reserve, and goes on writing until the log no longer reaches it.
func (st *stage) leaveBehindWithAFullDisk(name string) {
	st.t.Helper()
	for _, a := range st.actors {
		a.shard.cfg.LogLimits = shortLogs
	}
	st.do(st.increment(1))
	st.tell(Conditions{Disk: wire.Fullness_FULL}, name)
	st.write(300)
	st.run(2 * time.Second)
}

// readsWithin reports whether any node answers a strong read in time.
func (st *stage) readsWithin(limit time.Duration) bool {
	for end := st.now + limit; st.now < end; st.run(100 * time.Millisecond) {
		for _, name := range st.names {
			if st.actors[name].shard != nil && st.ask(name, get(1)).GetStatus() == wire.Reply_DONE {
				return true
			}
		}
	}
	return false
}

// All three nodes are up, and a and c hold the whole log. The leader counts on b's room, and so spares c.
// But b needs a snapshot, which it refuses. So nothing is ever committed.
func TestAFullFollowerThatNeedsASnapshotIsNotCountedOnForRoom(t *testing.T) {
	start := func(t *testing.T) *stage {
		st := newStage(t, "a", "b", "c")
		st.leaveBehindWithAFullDisk("b")
		st.tell(Conditions{Disk: wire.Fullness_SPENT}, "c")
		st.run(2 * time.Second)
		return st
	}
	t.Run("the table can be deleted", func(t *testing.T) {
		st := start(t)
		settings := st.holder("a", 1).replica.State().Settings.CloneVT()
		settings.Version, settings.Deleted = settings.Version+1, true
		result := st.order(1, &wire.AdminOp{Kind: &wire.AdminOp_Configure{Configure: settings}})
		if !st.runUntil(5*time.Minute, func() bool { return result.Status == wire.AdminResult_OK }) {
			t.Fatal("with all three nodes up, the deletion was not logged in 5 minutes")
		}
	})
	t.Run("a delete is done or refused", func(t *testing.T) {
		st := start(t)
		for i := range 2 { // the first tells the leader of c's disk
			req := st.increment(1)
			req.Body, _ = (&wire.Write{Kind: wire.Write_DELETE}).MarshalVT()
			k := st.send("a", req)
			if st.run(time.Minute); k.reply == nil || k.reply.Status != wire.Reply_DONE && k.reply.Status != wire.Reply_REFUSED {
				t.Fatalf("with all three nodes up, delete %d got %v in a minute", i, k.reply)
			}
		}
	})
	t.Run("reads outlive a restart of the leader", func(t *testing.T) {
		st := start(t)
		st.resume("a")
		if !st.readsWithin(5 * time.Minute) {
			t.Fatal("with all three nodes up, no read was served in 5 minutes")
		}
	})
}

// b has room, but its snapshot takes long. Meanwhile only c can make a majority.
func TestAFollowerThatIsBeingRebuiltIsNotCountedOnForRoom(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.leaveBehindWithAFullDisk("b")
	st.actors["a"].slow = true
	st.tell(Conditions{}, "b")
	st.tell(Conditions{Disk: wire.Fullness_FULL}, "c")
	st.run(2 * time.Second)
	for i := range 2 { // the first tells the leader of c's disk
		req := st.increment(1)
		req.Body, _ = (&wire.Write{Kind: wire.Write_DELETE}).MarshalVT()
		k := st.send("a", req)
		if st.run(2 * time.Second); k.reply.GetStatus() != wire.Reply_DONE {
			t.Fatalf("delete %d got %v", i, k.reply)
		}
	}
}

// Two of three are up, with their disks intact.
func TestAMajorityServesReadsThoughOneOfItsDisksIsFull(t *testing.T) {
	t.Run("below its reserve", func(t *testing.T) {
		st := newStage(t, "a", "b", "c")
		st.leaveBehindWithAFullDisk("b")
		if st.kill("a"); !st.readsWithin(5 * time.Minute) {
			t.Fatal("no read was served in 5 minutes")
		}
	})
	t.Run("too full for deletes", func(t *testing.T) {
		st := newStage(t, "a", "b", "c")
		st.tell(Conditions{Disk: wire.Fullness_SPENT}, "b")
		st.write(400) // the log still reaches it
		if st.kill("a"); !st.readsWithin(5 * time.Minute) {
			t.Fatal("no read was served in 5 minutes")
		}
	})
}

func TestAnExhaustedDiskIsSentNoBacklogEvenIfItIsNeeded(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.tell(Conditions{Disk: wire.Fullness_EXHAUSTED}, "b")
	st.write(400)
	applied := st.holder("b", 1).replica.State().Applied
	st.kill("a")
	if st.run(time.Minute); st.holder("b", 1).replica.State().Applied != applied {
		t.Error("it was written to")
	}
	if st.tell(Conditions{Disk: wire.Fullness_SPENT}, "b"); !st.readsWithin(10 * time.Second) {
		t.Error("with a little room, no read was served")
	}
}

// The leader lives, but can log no repair without the follower whose disk is full.
func TestADeadReplicaIsReplacedThoughAnotherIsFullAndBehind(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d")
	st.leaveBehindWithAFullDisk("b")
	st.kill("c")
	st.run(10 * time.Second)
	st.admin(1, st.moveOp("c", "d"))
	st.run(10 * time.Second)
	if desc := st.holder("a", 1).applied(); len(desc.Members) != 3 || !desc.MemberOn(st.actors["d"].self.Store).Votes() {
		t.Fatalf("the members are %v", desc.Members)
	}
}

// a and b are up and have room, and b is a quarter of a second from having caught up. Only c's disk is full.
func TestAWriteWaitsForAFollowerWithRoomThatIsAboutToCatchUp(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.leaveBehindWithAFullDisk("b")
	st.actors["a"].slow = true
	st.tell(Conditions{}, "b")
	st.tell(Conditions{Disk: wire.Fullness_FULL}, "c")
	st.run(2 * time.Second)
	tickets := []*ticket{st.send("a", st.increment(1))} // it tells the leader of c's disk
	st.run(50 * time.Millisecond)
	tickets = append(tickets, st.send("a", st.increment(2)))
	st.run(250 * time.Millisecond)
	st.actors["a"].slow = false
	st.actors["a"].finishSnapshots()
	st.run(time.Second)
	for i, k := range tickets {
		if k.reply.GetStatus() != wire.Reply_DONE {
			t.Errorf("write %d got %v", i, k.reply)
		}
	}
	if r := st.ask("a", st.increment(3)); r.GetStatus() != wire.Reply_DONE {
		t.Errorf("once b had caught up, a write got %v", r)
	}
}

// awaitSnapshotBesideAFullDisk leaves b waiting for a snapshot, and a knowing that c's disk is full.
func awaitSnapshotBesideAFullDisk(t *testing.T) *stage {
	st := newStage(t, "a", "b", "c")
	st.leaveBehindWithAFullDisk("b")
	st.actors["a"].slow = true
	st.tell(Conditions{}, "b")
	st.tell(Conditions{Disk: wire.Fullness_FULL}, "c")
	st.run(2 * time.Second)
	return st
}

func TestWritesWaitOnlyOnceForASnapshotThatTakesLong(t *testing.T) {
	st := awaitSnapshotBesideAFullDisk(t)
	first := st.send("a", st.increment(2))
	if st.run(roomPatience - time.Millisecond); first.reply != nil {
		t.Fatalf("the first write got %v", first.reply)
	}
	if st.run(2 * time.Millisecond); !first.reply.GetDiskFull() {
		t.Fatalf("after its wait, the first write got %v", first.reply)
	}
	st.run(5 * time.Second)
	later := st.send("a", st.increment(2))
	if st.run(time.Millisecond); !later.reply.GetDiskFull() {
		t.Fatalf("a later write got %v", later.reply)
	}
}

func TestAHotKeysWriteDoesNotWaitForRoom(t *testing.T) {
	st := awaitSnapshotBesideAFullDisk(t)
	req := st.increment(2)
	req.Heat = 1
	k := st.send("a", req)
	if st.run(time.Millisecond); k.reply.GetStatus() != wire.Reply_REFUSED {
		t.Fatalf("it got %v", k.reply)
	}
}

func TestAWriteStopsWaitingForRoomThatIsNoLongerComing(t *testing.T) {
	for name, fault := range map[string]func(*stage){
		"the follower dies":     func(st *stage) { st.kill("b") },
		"the leader is cut off": func(st *stage) { st.sever("a", "b", "c") },
	} {
		st := awaitSnapshotBesideAFullDisk(t)
		k := st.send("a", st.increment(2))
		if st.run(10 * time.Millisecond); k.reply != nil {
			t.Fatalf("it should wait, and got %v", k.reply)
		}
		fault(st)
		if st.run(10 * time.Millisecond); k.reply == nil || k.reply.Status == wire.Reply_DONE {
			t.Errorf("%s: it got %v", name, k.reply)
		}
	}
}

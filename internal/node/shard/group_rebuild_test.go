package shard

import (
	"strings"
	"testing"
	"time"

	"heatsink/internal/data/item"
	"heatsink/internal/node/replica"
	"heatsink/internal/node/store"
	"heatsink/internal/rpc/wire"
)

var shortLogs = replica.LogLimits{Cut: 16, Spare: 4, Bytes: 4 << 10, InFlight: 8 << 20}

// newRebuild returns a stage on which a is in the middle of a slow snapshot to d, which is to replace c.
func newRebuild(t *testing.T) *stage {
	st := newStage(t, "a", "b", "c", "d", "e")
	st.actors["a"].shard.cfg.LogLimits = shortLogs
	st.actors["a"].slow = true
	st.admin(1, st.moveOp("c", "d"))
	if !st.runUntil(time.Second, func() bool { return len(st.actors["a"].sending) > 0 }) {
		t.Fatal("no snapshot was sent")
	}
	return st
}

func (st *stage) write(n int) {
	for hash := range uint64(n) {
		st.do(st.increment(1000 + hash))
	}
}

func TestOneSnapshotIsEnoughHoweverMuchIsWrittenMeanwhile(t *testing.T) {
	st := newRebuild(t)
	st.write(2000)
	st.actors["d"].stuck = true
	st.actors["a"].finishSnapshots()
	st.write(100) // before the follower has answered
	st.do(get(1))
	st.actors["d"].unstick()
	st.wantSettled(1, "a", "b", "d")
}

func TestALeaderStaysUntilItHasFinishedARebuild(t *testing.T) {
	st := newRebuild(t)
	result := st.order(1, &wire.AdminOp{Kind: &wire.AdminOp_TransferToStore{TransferToStore: st.actors["b"].self.Store}})
	if st.run(time.Second); result.Status != wire.AdminResult_FAILED || st.leader(1) != "a" {
		t.Fatalf("the transfer ended %v, and %s leads", result.Status, st.leader(1))
	}
}

func TestALongMoveMakesWayForARepair(t *testing.T) {
	st := newRebuild(t)
	st.kill("b")
	st.run(15 * time.Second)
	st.actors["a"].slow = false
	st.admin(1, st.moveOp("b", "e"))
	st.wantSettled(1, "a", "c", "e")
}

// Four other partitions' moves take all the leader's turns. One follower is back with too short a log, and the other then dies.
func TestASnapshotThatWritesAwaitPassesThoseOfMoves(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d")
	a := st.actors["a"]
	a.shard.cfg.LogLimits = shortLogs
	for i := range uint64(maxSnapshotsOut) {
		st.admin((i+1)<<60, splitOp())
		st.run(time.Second)
	}
	st.kill("c")
	st.write(2000)
	a.slow, st.actors["b"].slow = true, true
	for i := range uint64(maxSnapshotsOut) {
		st.admin((i+1)<<60+1, st.moveOp("c", "d"))
	}
	if st.run(2 * time.Second); len(a.sending) != maxSnapshotsOut {
		t.Fatalf("the moves have begun %d snapshots", len(a.sending))
	}
	st.resume("c")
	if st.run(2 * time.Second); len(a.sending) != maxSnapshotsOut {
		t.Fatalf("%d snapshots are being sent while there is a majority without them", len(a.sending))
	}
	a.sending, a.slow = nil, false // those never end
	st.kill("b")
	if reply := st.ask("a", st.increment(1)); reply == nil || reply.Status != wire.Reply_DONE {
		t.Errorf("a second later, a write had got: %v", reply)
	}
}

func TestALongRepairIsNotGivenUp(t *testing.T) {
	st := newRebuild(t)
	st.kill("c")
	st.run(time.Hour)
	st.actors["a"].finishSnapshots()
	st.wantSettled(1, "a", "b", "d")
}

// Both followers are late for a split, so the piece's leader wants to send them snapshots, which would wait behind long ones.
func TestAPieceDoesNotWaitForSnapshotsThatItNoLongerNeeds(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.actors["a"].slow = true
	split := st.holder("a", 1).replica.State().Applied + 1
	st.drop = func(from, _ string, m *wire.PeerMessage) bool {
		if r := m.GetRecoveryResponse(); r.GetDesc() != nil { // the piece's descriptor would tell them too
			r.Desc = r.Desc.CloneVT()
			r.Desc.Lineage = nil
		}
		return from == "a" && m.Partition == firstPartition && m.GetRaft().GetCommit() >= split
	}
	st.admin(100, splitOp())
	if st.run(time.Second); len(st.actors["a"].sending) != 2 {
		t.Fatal("the followers should not have heard that the split is committed")
	}
	st.drop = nil
	st.run(time.Second)
	st.do(st.increment(200))
}

func TestANewLeaderNeedsNoSnapshotForAFollowerThatWasBehind(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	for _, a := range st.actors {
		a.slow = true
	}
	st.sever("a", "c")
	st.write(3000)
	st.kill("a")
	st.do(st.increment(1))
}

func TestAFollowersLogIsCutAsItsLeadersIs(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.write(4000)
	entries := 0
	st.actors["b"].disk.Scan(store.Under(store.Log.Key()), false, func(_, _ []byte) bool { entries++; return true })
	if entries > 1500 {
		t.Errorf("it holds %d entries", entries)
	}
}

func TestOnlyHotKeysWaitForAFollowerThatReplays(t *testing.T) {
	st := newRebuild(t)
	settings := st.holder("a", 1).replica.State().Settings.CloneVT()
	settings.Version, settings.Ceiling = 2, 2000
	st.admin(1, &wire.AdminOp{Kind: &wire.AdminOp_Configure{Configure: settings}})
	play := func() (hotRefused int) { // a second, at a quarter of the ceiling
		for i := range uint64(500) {
			if st.ask("a", st.increment(1)).GetRefusal() == wire.Refusal_HOT_KEY {
				hotRefused++
			}
			if i%10 == 0 && st.ask("a", st.increment(st.rand.Uint64())).GetStatus() != wire.Reply_DONE {
				t.Fatal("a bystander was refused")
			}
			st.run(2 * time.Millisecond)
		}
		return hotRefused
	}
	if refused := play() + play(); refused > 0 {
		t.Fatalf("%d writes were refused during the snapshot", refused)
	}
	st.actors["d"].stuck = true
	st.actors["a"].finishSnapshots()
	if refused := play(); refused < 100 {
		t.Fatalf("only %d writes were refused while the follower took nothing", refused)
	}
	st.actors["d"].unstick()
	if st.wantSettled(1, "a", "b", "d"); play() > 0 {
		t.Error("writes are still refused")
	}
}

// The follower is within a few entries of the end when the leader's disk is slow to return them, and the writes go on.
func TestASlowReadAtTheEndOfAReplayCostsNoSecondSnapshot(t *testing.T) {
	st := newRebuild(t)
	leader := st.actors["a"]
	st.write(3)
	leader.holdsJob = func(j *Job) bool { _, readsLog := j.task.(logJob); return readsLog }
	leader.finishSnapshots()
	st.run(10 * time.Millisecond)
	if len(leader.jobs) == 0 {
		t.Fatal("the follower should be waiting for a read of the log")
	}
	st.write(200)
	leader.holdsJob = nil
	leader.Run(leader.jobs)
	st.wantSettled(1, "a", "b", "d") // a second snapshot would never end
}

// The leader is so busy that between one read of its log and the next, ordinary keys write several times what a small read holds.
func TestAReplayGainsOnABusyLeadersWrites(t *testing.T) {
	st := newRebuild(t)
	leader := st.actors["a"]
	leader.shard.cfg.LogLimits = replica.DefaultLogLimits
	body, err := (&wire.Write{Kind: wire.Write_PUT, Item: item.Item(nil).With(
		item.Attribute{Name: "pk", Value: item.String("k")}, item.Attribute{Name: "film", Value: item.String(strings.Repeat("x", 32<<10))},
	)}).MarshalVT()
	must(err)
	writeLarge := func(n int) {
		for range n {
			req := st.increment(st.rand.Uint64())
			req.Body, req.Units = body, 33
			st.do(req)
		}
	}
	writeLarge(100)
	leader.holdsJob = func(j *Job) bool { _, readsLog := j.task.(logJob); return readsLog }
	leader.finishSnapshots()
	for range 40 {
		writeLarge(8)
		for _, j := range leader.jobs {
			leader.do(func() { leader.runJob(j); leader.shard.JobDone(st.now, j) })
		}
		leader.jobs = nil
		st.run(50 * time.Millisecond)
	}
	if st.holder("a", 1).replica.AsLeader().Rebuilding() {
		t.Errorf("the follower has applied %d entries of %d", st.holder("d", 1).replica.State().Applied, st.holder("a", 1).replica.State().Applied)
	}
}

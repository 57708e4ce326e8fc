package shard

import (
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/wire"
)

// fallBehindForGood leaves b behind, with no room for what it has missed. The counter at hash 1 is then 1, and c knows that.
func (st *stage) fallBehindForGood() {
	st.t.Helper()
	st.do(st.increment(1))
	st.tell(Conditions{Disk: wire.Fullness_EXHAUSTED}, "b")
	st.write(400)
	st.run(2 * time.Second)
}

// loseLeaderAfter has a commit something, and die before c has heard that it did. c is then elected, and can commit nothing.
// Nor does it know what a had synced, as if a had yet to hear of b's disk.
func (st *stage) loseLeaderAfter(commit func()) {
	st.t.Helper()
	st.loseLeader(commit, func(m *wire.RaftMessage) { m.LeaderSynced = 0 })
}

func (st *stage) loseLeader(commit func(), alter func(*wire.RaftMessage)) {
	st.t.Helper()
	logged := st.holder("c", 1).replica.State().Applied + 1
	st.drop = func(_, _ string, m *wire.PeerMessage) bool {
		if m.GetRaft() != nil {
			alter(m.GetRaft())
		}
		return m.GetAdmission() == nil && m.Partition != firstPartition || m.GetRaft().GetCommit() >= logged
	}
	commit()
	st.kill("a")
	st.drop = nil
	if st.run(2 * time.Second); !st.holder("c", 1).leads() || st.holder("c", 1).replica.AsLeader().Established() {
		st.t.Fatal("c should lead, and not be established")
	}
}

func (st *stage) wantUnserved(name string, req *wire.Request, what string) {
	st.t.Helper()
	if reply := st.ask(name, req); reply.GetStatus() == wire.Reply_DONE {
		st.t.Fatalf("%s served %s", name, what)
	}
}

func scanFrom(hash uint64) *wire.Request {
	body, err := (&wire.RangeRead{LastHash: ^uint64(0)}).MarshalVT()
	must(err)
	return &wire.Request{Table: testTable, Kind: wire.Request_SCAN, Hash: hash, Body: body, Strong: true, Units: 1}
}

func TestALeaderThatCanCommitNothingServesReads(t *testing.T) {
	for name, fallBehind := range map[string]func(*stage){
		"no room for a backlog": (*stage).fallBehindForGood,
		"no room for a snapshot": func(st *stage) {
			st.actors["b"].cramped = true
			st.leaveBehindWithAFullDisk("b")
		},
	} {
		t.Run(name, func(t *testing.T) {
			st := newStage(t, "a", "b", "c")
			fallBehind(st)
			st.loseLeaderAfter(func() { st.do(st.increment(2)) })
			st.wantCount(1, 1)
			st.wantCount(1100, 1)
			st.do(scanFrom(3))
			if reply := st.ask("c", st.increment(1)); !reply.GetDiskFull() {
				t.Errorf("a write got %v", reply)
			}
		})
	}
}

func TestAReadThatCameBeforeTheLeaderFoundItselfShortIsServed(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.fallBehindForGood()
	st.kill("a")
	st.runUntil(2*time.Second, st.holder("c", 1).leads)
	if reply := st.ask("c", get(1)); reply.GetStatus() != wire.Reply_DONE {
		t.Fatalf("it got %v", reply)
	}
}

func TestAReadOnlyLeaderReadsNothingThatItsLogMayHaveChanged(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.fallBehindForGood()
	write := st.increment(2)
	st.loseLeaderAfter(func() { st.do(write) })
	eventual := get(2)
	eventual.Strong = false
	st.wantUnserved("c", get(2), "an item whose last write it hasn't applied")
	st.wantUnserved("c", eventual, "an eventual read of it")
	st.wantUnserved("c", scanFrom(1), "a scan that passes it")
	st.wantUnserved("c", &wire.Request{Table: testTable, Kind: wire.Request_PROBE, Hash: 2, Key: testKey, RequestId: write.RequestId}, "a search for the write's ID")

	timed := get(2)
	timed.TimeoutMs = 500
	if reply := st.ask("c", timed); reply.GetStatus() != wire.Reply_REFUSED {
		t.Errorf("a read whose time had run out got %v", reply)
	}
	st.tell(Conditions{}, "b")
	st.wantCount(2, 1)
	st.do(st.increment(2))
	st.wantCount(2, 2)
}

// The pieces of such a split could be taking writes under other leaders.
func TestALeaderReadsNothingWithoutACommitIfItsLogEndsInASplit(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.fallBehindForGood()
	st.loseLeaderAfter(func() { st.admin(loggedSplitAt, splitOp()) })
	if st.holder("c", loggedSplitAt).name.Partition != firstPartition {
		t.Fatal("c has heard that the split was committed")
	}
	st.wantUnserved("c", get(loggedSplitAt), "a hash that has gone to another partition")
}

func TestAReadOnlyLeaderThatHasBeenReplacedServesNoStrongRead(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.fallBehindForGood()
	st.loseLeaderAfter(func() {})
	st.wantCount(1, 1)
	// The others give c up, and c hears nothing of it.
	st.cut[pair("c", "a")], st.cut[pair("c", "b")] = true, true
	st.epochs[pair("c", "b")]++
	st.actors["b"].learn("c")
	st.tell(Conditions{}, "b")
	st.resume("a")
	st.do(st.increment(1), "c")
	if !st.holder("c", 1).leads() {
		t.Fatal("c should still believe that it leads")
	}
	st.wantUnserved("c", get(1), "a stale read")
}

func TestTheLastItemWrittenIsReadThoughNoFollowerHasRoom(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.fallBehindForGood()
	st.loseLeader(func() { st.do(st.increment(2)) }, func(*wire.RaftMessage) {})
	st.wantCount(2, 1)
	st.do(scanFrom(1))
}

// a loses power before its disk has the write, and then makes a majority with b. So c must not have shown it to anybody.
func TestAReadOnlyLeaderShowsNoWriteThatItsPredecessorHadNotSynced(t *testing.T) {
	for _, knewOfFullDisk := range []bool{true, false} {
		st := newStage(t, "a", "b", "c")
		st.do(st.increment(2))
		if knewOfFullDisk {
			st.fallBehindForGood()
		} else {
			st.drop = func(_, to string, m *wire.PeerMessage) bool { return to == "b" && m.GetRaft() != nil }
			st.write(400)
		}
		st.actors["a"].stuck = true
		st.send("a", st.increment(2))
		st.run(10 * time.Millisecond)
		st.tell(Conditions{Disk: wire.Fullness_EXHAUSTED}, "b")
		st.drop = nil
		st.run(200 * time.Millisecond)
		st.kill("a")
		if st.run(2 * time.Second); st.holder("c", 1).replica.AsLeader().ReadOnly() == nil {
			t.Fatal("c should lead, and be read-only")
		}
		if knewOfFullDisk {
			st.wantCount(2, 1)
		} else {
			st.wantUnserved("c", get(2), "a write that only it has logged")
		}
	}
}

func TestTheLastItemWrittenIsReadThoughItsFollowerHasRestartedToo(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.fallBehindForGood()
	st.loseLeader(func() {
		st.do(st.increment(2))
		st.kill("a")
		st.resume("c")
	}, func(*wire.RaftMessage) {})
	st.wantCount(2, 1)
	st.do(scanFrom(1))
}

// c was told that a had synced the first write, and not the second. Its restart must not confuse the two.
func TestARestartedFollowerShowsOnlyWhatItsLeaderHadSynced(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	st.fallBehindForGood()
	var synced uint64
	st.loseLeader(func() {
		st.do(st.increment(2))
		synced = st.holder("a", 1).replica.State().Applied
		st.do(st.increment(3))
		st.kill("a")
		st.resume("c")
	}, func(m *wire.RaftMessage) {
		if synced != 0 {
			m.LeaderSynced, m.Commit = min(m.LeaderSynced, synced), min(m.Commit, synced-1)
		}
	})
	st.wantCount(2, 1)
	st.wantUnserved("c", get(3), "a write that a had not vouched for")
}

// a has acknowledged the write, and c can't tell that from one that a never logged, and that a later leader may overwrite.
func TestTheLastItemWrittenIsReadThoughTheDiskHadOnlyJustFilled(t *testing.T) {
	if knownbug.Fails(t, "H8", `no node would serve hash 2`) {
		return
	}
	st := newStage(t, "a", "b", "c")
	st.fallBehindForGood()
	st.loseLeaderAfter(func() { st.do(st.increment(2)) })
	st.wantCount(2, 1)
}

// After its restart, a can't tell whether c had acknowledged that write before it died.
func TestTheLastItemWrittenIsReadThoughTheLeaderHasRestartedBesideADeadFollower(t *testing.T) {
	if knownbug.Fails(t, "H8", `no node would serve hash 2`) {
		return
	}
	st := newStage(t, "a", "b", "c")
	st.fallBehindForGood()
	st.do(st.increment(2))
	st.kill("c")
	st.send("a", st.increment(2))
	st.run(10 * time.Millisecond)
	st.resume("a")
	st.run(2 * time.Second)
	st.do(get(2))
}

// An item that costs a second's worth of its budget or ceiling is served ahead of them, once the log has a pledge to make up for that.
func TestALargeItemIsReadThoughNoFollowerHasRoom(t *testing.T) {
	if knownbug.Fails(t, "H8", `no node would serve hash 7`) {
		return
	}
	st := newStage(t, "a", "b", "c")
	settings := st.holder("a", 1).replica.State().Settings.CloneVT()
	settings.Version, settings.ReadBudget = settings.Version+1, 100
	st.admin(1, &wire.AdminOp{Kind: &wire.AdminOp_Configure{Configure: settings}})
	large := get(7)
	large.Units, large.TimeoutMs = 95, 900
	st.do(st.putOf(large.Hash, largeKiB))
	st.do(large)
	st.fallBehindForGood()
	st.loseLeaderAfter(func() {})
	st.wantCount(1, 1)
	st.do(large)
}

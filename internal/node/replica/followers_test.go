package replica

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/rpc/wire"
)

// newFollowers returns b and c, who have logged all that there is.
func newFollowers(h *fakeHost) (fs *followers, b, c *follower) {
	fs = &followers{core: newTestCore(h), round: firstRound}
	fs.enrol(0)
	fs.acknowledgeAll()
	return fs, fs.find(2), fs.find(3)
}

func (fs *followers) acknowledge(f *follower, round uint64) {
	fs.hear(f, &wire.RaftMessage{Type: int32(raftpb.MsgAppResp), Round: round, Index: fs.log.last.index, Commit: fs.commit})
}

func (fs *followers) acknowledgeAll() {
	for _, f := range fs.list {
		fs.acknowledge(f, fs.round)
	}
}

func TestOnlyAFollowerThatHasAnsweredSinceItWasDoubtedGivesALease(t *testing.T) {
	h := newHost()
	h.leases = map[string]time.Duration{"b": 9, "c": 5}
	fs, b, _ := newFollowers(h)
	want := func(when string, until time.Duration) {
		t.Helper()
		if got := fs.leasedUntil(); got != until {
			t.Errorf("%s the lease is until %d, want %d", when, got, until)
		}
	}
	want("at first", 9)
	fs.doubt(0, b)
	fs.acknowledge(b, firstRound)
	want("after an old answer", 5)
	fs.acknowledge(b, fs.round)
	want("after a new one", 9)
	h.epoch++
	want("in a new epoch", 0)
}

func TestAFollowerIsSilentOnlyIfItLongIgnoresWhatItLacks(t *testing.T) {
	fs, b, c := newFollowers(newHost())
	if fs.inspect(time.Second, fs.commit) || fs.inspect(time.Hour, fs.commit) || fs.anyBehind() {
		t.Fatal("an idle group needs heartbeats")
	}
	fs.log.append(entries(founderTerm, firstIndex, 1, 1))
	fs.acknowledge(c, fs.round)
	if !fs.inspect(2*time.Hour, fs.commit) || b.silent {
		t.Error("it should be prodded, and not yet be silent")
	}
	if fs.inspect(2*time.Hour+silenceLimit, fs.commit); !b.silent || c.silent {
		t.Errorf("b is silent: %v, and c: %v", b.silent, c.silent)
	}
}

func TestAFullDiskIsSparedUnlessTheMajorityNeedsIt(t *testing.T) {
	h := newHost()
	fs, b, _ := newFollowers(h)
	b.fullness = wire.Fullness_FULL
	if !fs.haveRoom(wire.Fullness_FULL) || !fs.spares(b, &raftpb.Message{}) {
		t.Error("the other two have room")
	}
	h.dead["c"] = true
	if fs.haveRoom(wire.Fullness_FULL) || !fs.haveRoom(wire.Fullness_SPENT) || fs.spares(b, &raftpb.Message{}) {
		t.Error("only b's reserve is left")
	}
}

func TestForWhomTheLogIsKept(t *testing.T) {
	h := newHost()
	h.limits.Bytes = 10_000
	fs, b, c := newFollowers(h)
	fs.log.append(entries(founderTerm, firstIndex, 100, 1000))
	fs.acknowledge(c, fs.round)
	want := func(when string, index uint64) {
		t.Helper()
		if got := fs.logWanted(); got != index {
			t.Errorf("%s it is kept after %d, want %d", when, got, index)
		}
	}
	want("with b far behind", c.match)
	fs.state.Bytes = 1 << 20
	want("if a snapshot would cost much more", b.match)
	fs.state.Bytes = 0
	b.rebuild = rebuild{phase: replaying, from: 20}
	want("while b is rebuilt", 20)
	h.fullness = wire.Fullness_FULL
	want("on a full disk", c.match)
}

func TestAFollowerThatNeedsASnapshotHasNotCaughtUpHoweverLittleItLacks(t *testing.T) {
	fs, b, _ := newFollowers(newHost())
	fs.log.append(entries(founderTerm, firstIndex, 2, 1))
	if !fs.caughtUp(b) {
		t.Error("it lacks only two entries")
	}
	if fs.log.cut(firstIndex + 1); fs.caughtUp(b) {
		t.Error("one of them is gone")
	}
}

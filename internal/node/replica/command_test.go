package replica

import (
	"errors"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

var laterField = []byte{0xb8, 0x3e, 1} // number 999

func wantStop(t *testing.T, what string, f func()) {
	t.Helper()
	defer func() {
		if err, _ := recover().(error); !errors.Is(err, level.ErrUnknown) {
			t.Errorf("%s: it went on, or stopped for another reason: %v", what, err)
		}
	}()
	f()
}

func newTestReplica(h *fakeHost) *Replica { return &Replica{core: newTestCore(h)} }

func (r *Replica) applyData(data []byte) {
	r.apply(0, []*raftpb.Entry{{Index: new(r.state.Applied + 1), Term: new(uint64(founderTerm)), Data: data}})
}

func TestAReplicaStopsOnACommandThatItDoesNotKnow(t *testing.T) {
	change := new(wire.Change)
	change.ProtoReflect().SetUnknown(laterField)
	for what, data := range map[string][]byte{
		"a kind":  laterField,
		"a field": marshal(&wire.Command{Kind: &wire.Command_Write{Write: &wire.WriteCommand{Change: change}}}),
		"a step":  marshal(&wire.Command{Kind: &wire.Command_Merge{Merge: &wire.MergeCommand{Step: 99}}}),
		"a level": marshal(&wire.Command{Level: uint32(level.Newest + 1)}),
	} {
		h := newHost()
		wantStop(t, what, func() { newTestReplica(h).applyData(data) })
		if _, saved := h.batch.Get(recordKey(7, 1, kindState)); saved {
			t.Errorf("%s: it is recorded as applied", what)
		}
	}
}

func TestAReplicaStopsOnARecordThatItDoesNotKnow(t *testing.T) {
	for _, kind := range []byte{kindRecord, kindState, 'z'} {
		h := newHost()
		h.batch.Set(recordKey(7, 1, kindRecord), nil)
		h.batch.Set(recordKey(7, 1, kind), laterField)
		wantStop(t, string(kind), func() { Find(h.batch, func(uint64) bool { return true }) })
	}
	later := newState()
	later.Level = uint32(level.Newest + 1)
	wantStop(t, "a state's level", func() { start(newHost(), nil, Name{7, 1, 1}, &wire.ReplicaRecord{}, later) })
	wantStop(t, "a snapshot's level", func() { _ = newTestReplica(newHost()).WantsSnapshot(&wire.SnapshotHeader{State: later}) })
}

func TestALevelIsLoggedOnceAndReachesFollowersNodes(t *testing.T) {
	leaders, follower := level.NewGate(level.Newest), newHost()
	follower.gate = level.NewGate(level.Oldest)
	r := newTestReplica(follower)
	r.applyData(encodeCommand(leaders, r.state, &wire.Command{Proposal: 1}))
	if level.Level(r.state.Level) != level.Newest || follower.gate.Level() != level.Newest {
		t.Errorf("the partition is at level %d, and the follower's node at %d", r.state.Level, follower.gate.Level())
	}
	if next := decodeCommand(encodeCommand(leaders, r.state, &wire.Command{Proposal: 2})); next.Level != 0 {
		t.Errorf("the next command bears level %d again", next.Level)
	}
}

package shard

import (
	"testing"
	"time"

	"heatsink/internal/node/background"
	"heatsink/internal/rpc/wire"
)

// newDelegatingStage has a leader, a, that may send snapshots only slowly, and one write.
func newDelegatingStage(t *testing.T) *stage {
	st := newStage(t, "a", "b", "c")
	st.do(st.increment(5))
	st.limitSnapshots("a")
	return st
}

func (st *stage) limitSnapshots(name string) {
	st.actors[name].shard.cfg.Background = background.New(map[background.Kind]int{background.SendingSnapshots: 1 << 20})
}

func TestASnapshotIsSentByTheReplicaThatCanSendItFaster(t *testing.T) {
	for name, c := range map[string]struct {
		prepare   func(*stage)
		delegated uint64
	}{
		"the follower is faster": {func(*stage) {}, 1},
		"it is as slow":          {func(st *stage) { st.limitSnapshots("b") }, 0},
		"it is stopping":         {func(st *stage) { st.tell(Conditions{Stopping: true}, "b") }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			st := newDelegatingStage(t)
			c.prepare(st)
			st.format("c")
			st.wantSettled(5, "a", "b", "c")
			if sent, installed := st.actors["b"].shard.Stats().Delegated, st.actors["c"].shard.Stats().Snapshots; sent != c.delegated || installed != 1 {
				t.Errorf("the follower sent %d of %d snapshots, want %d of 1", sent, installed, c.delegated)
			}
			st.kill("a")
			st.tell(Conditions{Stopping: true}, "b")
			st.wantCount(5, 1, "b")
		})
	}
}

func TestARefillEndsWhateverBefallsADelegatedSnapshot(t *testing.T) {
	lateEnd := func(st *stage) {
		st.run(time.Second)
		st.do(st.increment(7))
		st.actors["b"].slow = false
		st.actors["b"].finishSnapshots()
	}
	for name, befall := range map[string]func(*stage){
		"its sender restarts": func(st *stage) { st.restart("b", nil) },
		"its result is lost": func(st *stage) {
			st.drop = func(_, _ string, m *wire.PeerMessage) bool { return m.GetDelegationResult() != nil }
			st.actors["c"].cramped = true
			lateEnd(st)
			st.run(time.Second)
			st.drop, st.actors["c"].cramped = nil, false
			st.announce("a", "b")
		},
		"the leader restarts":  func(st *stage) { st.restart("a", nil); lateEnd(st) },
		"the partition splits": func(st *stage) { st.admin(5, splitOp()); lateEnd(st) },
		"the log would have been cut": func(st *stage) {
			for range 1500 {
				st.do(st.increment(7))
			}
			lateEnd(st)
		},
	} {
		t.Run(name, func(t *testing.T) {
			st := newDelegatingStage(t)
			st.actors["b"].slow = true
			st.format("c")
			if !st.runUntil(5*time.Second, func() bool { return len(st.actors["b"].sending) == 1 }) {
				t.Fatal("the snapshot was not delegated")
			}
			st.do(st.increment(5))
			befall(st)
			st.wantSettled(5, "a", "b", "c")
			st.wantSettled(1<<63+5, "a", "b", "c")
			st.tell(Conditions{Stopping: true}, "a", "b")
			st.wantCount(5, 2, "a", "b")
			for _, a := range st.actors {
				if q := a.shard.snapshots; len(q.delegated)+len(q.wanted)+len(q.out) > 0 {
					t.Errorf("%s is still busy with a snapshot", a.self.Address)
				}
			}
		})
	}
}

func TestAFollowerSendsOnlyAStateThatItsLeaderHasHad(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*stage, *wire.Delegation)
		sends  int
	}{
		"as asked":            {func(*stage, *wire.Delegation) {}, 1},
		"for an earlier term": {func(_ *stage, d *wire.Delegation) { d.Header.Term-- }, 0},
		"for a later term":    {func(_ *stage, d *wire.Delegation) { d.Header.Term++ }, 0},
		"after a split":       {func(st *stage, _ *wire.Delegation) { st.admin(5, splitOp()); st.run(time.Second) }, 0},
		"behind a cut log":    {func(_ *stage, d *wire.Delegation) { d.Earliest += 100 }, 0},
		"on an unproved disk": {func(st *stage, _ *wire.Delegation) {
			st.sever("b", "a", "c")
			st.actors["b"].disk.Sync()
			st.restart("b", nil)
		}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			st := newDelegatingStage(t)
			var requests []*wire.PeerMessage
			st.drop = func(_, _ string, m *wire.PeerMessage) bool {
				if m.GetDelegation() != nil {
					requests = append(requests, m.CloneVT())
				}
				return m.GetDelegation() != nil
			}
			st.format("c")
			st.run(2 * time.Second)
			c.change(st, requests[0].GetDelegation())

			b := st.actors["b"]
			b.slow = true
			b.shard.Deliver(st.now, st.actors["a"].self, requests[0])
			b.flush()
			if len(b.sending) != c.sends {
				t.Errorf("it sends %d snapshots, want %d", len(b.sending), c.sends)
			}
		})
	}
}

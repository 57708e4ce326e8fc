package replica

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/fairness/budget"
	"heatsink/internal/rpc/wire"
)

// newTestLeader returns an established leader whose followers have promised it an hour.
func newTestLeader() *Leader {
	h := newHost()
	h.leases = map[string]time.Duration{"b": time.Hour, "c": time.Hour}
	l := newLeader(0, budget.Takeover{First: LeaseTerm}, newTestCore(h))
	l.establish(0)
	l.followers.acknowledgeAll()
	return l
}

func TestATransferEndsTheLeaseUntilFollowersHaveHeardItCalledOff(t *testing.T) {
	l := newTestLeader()
	offer := &raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), To: new(uint64(2))}
	if !l.Transfer(time.Second, 2) || l.Serving() || l.withholds(offer) || l.LeaseUntil() != time.Second {
		t.Fatalf("during the transfer its lease is until %v", l.LeaseUntil())
	}
	now := time.Second + transferLimit
	if l.inspect(now); !l.Serving() || !l.withholds(offer) || l.LeaseUntil() != 0 {
		t.Fatalf("once that has stalled its lease is until %v", l.LeaseUntil())
	}
	if l.followers.acknowledgeAll(); l.LeaseUntil() != time.Hour || l.Transfer(now, 2) || !l.Transfer(now, 3) {
		t.Error("it should have its lease back, and ask only the other follower")
	}
}

func TestTheLeaseEndsWhileACommittedSplitWaitsToBeApplied(t *testing.T) {
	l := newTestLeader()
	l.lease.split, l.lease.wholeAt = firstIndex+1, time.Second
	for _, step := range []struct {
		commit, applied uint64
		until           time.Duration
	}{{firstIndex, firstIndex, time.Hour}, {firstIndex + 1, firstIndex, time.Second}, {firstIndex + 1, firstIndex + 1, time.Hour}} {
		if l.commit, l.state.Applied = step.commit, step.applied; l.LeaseUntil() != step.until {
			t.Errorf("%+v: it is until %v", step, l.LeaseUntil())
		}
	}
	if piece := l.leaseOfPiece(); piece.inherited != time.Second || piece.takeover != l.Takeover() {
		t.Errorf("a piece starts with %+v", piece)
	}
}

func TestAReplicaThatDoesNotLeadDeclinesEverything(t *testing.T) {
	var l *Leader
	if l.Established() || l.Serving() || l.Healthy() || l.InStep() || l.Propose(0, &wire.Command{}) || l.Transfer(0, 2) || l.LeaseUntil() != 0 {
		t.Error("it agreed to something")
	}
}

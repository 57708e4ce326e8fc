package replica

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/fairness/budget"
	"heatsink/internal/rpc/wire"
)

func TestWhomAGrantLetsItsReplicaElect(t *testing.T) {
	const accepted = time.Minute
	vote := func(round uint64, context string) *wire.RaftMessage {
		return &wire.RaftMessage{Type: int32(raftpb.MsgVote), Term: 6, Round: round, Context: []byte(context)}
	}
	for _, c := range []struct {
		name  string
		end   func(*grant)
		after time.Duration
		call  *wire.RaftMessage
		want  bool
	}{
		{"a rival, just after a leader that seems dead", (*grant).abandon, minTenure - 1, vote(0, ""), false},
		{"a rival, later", (*grant).abandon, minTenure, vote(0, ""), true},
		{"a rival, just after a leader that resigned", (*grant).release, 0, vote(0, ""), true},
		{"a transferee", (*grant).abandon, 0, vote(3, "transfer"), true},
		{"one whose offer was called off by a leader that seems dead", (*grant).abandon, time.Hour, vote(2, "transfer"), false},
		{"or by one that resigned", (*grant).release, 0, vote(2, "transfer"), true},
	} {
		var g grant
		g.renew(accepted, 1, &wire.RaftMessage{Term: 5, Round: 2})
		g.renew(accepted+time.Second, 1, &wire.RaftMessage{Term: 5, Round: 3})
		if c.end(&g); g.allowsCandidate(accepted+c.after, c.call) != c.want {
			t.Errorf("%s: want %v", c.name, c.want)
		}
	}
}

func TestALeaderOfTheShortestTenureEndsWhereItsSuccessorBegins(t *testing.T) {
	next := minTenure + LeaseTerm // both the end of its lease, and its successor's first moment
	if got := (budget.Takeover{First: LeaseTerm}).Moment(next); got > next {
		t.Errorf("it mints up to %v, and its successor from %v", got, next)
	}
}

// The promise is 110% in any ten seconds.
func TestSavingsAndAnOverlapFitTheBound(t *testing.T) {
	overlap := budget.Takeover{First: LeaseTerm}.Moment(LeaseTerm) - LeaseTerm
	if sum := budget.Life + overlap; sum > 950*time.Millisecond {
		t.Errorf("a table can get %v ahead of its budget", sum)
	}
}

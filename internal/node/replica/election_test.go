package replica

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/rpc/wire"
)

// newTestElection returns that of a replica which follows b.
func newTestElection(h *fakeHost) *election {
	c := newTestCore(h)
	e := &election{core: c, leader: 2, contacts: &contacts{self: c.name, descriptor: c.state.GetDesc, post: h.Send}}
	e.renewGrant(time.Second, 2, &wire.RaftMessage{Type: int32(raftpb.MsgHeartbeat), Term: founderTerm, Round: firstRound})
	return e
}

func TestASearchBeginsOnlyWhenTheLeadersNodeIsGivenUp(t *testing.T) {
	h := newHost()
	e := newTestElection(h)
	if e.review(time.Minute, nil); e.search.due != 0 || e.mayCampaign(nil) {
		t.Fatal("it would replace a leader that is well")
	}
	h.dead["b"] = true
	if e.review(time.Minute, nil); e.leader != 0 || e.search.due < time.Minute || e.search.due > time.Minute+staggerStep || !e.mayCampaign(nil) {
		t.Errorf("it follows %d, and searches at %v", e.leader, e.search.due)
	}
	if e.mayCampaign(newRecovery(1, h, 1)) {
		t.Error("it would campaign while it recovers")
	}
}

func TestACallForVotesWaitsUntilTheLeaderHasSteppedDown(t *testing.T) {
	h := newHost()
	e := newTestElection(h)
	call := &wire.RaftMessage{Type: int32(raftpb.MsgVote), Term: founderTerm + 1}
	if e.forgetLeader(); !e.deferToLeader(0, 3, call) || len(h.sent) != 1 || h.sent[0].GetRecoveryRequest().GetLaterTerm() != call.Term {
		t.Fatalf("it told its leader %v", h.sent)
	}
	if _, m := e.hearNotLeading(time.Minute, 2, founderTerm-1); m != nil {
		t.Error("word of an earlier term released it")
	}
	if from, m := e.hearNotLeading(time.Minute, 2, call.Term); from != 3 || m != call || e.deferToLeader(0, 3, call) {
		t.Errorf("it goes on with %v from %d", m, from)
	}
}

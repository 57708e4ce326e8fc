package replica

import (
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/fairness/budget"
	"heatsink/internal/rpc/wire"
)

// LeaseTerm is the furthest ahead that a node promises not to give a peer up for dead. It breaks
// its word if the peer refuses a connection, which nearly always means a crash.
const LeaseTerm = 350 * time.Millisecond

// A leader mints tokens only under a lease, which its followers' nodes renew (package peers). No lease ends
// more than LeaseTerm after a successor's election, and the successor leaves that time to it (budget.Takeover).
// Three rules make the nodes' promises the group's:
//
//   - Each time that a leader doubts a follower it begins a round, which its messages name and answers
//     repeat. Only an answer from that round or a later one confirms: a cut may have held up older ones.
//   - A follower helps nobody into a later term while its leader's node is alive. It has the leader step
//     down first. The exception is a transferee whose offer is no older than the follower's last round.
//   - The pieces of a split are new groups, to which nothing has been promised. Followers may start
//     them as soon as the split is committed, so that is when the leader's lease ends, until it has too.
//
// The left side of a merge mints for the right's hashes from its COMMIT on, and leaves nobody any time. So the
// right's leader proposes the FREEZE only once no moment to come has been minted, and its lease ends there and then.
//
// journal/minting.md has the argument, and the cases that it doesn't cover.

// A leader numbers its rounds from firstRound. The numbers below that mean something else.
const (
	// roundless is all that builds from before rounds send. In a rolling upgrade their word is taken as it was then.
	roundless = iota
	// ungranted is the answer of a follower that has heard no round of this term.
	ungranted
	firstRound
)

// LeaseUntil returns until when the leader may mint.
// Budgets rely on it. Reads and writes never do.
func (r *Replica) LeaseUntil() time.Duration {
	o := r.lead
	if o == nil {
		return 0
	}
	until := max(o.inherited, Majority(r.state.Desc, func(m *wire.Member) time.Duration {
		f := o.follower(m.Replica)
		if f == nil {
			return math.MaxInt64
		}
		if epoch, until := r.host.Lease(m.Address); f.confirmed && epoch == f.epoch {
			return until
		}
		return 0
	}))
	if o.transferee != 0 { // followers vote for a transferee whatever their nodes have promised
		until = min(until, o.transferSince)
	}
	if r.dividing() {
		until = min(until, o.wholeAt)
	}
	return until
}

// Takeover says which moments the leader must leave to its predecessor.
func (r *Replica) Takeover() budget.Takeover { return r.lead.takeover }

// dividing reports whether the leader's split is committed, and waits to be applied: for its own disk, say.
// So it is from the proposal of a FREEZE on.
func (r *Replica) dividing() bool {
	return r.state.Applied < r.lead.split && r.lead.split <= r.commit || r.freezing()
}

// unconfirm stops counting on a follower until it has answered a message that has yet to be sent.
func (o *leaderState) unconfirm(f *follower) {
	o.round++
	f.confirmed, f.round = false, o.round
}

// confirms reports whether the follower's answer shows that it has accepted the leader since it was last doubted.
func (f *follower) confirms(answer *wire.RaftMessage) bool {
	return answer.Round >= f.round || answer.Round == roundless
}

// roundOf returns the round that an outgoing message names, or zero.
func (r *Replica) roundOf(m *raftpb.Message) uint64 {
	switch t := m.GetType(); {
	case fromLeader(t) && r.lead != nil && m.GetTerm() == r.term:
		return r.lead.round
	case isAnswer(t) && m.GetTerm() == r.grant.term,
		t == raftpb.MsgVote && len(m.Context) > 0 && m.GetTerm() == r.grant.term+1: // only a transferee's has a context
		return r.grant.round
	case isAnswer(t):
		return ungranted
	}
	return 0
}

func fromLeader(t raftpb.MessageType) bool {
	return t == raftpb.MsgApp || t == raftpb.MsgHeartbeat || t == raftpb.MsgTimeoutNow
}

func isAnswer(t raftpb.MessageType) bool {
	return t == raftpb.MsgAppResp || t == raftpb.MsgHeartbeatResp
}

// fromTransferee reports whether a message calls for votes at a leader's bidding. Only those have a context.
func fromTransferee(m *wire.RaftMessage) bool {
	return raftpb.MessageType(m.Type) == raftpb.MsgVote && len(m.Context) > 0
}

// renewGrant notes a leader's message that Raft is about to accept.
// An uninitialized replica grants nothing, since a split may put another in its place.
func (r *Replica) renewGrant(now time.Duration, from uint64, m *wire.RaftMessage) {
	if r.state == nil {
		return
	}
	if !r.grant.covers(from, m) && m.Term >= r.raft.BasicStatus().GetTerm() {
		r.grant.renew(now, from, m)
	}
	if raftpb.MessageType(m.Type) == raftpb.MsgTimeoutNow && r.grant.covers(from, m) {
		r.grant.release()
		r.grant.offered = true
	}
}

// bound reports whether a leader whose node is alive may be counting on this replica.
func (r *Replica) bound() bool {
	leader := r.contact(r.grant.leader)
	return leader != nil && r.alive(leader)
}

// deferToLeader holds back a message that would make this replica desert a leader who may be
// counting on it, and reports whether it did. The leader is told of the later term, and steps down.
func (r *Replica) deferToLeader(from uint64, m *wire.RaftMessage) bool {
	term := sendersTerm(m)
	if term <= r.grant.term || fromLeader(raftpb.MessageType(m.Type)) || !r.bound() {
		return false
	}
	if from == r.grant.leader || r.grant.namesTransferee(m) {
		r.grant.release()
		return false
	}
	r.grant.deferredFrom, r.grant.deferred = from, m
	r.send(r.grant.leader, &wire.PeerMessage{Kind: &wire.PeerMessage_RecoveryRequest{RecoveryRequest: &wire.RecoveryRequest{LaterTerm: term}}})
	return true
}

// hearNotLeading takes a replica's word that it doesn't lead, in that term or any earlier.
func (r *Replica) hearNotLeading(now time.Duration, from, term uint64) {
	if from == r.leader && term >= r.term {
		r.forgetLeader()
	}
	if from != r.grant.leader || term < r.grant.term {
		return
	}
	r.grant.release()
	if m := r.grant.deferred; m != nil {
		r.grant.deferred = nil
		r.receiveRaft(now, r.grant.deferredFrom, m)
	}
}

// sendersTerm returns a term that the sender is in, or has been. A poll, and a yes to one, name the term that would follow.
func sendersTerm(m *wire.RaftMessage) uint64 {
	if t := raftpb.MessageType(m.Type); t == raftpb.MsgPreVote || t == raftpb.MsgPreVoteResp && !m.Reject {
		return m.Term - 1
	}
	return m.Term
}

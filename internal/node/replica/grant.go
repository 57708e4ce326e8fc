package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/fairness/budget"
	"heatsink/internal/rpc/wire"
)

// minTenure is how long a follower keeps a leader that it has just accepted, even one that seems dead.
// A leader that has lasted so long stops being ahead (budget.Takeover) before the first moment of its successor.
const minTenure = LeaseTerm / 2

// A grant is a follower's part in its leader's lease. It outlasts Raft's own idea of who leads,
// which a follower drops for reasons that the leader doesn't hear of.
type grant struct {
	leader      uint64 // who may be counting on this replica, or zero
	term, round uint64 // of the latest message accepted from a leader
	since       time.Duration
	resigned    bool          // that leader has stopped minting, by its own word
	ends        time.Duration // once it is over: the last moment that the leader may have minted for; zero if there has been none

	// The last message that would have broken the grant. It is heard once the leader has stepped down.
	deferredFrom uint64
	deferred     *wire.RaftMessage
}

// forgottenGrant stands for whatever a replica granted before it restarted. It elects nobody until that has run out.
func forgottenGrant(now time.Duration) grant {
	return grant{since: now + LeaseTerm - minTenure, ends: now + LeaseTerm}
}

// covers reports whether a leader's message would change nothing.
func (g *grant) covers(from uint64, m *wire.RaftMessage) bool {
	return from == g.leader && m.Term == g.term && m.Round == g.round
}

// renew notes a leader's message that Raft is about to accept.
func (g *grant) renew(now time.Duration, from uint64, m *wire.RaftMessage) {
	if m.Term != g.term {
		g.since = now
	}
	g.leader, g.term, g.round, g.resigned = from, m.Term, m.Round, false
}

// abandon ends the grant to a leader whose node has been given up, and which may mint until then.
// That leader may be ahead, but no more than if it had taken over when it was first heard, by a clock that is a tenth slower.
func (g *grant) abandon(until time.Duration) {
	g.leader, g.ends = 0, budget.Takeover{At: g.since, First: g.since + LeaseTerm*11/10}.Moment(max(until, g.since))
}

// release ends the grant to a leader that has stopped minting.
func (g *grant) release(now time.Duration) {
	g.abandon(now)
	g.resigned = true
}

// resign notes up to which moment the replica itself has minted as the leader.
func (g *grant) resign(minted time.Duration) {
	if g.leader == 0 { // or else it has already accepted a successor, which counts on that
		g.resigned, g.ends = true, minted
	}
}

// left returns how much a successor must leave to the leader, with a tenth added for clocks' rates. In doubt it is the most.
func (g *grant) left(now time.Duration) time.Duration {
	if g.leader != 0 || g.ends == 0 {
		return LeaseTerm
	}
	return min(max(g.ends-now, 0)*11/10, LeaseTerm)
}

// keptUntil returns before when the replica helps to elect nobody.
func (g *grant) keptUntil() time.Duration {
	if g.resigned || g.since == 0 {
		return 0
	}
	return g.since + minTenure
}

// namesTransferee reports whether a call for votes rests on an offer that the leader hasn't been seen to call off.
func (g *grant) namesTransferee(m *wire.RaftMessage) bool {
	return fromTransferee(m) && m.Round >= g.round
}

// roundOf returns the round that a follower's outgoing message names, or zero.
func (g *grant) roundOf(m *raftpb.Message) uint64 {
	asTransferee := m.GetType() == raftpb.MsgVote && len(m.Context) > 0
	if isAnswer(m.GetType()) && m.GetTerm() == g.term || asTransferee && m.GetTerm() == g.term+1 {
		return g.round
	}
	return 0
}

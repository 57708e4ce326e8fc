package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/rpc/wire"
)

const (
	// Survivors campaign this far apart, so that the first has usually won before the second starts.
	staggerStep = 25 * time.Millisecond
	// A search that goes unanswered is repeated, less and less often.
	firstRetry = 40 * time.Millisecond
	lastRetry  = 2 * time.Second
	// How long another candidate, or a new group's founder, is left to get on with it.
	candidateGrace = 100 * time.Millisecond
	founderGrace   = 500 * time.Millisecond
	// How long a replica insists on its turn. It needs one round trip, but a busy node's can outlast several of a rival's polls.
	insistFor = 500 * time.Millisecond
	// A follower asks to lead, and a leader agrees, at most this often: one router that is
	// cut off from some nodes must not keep a group changing hands.
	transferRequestInterval = 2 * time.Second
)

// A search paces a replica that knows no leader.
type search struct {
	due                 time.Duration // zero while a leader is known
	retry               time.Duration
	nextTransferRequest time.Duration
	insisted            time.Duration // when it first did, on its turn; or zero
}

func (r *Replica) restartSearch(now, after time.Duration) {
	r.search.due, r.search.retry, r.search.insisted = max(now+after, 1), firstRetry, 0
}

// precedes reports whether one replica has its turn to lead before another. The order
// differs by partition, so that a dead node's leaders land evenly on its peers.
func (r *Replica) precedes(one, another uint64) bool {
	const mix = 0x9e3779b97f4a7c15
	place := func(replica uint64) uint64 { return (r.partition ^ replica*mix) * mix }
	return place(one) < place(another)
}

// stagger is how long this replica lets others campaign first.
func (r *Replica) stagger() time.Duration {
	var wait time.Duration
	for _, m := range r.state.GetDesc().GetMembers() {
		if m.Votes() && r.alive(m) && r.precedes(m.Replica, r.id) {
			wait += staggerStep
		}
	}
	if !r.host.MayLead() {
		wait += founderGrace // only if nobody else will
	}
	return wait
}

// followUp settles what a replica does next, once Raft has had its say.
func (r *Replica) followUp(now time.Duration) {
	if r.strangers != nil {
		desc := r.Descriptor()
		r.strangers = slices.DeleteFunc(r.strangers, func(m *wire.Member) bool { return m.Replica < desc.GetNextReplica() })
	}
	if r.lead != nil {
		r.search.due = 0
		r.endRecovery()
		for _, f := range r.lead.followers {
			if f.rebuild.underWay() {
				f.rebuild.review(now, f.match, r.log.last.index, r.backlogLimit())
			}
		}
		r.scheduleInspection(now)
		r.lead.clock.observe(now, r.loggedClock(), r.state.Applied < r.lead.proposed || r.Stranded())
		return
	}
	// Checked after every message, since a dead node's last ones can follow the news of its death.
	if m := r.contact(r.leader); m != nil && r.host.Peer(m.Address).known() && !r.alive(m) {
		r.forgetLeader()
	}
	if r.leader != 0 && r.contact(r.leader) == nil { // it has been removed
		r.forgetLeader()
	}
	if r.leader != 0 && r.recovery.blocks() { // its recovery was reopened, and only a search asks the voters again
		r.forgetLeader()
	}
	switch {
	case r.leader != 0:
		r.search.due = 0
		r.endRecovery()
	case r.search.due == 0:
		r.restartSearch(now, r.stagger())
	}
}

func (r *Replica) forgetLeader() {
	must(r.raft.ForgetLeader())
	if r.lead == nil {
		r.leader = 0
	}
}

// seekLeader campaigns, or asks around if it can't. Neither disturbs a leader that is
// well, since a campaign starts with a poll, and both make that leader show itself.
func (r *Replica) seekLeader(now time.Duration) {
	s := &r.search
	s.due = now + s.retry + time.Duration(r.host.Rand().Int64N(int64(s.retry)))
	s.retry = min(2*s.retry, lastRetry)
	r.concludeRecovery(now)
	switch {
	case len(r.unsynced) > 0: // its last vote is still on its way to the disk
	case !r.mayCampaign() || r.bound():
		r.askAll()
	case now < r.grant.keptUntil():
		r.restartSearch(r.grant.keptUntil(), r.stagger())
	default:
		r.grant.offered = false
		must(r.raft.Campaign())
	}
}

func (r *Replica) mayCampaign() bool {
	return !r.recovery.blocks() && r.state.GetDesc().Member(r.id).Votes() && !r.log.last.before(r.recovery.floor(r.Descriptor()))
}

// considerCandidate reports whether Raft may see a request for a vote.
func (r *Replica) considerCandidate(now time.Duration, from uint64, m *wire.RaftMessage) bool {
	poll := raftpb.MessageType(m.Type) == raftpb.MsgPreVote
	if poll {
		r.hearSeeker(now, from)
	}
	theirTerm := sendersTerm(m)
	r.hearNotLeading(now, from, theirTerm)
	if !r.grant.allowsCandidate(now, m) {
		return false
	}
	if theirTerm > r.raft.BasicStatus().GetTerm() {
		// Somebody has already left our leader's term, and so a majority was ready to. If we are
		// that leader this may be the only sign: every member that we know of may be gone.
		if r.forgetLeader(); r.lead != nil {
			r.adoptTerm(theirTerm)
		}
	}
	if !poll && !r.recovery.mayVoteIn(m.Term) || (position{m.LogTerm, m.Index}).before(r.recovery.floor(r.Descriptor())) {
		return false
	}
	switch theirs := (position{m.LogTerm, m.Index}); {
	case theirs.before(r.log.last):
		if r.search.due != 0 { // it can't win, but has given up the leader too, and so would now vote for this one
			r.search.due = min(r.search.due, max(now+r.stagger(), 1))
		}
	case !poll || r.precedes(from, r.id): // of two that poll each other at once, the later in turn gives way
		r.search.due = max(r.search.due, now+candidateGrace)
		r.search.retry = max(r.search.retry, firstRetry)
	case theirs == r.log.last && theirTerm == r.term && r.mayInsist(now):
		if r.search.insisted == 0 {
			r.search.due, r.search.insisted = max(now, 1), max(now, 1)
		}
		return false
	}
	return true
}

// mayInsist reports whether the replica may answer a poll that is out of turn with one of its own. Survivors never
// give a leader up at the same moment. The first to do so is turned down and backs off, so the other would win every partition.
func (r *Replica) mayInsist(now time.Duration) bool {
	s := r.search
	return s.due != 0 && (s.insisted == 0 || now < s.insisted+insistFor) && len(r.unsynced) == 0 && r.mayCampaign() && !r.bound() && r.host.MayLead()
}

// hearSeeker acts on the sign that another replica knows no leader.
func (r *Replica) hearSeeker(now time.Duration, from uint64) {
	if f := r.lead.follower(from); f != nil {
		r.doubt(now, f)
	} else if from == r.leader {
		r.forgetLeader()
	}
}

// PeerChanged takes news of the node of one of the group's members.
func (r *Replica) PeerChanged(now time.Duration, was, is Peer) {
	for m := range r.Contacts {
		if m.Address != is.Address {
			continue
		}
		if m.Replica == r.grant.deferredFrom { // nothing may be heard from a run that has ended
			r.grant.deferred = nil
		}
		if m.Replica == r.grant.leader && was.Boot != 0 && (!is.Alive || was.Boot != is.Boot) {
			r.grant.abandon()
		}
		switch f := r.lead.follower(m.Replica); {
		case f != nil:
			r.doubt(now, f)
		case m.Replica == r.leader && was.Boot != 0 && was.Boot != is.Boot:
			r.forgetLeader()
		case m.Replica == r.leader && was.Boot != 0 && is.Alive:
			r.ask(m.Replica) // it may have stepped down, or removed us, unheard
		}
	}
	// A new group's first connections are no reason to stop waiting for its founder.
	if r.lead != nil || !is.Alive || r.recovery.blocks() || r.log.last.index != firstIndex {
		r.Reconsider(now)
	}
}

// Reconsider makes the replica look again at whatever it was waiting for.
func (r *Replica) Reconsider(now time.Duration) {
	switch {
	case r.lead != nil:
		r.advanceMembership(now)
	case r.recovery.blocks():
		r.restartSearch(now, 0)
	case r.leader == 0:
		r.restartSearch(now, r.stagger())
	}
}

// RequestTransfer asks the leader to hand over, on behalf of a router that can reach this replica and not that one.
func (r *Replica) RequestTransfer(now time.Duration) {
	if r.lead == nil && r.leader != 0 && now >= r.search.nextTransferRequest && r.mayCampaign() && r.host.MayLead() {
		r.search.nextTransferRequest = now + transferRequestInterval
		r.raft.TransferLeader(r.id)
	}
}

func (r *Replica) considerTransferRequest(now time.Duration, from uint64) {
	if r.lead != nil && now >= r.lead.since+transferRequestInterval {
		r.Transfer(now, from)
	}
}

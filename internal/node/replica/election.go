package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/fairness/budget"
	"heatsink/internal/rpc/wire"
)

const (
	// Survivors campaign this far apart, so that the first has usually won before the second starts.
	staggerStep = 25 * time.Millisecond
	// How long a new group's founder is left to get on with it.
	founderGrace = 500 * time.Millisecond
	// A follower asks to lead this often, for as long as a router complains. The request may be lost, or come when the leader can't agree.
	transferRequestInterval = 100 * time.Millisecond
	// One that has asked keeps the leadership for this long: routers that are cut off from different nodes must not keep a group changing hands.
	requestedTenure = 2 * time.Second
	// Against complaints of a bad link it keeps it far longer. Those routers are served, if slowly, and every member may have a bad link to one.
	badLinkTenure = time.Minute
)

// An election decides whom a replica follows, when it campaigns, and which candidates Raft may see.
// Some methods take the replica's recovery, which may forbid what they would allow.
type election struct {
	*core
	contacts *contacts

	leader uint64 // as of the last Flush; zero if none is known
	grant  grant  // to the leader that it follows
	search search // for one, while none is known

	// Apart, so that requests for a bad link, which may go unheeded for long, never hold up one for silence.
	forSilence, forBadLink transferRequests

	outrun struct { // the last candidate whose log was shorter than this one's
		candidate uint64
		at        time.Duration
	}

	firstMoment time.Duration // that its voters have left it to mint for
	offeredTerm uint64        // in which a leader last asked it to take over
}

// transferRequests limits the handovers for one kind of complaint.
type transferRequests struct {
	next       time.Duration // before then the replica doesn't ask again
	tenureEnds time.Duration // until then it doesn't hand over at another follower's request
}

// searchInTurn starts a search, in which the live voters whose turns come first get to campaign first.
func (e *election) searchInTurn(from time.Duration) { e.search.restart(from + e.stagger(from)) }

func (e *election) stagger(now time.Duration) (wait time.Duration) {
	for _, m := range e.state.GetDesc().GetMembers() {
		if m.Votes() && e.alive(m) && precedes(e.name.Partition, m.Replica, e.name.Replica) {
			wait += staggerStep + e.host.Delay()
		}
	}
	if !e.host.MayLead() && !e.aloneCanWin(now) {
		wait += founderGrace // only if nobody else will
	}
	return wait
}

// aloneCanWin reports whether the only other live voter has lately shown a shorter log.
func (e *election) aloneCanWin(now time.Duration) bool {
	rival := func(m *wire.Member) bool {
		return m.Votes() && m.Replica != e.name.Replica && m.Replica != e.outrun.candidate && e.alive(m)
	}
	return e.outrun.candidate != 0 && now-e.outrun.at < 2*lastRetry && !slices.ContainsFunc(e.state.GetDesc().GetMembers(), rival)
}

// follows reports whether Raft takes a replica for its leader now. It may have accepted one since the last Flush.
func (e *election) follows(replica uint64) bool { return e.raft.BasicStatus().Lead == replica }

// forgetLeader does nothing to a replica that leads.
func (e *election) forgetLeader() {
	must(e.raft.ForgetLeader())
	if e.leader != e.name.Replica {
		e.leader = 0
	}
}

// review gives up a leader that can't be followed any more, and keeps a search going just while there is none.
// It follows every message, since a dead node's last ones can come after the news of its death.
func (e *election) review(now time.Duration, v *recovery) {
	if e.leader != 0 {
		m := e.contacts.find(e.leader)
		// If the recovery has been reopened, only a search asks the voters again.
		if m == nil || e.host.Peer(m.Address).known() && !e.alive(m) || v.blocks() {
			e.forgetLeader()
		}
	}
	if e.leader != 0 {
		e.search.stop()
	} else if e.search.due == 0 {
		e.searchInTurn(now)
	}
}

// eligible reports whether the replica could lead.
func (e *election) eligible(v *recovery) bool {
	return !v.blocks() && !e.refilling() && e.state.GetDesc().Member(e.name.Replica).Votes() && !e.log.last.before(v.floor(e.contacts.descriptor()))
}

// mayCampaign reports whether the replica could lead, and no leader may be counting on it.
func (e *election) mayCampaign(v *recovery) bool { return e.eligible(v) && !e.bound() }

// campaign starts with a poll, which disturbs no leader that is well.
func (e *election) campaign(now time.Duration) {
	if until := e.grant.keptUntil(); now < until {
		e.searchInTurn(until)
		return
	}
	must(e.raft.Campaign())
}

// admitsCandidate reports whether Raft may see a poll, or a call for votes.
func (e *election) admitsCandidate(now time.Duration, from uint64, m *wire.RaftMessage, v *recovery) bool {
	poll, theirs := raftpb.MessageType(m.Type) == raftpb.MsgPreVote, position{m.LogTerm, m.Index}
	switch {
	case !poll && !v.mayVoteIn(m.Term) || theirs.before(v.floor(e.contacts.descriptor())):
		return false
	case e.refilling() && theirs.before(e.votingLog()):
		return false
	case theirs.before(e.log.last): // it can't win, but has given up the leader too, and so would now vote for this one
		e.outrun.candidate, e.outrun.at = from, now
		e.search.hasten(now + e.stagger(now))
	case !poll || precedes(e.name.Partition, from, e.name.Replica): // of two that poll each other at once, the later in turn gives way
		e.search.giveWay(now + 2*e.host.Delay())
	case theirs == e.log.last && sendersTerm(m) == e.term && len(e.unsynced) == 0 && e.mayCampaign(v) && e.host.MayLead():
		return !e.search.insist(now)
	}
	return true
}

// hearVote notes what a voter's last leader must be left.
func (e *election) hearVote(now, leaseLeft time.Duration) {
	e.firstMoment = max(e.firstMoment, now+leaseLeft)
}

// win returns which moments the new leader may mint for. Any lease rests on one of those who voted for it.
func (e *election) win(now time.Duration) budget.Takeover {
	e.hearVote(now, e.grant.left(now))
	e.grant.release(now)
	return budget.Takeover{At: now, First: e.firstMoment}
}

// peerChanged takes news of the node of one of the replica's contacts.
func (e *election) peerChanged(now time.Duration, replica uint64, was, is Peer) {
	if replica == e.grant.deferredFrom { // nothing may be heard from a run that has ended
		e.grant.deferred = nil
	}
	restarted := was.Boot != 0 && was.Boot != is.Boot
	if replica == e.grant.leader && (restarted || was.Boot != 0 && !is.Alive) {
		e.grant.abandon(max(now, is.LeaseEnds))
	}
	if restarted && e.follows(replica) {
		e.forgetLeader()
	}
}

func (e *election) requests(onlyBadLink bool) *transferRequests {
	if onlyBadLink {
		return &e.forBadLink
	}
	return &e.forSilence
}

func (e *election) requestTransfer(now time.Duration, from uint64, onlyBadLink bool, v *recovery) {
	requests := e.requests(onlyBadLink)
	if e.leader == 0 || from != 0 && from != e.leader || now < requests.next || !e.eligible(v) || !e.host.MayLead() {
		return
	}
	requests.next = now + transferRequestInterval + e.host.Delay()
	e.forBadLink.tenureEnds = now + badLinkTenure // after silence too, or a bad link would send the leadership back to the silent node
	if onlyBadLink {                              // Raft's own request has no room for the reason
		request := &wire.RaftMessage{Type: int32(raftpb.MsgTransferLeader), Term: e.term, OnlyBadLink: true}
		e.contacts.send(e.leader, &wire.PeerMessage{Kind: &wire.PeerMessage_Raft{Raft: request}})
		return
	}
	e.forSilence.tenureEnds = now + requestedTenure
	e.raft.TransferLeader(e.name.Replica)
}

// renewGrant notes a leader's message that Raft is about to accept.
// An uninitialized replica grants nothing, since a split may put another in its place.
func (e *election) renewGrant(now time.Duration, from uint64, m *wire.RaftMessage) {
	if e.state == nil {
		return
	}
	if !e.grant.covers(from, m) && m.Term >= e.raft.BasicStatus().GetTerm() {
		e.grant.renew(now, from, m)
	}
	if raftpb.MessageType(m.Type) == raftpb.MsgTimeoutNow && e.grant.covers(from, m) {
		e.grant.release(now)
	}
}

// bound reports whether a leader whose node is alive may be counting on this replica.
func (e *election) bound() bool {
	leader := e.contacts.find(e.grant.leader)
	return leader != nil && e.alive(leader)
}

// deferToLeader holds back a message that would make this replica desert a leader who may be
// counting on it, and reports whether it did. The leader is told of the later term, and steps down.
func (e *election) deferToLeader(now time.Duration, from uint64, m *wire.RaftMessage) bool {
	term := sendersTerm(m)
	if term <= e.grant.term || fromLeader(raftpb.MessageType(m.Type)) || !e.bound() {
		return false
	}
	if from == e.grant.leader || e.grant.namesTransferee(m) {
		e.grant.release(now)
		return false
	}
	e.grant.deferredFrom, e.grant.deferred = from, m
	e.contacts.send(e.grant.leader, &wire.PeerMessage{Kind: &wire.PeerMessage_RecoveryRequest{RecoveryRequest: &wire.RecoveryRequest{LaterTerm: term}}})
	return true
}

// hearNotLeading takes a replica's word that it doesn't lead, in that term or any earlier.
// It returns the message that was deferred until then, if there is one.
func (e *election) hearNotLeading(now time.Duration, from, term uint64) (deferredFrom uint64, deferred *wire.RaftMessage) {
	if e.follows(from) && term >= e.raft.BasicStatus().GetTerm() {
		e.forgetLeader()
	}
	if from == e.grant.leader && term >= e.grant.term {
		e.grant.release(now)
		deferred, e.grant.deferred = e.grant.deferred, nil
	}
	return e.grant.deferredFrom, deferred
}

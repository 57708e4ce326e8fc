package replica

import (
	"math"
	"slices"
	"time"

	"heatsink/internal/rpc/wire"
)

// A recovery request asks a replica what it knows of the group. One that is recovering depends on the
// responses (recovery.go). Any other asks too when it knows no leader, since it may have been removed.

// An asker is owed a response, even if it has been removed by then and is no longer a contact.
type asker struct {
	*wire.Member
	nonce uint64
}

// maxAskers is a few requests from each member; they ask again.
const maxAskers = 16

// beginRecovery also holds back a replica that knows no descriptor. Were that one to write
// anything and then restart, it would know nobody to ask whether it is still a member.
func (r *Replica) beginRecovery() {
	if !r.remembersAll() {
		r.recovery = newRecovery(r.name.Replica, r.host, r.host.Rand().Uint64()|1)
	}
}

// remembersAll reports whether the disk has forgotten nothing since the replica was conceived, or since it last recovered.
// With a seal still on the disk only an operator can have said so, and that word must wait (seal.go).
func (r *Replica) remembersAll() bool {
	desc := r.Descriptor()
	return desc != nil && r.log.record.Seal == nil && (r.host.Remembers(desc.Member(r.name.Replica).GetBoot()) || r.host.Remembers(r.log.record.RecoveredIn))
}

// Recovered reports whether nothing that the disk may have forgotten can matter any more.
func (r *Replica) Recovered() bool { return r.recovery == nil }

// Wait says what keeps the replica from taking part.
func (r *Replica) Wait() Wait {
	w := r.recovery.wait(r.Descriptor())
	switch {
	case w.For != "":
	case r.state == nil:
		w.For = "a snapshot"
	case r.election.leader == 0 && r.log.last.before(r.recovery.floor(r.Descriptor())):
		w.For, w.Recovering = r.recovery.waitForFloor(r.Descriptor()), true
	}
	return w
}

// HearControl takes the newest descriptor that control knows of. Only if control has vouched
// for it to this run is that its word that the partition has no other voters.
func (r *Replica) HearControl(now time.Duration, desc *wire.Descriptor, vouched bool) {
	if !r.Prove(desc) && r.recovery.blocks() {
		r.recovery.recordControl(desc, vouched)
		r.election.search.restart(now)
	}
}

func (r *Replica) ask(of uint64) {
	request := &wire.RecoveryRequest{Applied: r.lastApplied()}
	if d := r.Descriptor(); d != nil {
		request.Desc = &wire.Descriptor{Table: d.Table, Id: d.Id, First: d.First, Last: d.Last, Generation: d.Generation}
	}
	if r.recovery != nil {
		request.Nonce, request.Seal = r.recovery.nonce, r.recovery.sealFor(of)
	}
	r.contacts.send(of, &wire.PeerMessage{Kind: &wire.PeerMessage_RecoveryRequest{RecoveryRequest: request}})
}

// askAll asks even those who have answered. A later response is as good as an
// earlier one, and lowers a floor that rested on entries since lost in a power cut.
func (r *Replica) askAll() {
	for m := range r.Contacts {
		if r.alive(m) || r.recovery.blocks() && r.host.Peer(m.Address).Alive {
			r.ask(m.Replica)
		}
	}
}

func (r *Replica) receiveRequest(now time.Duration, from uint64, q *wire.RecoveryRequest) {
	if r.lead != nil && q.LaterTerm > r.term {
		r.adoptTerm(q.LaterTerm)
		r.election.search.restart(now + candidateGrace + 2*r.host.Delay()) // the asker is about to vote for that term's candidate
	} else {
		r.election.hearApplied(q.Applied)
	}
	if slices.ContainsFunc(r.askers, func(a asker) bool { return a.Replica == from && a.nonce == q.Nonce }) {
		return // the heartbeats that it would set off bring more requests, and so on
	}
	if m := r.contacts.find(from); m != nil && len(r.askers) < maxAskers {
		r.askers = append(r.askers, asker{m, q.Nonce})
	}
	r.hearSeeker(now, from)
}

// respond runs at the end of a Flush, when the log holds all that Raft does.
func (r *Replica) respond(now time.Duration) {
	applied := r.state.GetApplied()
	if r.raft.HasReady() || applied < r.commit && applied < r.log.lastMembership {
		return // the descriptor may be about to change, and with it the voters
	}
	for _, a := range r.askers {
		response := &wire.RecoveryResponse{Nonce: a.nonce, Desc: r.Descriptor(), Term: r.term, Leading: r.lead != nil, Applied: r.lastApplied(), Vouches: !r.recovery.blocks()}
		// A learner can't campaign, so a floor at its log might be one that nobody can reach.
		// Until it knows itself a voter, the old voters hold whatever it helped to commit.
		if r.state.GetDesc().Member(r.name.Replica).Votes() || r.refilling() {
			last := r.votingLog()
			response.LastTerm, response.LastIndex = last.term, last.index
		}
		if f := r.lead.follower(a.Replica); f != nil {
			response.MatchIndex = f.match
			response.MatchTerm, _ = r.log.Term(f.match) // zero if cut off
		}
		response.SealIntact = r.sealIntact(now, a)
		r.sendResponse(a.Member, response)
	}
	r.askers = nil
}

func (r *Replica) sendResponse(to *wire.Member, response *wire.RecoveryResponse) {
	r.contacts.sendTo(to, &wire.PeerMessage{Kind: &wire.PeerMessage_RecoveryResponse{RecoveryResponse: response}})
}

func (r *Replica) receiveResponse(now time.Duration, from uint64, response *wire.RecoveryResponse) {
	if r.Prove(response.Desc) {
		r.election.forgetLeader() // if it must split first, it then asks again
		return
	}
	if response.Desc == nil || removes(response.Desc, from) { // it has no descriptor if even its tombstone has gone
		r.hearNotLeading(now, from, math.MaxUint64)
	} else if !response.Leading {
		r.hearNotLeading(now, from, response.Term)
	}
	r.election.hearApplied(response.Applied)
	known := r.Descriptor()
	if r.state == nil && response.Desc.Member(r.name.Replica) != nil {
		r.log.record.Heard = newer(r.log.record.Heard, response.Desc)
	}
	if r.recovery == nil || response.Nonce != r.recovery.nonce {
		return
	}
	if response.SealIntact {
		r.recovery = nil
		r.noteRecovered()
		r.Reconsider(now)
		return
	}
	r.recovery.record(known, from, response, r.lead != nil)
	if desc := r.Descriptor(); desc.GetGeneration() > known.GetGeneration() && r.recovery.blocks() {
		for _, m := range r.recovery.silent(desc) {
			r.ask(m.Replica)
		}
	}
	r.concludeRecovery(now)
}

// concludeRecovery lets the replica take part, if it has heard enough.
func (r *Replica) concludeRecovery(now time.Duration) {
	holds := func(entry position) bool {
		term, err := r.log.Term(entry.index)
		return entry.index <= r.commit || err == nil && term == entry.term
	}
	reviewSeal(r, now)
	switch {
	case r.recovery != nil && r.remembersAll():
		r.recovery = nil
	case r.recovery != nil && r.state == nil && r.log.record.Heard != nil && r.owner.Newborn(r.log.record.Heard):
		r.recovery, r.log.record.RecoveredIn = nil, r.host.Self().Boot
	case r.recovery.blocks():
		term, ok := r.recovery.conclude(r.Descriptor(), holds)
		if !ok {
			return
		}
		r.adoptTerm(term)
	default:
		return
	}
	r.election.searchInTurn(now)
}

// endRecovery is for a replica that has a leader, or is one.
func (r *Replica) endRecovery() {
	if r.state != nil && r.recovery.endsAt(r.Descriptor(), position{r.state.AppliedTerm, r.state.Applied}) {
		r.recovery = nil
		r.noteRecovered()
	}
}

// noteRecovered syncs, so that the next run needn't recover again.
func (c *core) noteRecovered() {
	c.log.record.RecoveredIn, c.log.record.Seal = c.host.Self().Boot, nil
	c.log.saveRecord(c.host.Batch())
	c.host.Sync()
}

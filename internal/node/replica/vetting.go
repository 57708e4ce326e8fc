package replica

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/rpc/wire"
)

// vetting makes a replica safe even if its disk is an old copy.
//
// Nothing on a disk can show that it is the latest, so we don't try to tell. We ask
// what the replica might have promised in a life that it has forgotten. It took a
// second voter to make any promise count, so all of them are asked:
//
//   - A vote. The candidate still has that term. The replica adopts the highest term
//     that it hears of, and votes only in later ones.
//   - An entry. The other half of the majority still holds it. The best log that it
//     hears of is its floor: it helps to elect nobody whose log is worse, itself included.
//   - A leader may believe it to hold more than it does. Only a new term makes a leader
//     forget that, so in this one case the replica starts one.
//
// Vetting ends when the replica's own log reaches the floor. The price is that a replica
// which restarts while another voter is down must wait: that one may hold the only
// evidence. A voter whose store is known to be gone has none to give, but one must be left:
// if all are gone, the group has either ended or gone on with members that this disk never knew.
// It may have done so anyway. So the new store at a voter's address is asked in its place,
// and until vetting ends the replica heeds nobody who hasn't testified. Any of them may name
// a newer descriptor, whose voters are then the witnesses. If one of them knows nothing of the
// group at all, it may be the very one that knew of a move, and control is asked as well.
type vetting struct {
	nonce       uint64
	heard       *wire.Descriptor // the newest in any testimony; its voters are the witnesses
	testimonies map[uint64]*wire.Testimony
	vouched     bool   // control has given its descriptor
	passed      bool   // every witness has testified
	spentTerm   uint64 // the last in which it may already have voted
}

type inquiry struct{ from, nonce uint64 }

// maxInquiries is a few from each member; they are asked again.
const maxInquiries = 16

// beginVetting also holds back a replica that knows no descriptor. Were that one to write
// anything and then restart, it would know nobody to ask whether it is still a member.
func (r *Replica) beginVetting() {
	if desc := r.Descriptor(); desc == nil || !r.conceivedInThisRun(desc) {
		r.vetting = &vetting{nonce: r.host.Rand().Uint64() | 1, testimonies: map[uint64]*wire.Testimony{}}
	}
}

func (r *Replica) conceivedInThisRun(desc *wire.Descriptor) bool {
	self := r.host.Self()
	return self.Boot == self.Store || desc.Member(r.id).GetBoot() == self.Boot
}

// vetted reports whether the replica may take part in Raft.
func (r *Replica) vetted() bool { return r.vetting == nil || r.vetting.passed }

// WaitingFor says why the replica can't take part yet, or returns "".
func (r *Replica) WaitingFor() string {
	var addresses []string
	for _, m := range r.silentWitnesses() {
		addresses = append(addresses, m.Address)
	}
	switch {
	case len(addresses) > 0:
		return fmt.Sprintf("word from %s, to rule out that this disk is an old copy", strings.Join(addresses, " and "))
	case r.NeedsControl():
		return "word from control, since another voter has lost all knowledge of the partition"
	case !r.vetted() && r.state != nil:
		return "word from the voters that have replaced those it knew, if any have"
	case r.state == nil:
		return "a snapshot"
	}
	return ""
}

// Waiting reports whether the replica has yet to be vetted, unless all those whom it would ask are gone.
func (r *Replica) Waiting() bool {
	return !r.vetted() && (r.Descriptor() == nil || len(r.witnesses()) > 0)
}

// NeedsControl reports whether the replica can't be vetted until it is given control's descriptor.
func (r *Replica) NeedsControl() bool {
	return !r.vetted() && !r.vetting.vouched && slices.ContainsFunc(r.Descriptor().GetMembers(), func(m *wire.Member) bool {
		t := r.vetting.testimonies[m.Replica]
		return m.Votes() && t != nil && t.Desc == nil && !r.host.Lost(m.Store)
	})
}

// Vouch takes the newest descriptor that control knows of.
func (r *Replica) Vouch(now time.Duration, desc *wire.Descriptor) {
	if r.Prove(desc) || r.vetted() {
		return
	}
	if r.vetting.vouched = true; desc.Member(r.id) != nil {
		r.vetting.heard = newer(r.vetting.heard, desc)
	}
	r.restartSearch(now, 0)
}

func (r *Replica) witnesses() (witnesses []*wire.Member) {
	for _, m := range r.Descriptor().GetMembers() {
		if m.Replica != r.id && m.Votes() && !r.gone(m) {
			witnesses = append(witnesses, m)
		}
	}
	return witnesses
}

func (r *Replica) silentWitnesses() []*wire.Member {
	if r.vetted() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(r.Descriptor().GetMembers()), func(m *wire.Member) bool {
		return !m.Votes() || m.Address == r.host.Self().Address || r.host.Lost(m.Store) || r.vetting.testimonies[m.Replica] != nil
	})
}

// floor is the position that a candidate's log must reach for this replica to vote for it.
func (r *Replica) floor() (floor position) {
	if r.vetting == nil {
		return floor
	}
	for _, m := range r.witnesses() {
		t := r.vetting.testimonies[m.Replica]
		if last := (position{t.GetLastTerm(), t.GetLastIndex()}); floor.before(last) {
			floor = last
		}
	}
	return floor
}

func (r *Replica) inquire(of uint64) {
	inquiry := &wire.Inquiry{Applied: &wire.LogPosition{Term: r.state.GetAppliedTerm(), Index: r.state.GetApplied()}}
	if r.vetting != nil {
		inquiry.Nonce = r.vetting.nonce
	}
	r.send(of, &wire.PeerMessage{Kind: &wire.PeerMessage_Inquiry{Inquiry: inquiry}})
}

// inquireOfAll asks even those who have testified. A later testimony is as good as an
// earlier one, and lowers a floor that rested on entries since lost in a power cut.
func (r *Replica) inquireOfAll() {
	for m := range r.Contacts {
		if r.alive(m) || !r.vetted() && r.host.Peer(m.Address).Alive {
			r.inquire(m.Replica)
		}
	}
}

func (r *Replica) receiveInquiry(now time.Duration, from uint64, q *wire.Inquiry) {
	if r.lead != nil && q.LaterTerm > r.term {
		r.adoptTerm(q.LaterTerm)
		r.restartSearch(now, candidateGrace) // the asker is about to vote for that term's candidate
	} else if r.leader == 0 {
		r.learnEndOfMove(q.Applied)
	}
	if slices.Contains(r.inquiries, inquiry{from, q.Nonce}) {
		return // the heartbeats that it would set off bring more inquiries, and so on
	}
	if len(r.inquiries) < maxInquiries {
		r.inquiries = append(r.inquiries, inquiry{from, q.Nonce})
	}
	r.hearSeeker(now, from)
}

// testify answers inquiries. It runs at the end of a Flush, when the log holds all that Raft does.
func (r *Replica) testify() {
	applied := r.state.GetApplied()
	if r.raft.HasReady() || applied < r.commit && applied < r.log.lastMembership {
		return // the descriptor may be about to change, and with it the witnesses
	}
	for _, q := range r.inquiries {
		t := &wire.Testimony{Nonce: q.nonce, Desc: r.Descriptor(), Term: r.term, Leading: r.lead != nil}
		// A learner can't campaign, so a floor at its log might be one that nobody can reach.
		// Until it knows itself a voter, the old voters hold whatever it helped to commit.
		if r.state.GetDesc().Member(r.id).Votes() {
			t.LastTerm, t.LastIndex = r.log.last.term, r.log.last.index
		}
		if f := r.lead.follower(q.from); f != nil {
			t.MatchIndex = f.match
			t.MatchTerm, _ = r.log.Term(f.match) // zero if cut off
		}
		r.sendTestimony(q.from, t)
	}
	r.inquiries = nil
}

func (r *Replica) sendTestimony(to uint64, t *wire.Testimony) {
	r.send(to, &wire.PeerMessage{Kind: &wire.PeerMessage_Testimony{Testimony: t}})
}

func (r *Replica) receiveTestimony(now time.Duration, from uint64, t *wire.Testimony) {
	if r.Prove(t.Desc) {
		r.forgetLeader() // if it must split first, it then asks again
		return
	}
	if from == r.leader && !t.Leading && (t.Term >= r.term || removes(t.Desc, from)) {
		r.release(now)
	}
	known := r.Descriptor()
	if r.state == nil && t.Desc.Member(r.id) != nil {
		r.log.record.Heard = newer(r.log.record.Heard, t.Desc)
	}
	v := r.vetting
	if v == nil || t.Nonce != v.nonce {
		return
	}
	first := v.testimonies[from] == nil
	v.testimonies[from] = t
	if t.Desc.Member(r.id) != nil {
		v.heard = newer(v.heard, t.Desc)
	}
	news := r.Descriptor().GetGeneration() > known.GetGeneration()
	if (first || news) && r.lead == nil {
		v.passed = false // the witnesses that it passed with may not have been the right ones
	}
	if news {
		for _, m := range r.silentWitnesses() {
			r.inquire(m.Replica)
		}
	}
	r.concludeVetting(now)
}

// concludeVetting lets the replica take part, if every witness has been heard.
func (r *Replica) concludeVetting(now time.Duration) {
	v, desc := r.vetting, r.Descriptor()
	switch {
	case r.vetted() || desc == nil:
		return
	case r.conceivedInThisRun(desc):
		r.vetting = nil
	case len(r.silentWitnesses()) > 0 || len(r.witnesses()) == 0 || r.NeedsControl():
		return
	default:
		var term uint64
		for _, t := range v.testimonies {
			v.spentTerm = max(v.spentTerm, t.Term)
			if t.Leading && r.misremembered(t) {
				term = max(term, t.Term+1)
			}
		}
		r.adoptTerm(max(term, v.spentTerm))
		v.passed = true
	}
	r.restartSearch(now, r.stagger())
}

// misremembered reports whether a leader believes this replica to hold an entry that it doesn't.
// Such a leader would never send it again, and would tell the replica to apply what it has in its place.
func (r *Replica) misremembered(t *wire.Testimony) bool {
	if t.MatchIndex <= r.commit {
		return false
	}
	term, err := r.log.Term(t.MatchIndex)
	return err != nil || term != t.MatchTerm
}

// adoptTerm moves the replica to a term, if that is later than its own, as a follower of nobody.
func (r *Replica) adoptTerm(term uint64) {
	if term > r.raft.BasicStatus().GetTerm() {
		r.step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(raft.LocalAppendThread), Term: &term})
	}
}

// finishVetting drops the floor once the replica's own log has passed it and can't fall back.
func (r *Replica) finishVetting() {
	v := r.vetting
	if v == nil || !v.passed || r.state == nil || r.leader == 0 || r.state.AppliedTerm < v.spentTerm {
		return
	}
	// It holds an entry of the spent term or a later one, so it would refuse that term's other candidates.
	if applied := (position{r.state.AppliedTerm, r.state.Applied}); !applied.before(r.floor()) {
		r.vetting = nil
	}
}

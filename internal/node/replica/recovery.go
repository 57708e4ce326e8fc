package replica

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"heatsink/internal/node/merge"
	"heatsink/internal/rpc/wire"
)

// A recovery makes a replica safe even if its disk is an old copy.
//
// It asks what the replica might have promised, and forgotten. No promise counted until a
// second voter had a part in it, so every other voter must answer before the replica takes part:
//
//   - A vote. The candidate still has that term. The replica adopts the highest term
//     that it hears of, and votes only in later ones.
//   - An entry. The other half of the majority still holds it. The best log that it
//     hears of is its floor: it helps to elect nobody whose log is worse, itself included.
//   - A leader may believe it to hold more than it does. Only a new term makes a leader
//     forget that, so in this one case the replica starts one.
//
// The recovery ends when the replica's own log reaches the floor. Its price is that
// it waits for a voter that is down, since that one may hold the only evidence. A seal spares it that (seal.go).
//
// An old disk also has an old list of voters, and the group may have moved on to others:
//
//   - Any response may name a newer descriptor. Then that one's voters must answer too.
//   - A replica that hasn't answered is not heeded, but asked: it may be such a newcomer.
//   - If a voter's node has lost its disk, the new store at that address answers in its place.
//   - A move takes only two of the old voters, and this replica may have been one. If another
//     is lost, empty or itself still asking, that may have been the second, and control's
//     descriptor is needed as well. No move follows a merge's freeze.
//   - At least one of the other voters must still have its disk.
//
// A voter that has lost its disk may have held the only other copy of an entry. Unless the group had already
// begun to refill it, or an operator has declared it lost, only an operator's word for this disk ends the wait.
// One that had answered before it lost its disk is not waited for, but its log still sets the floor.
//
// A nil *recovery is one that has ended, or was never needed. The methods take the
// newest descriptor that the replica knows.
type recovery struct {
	replica uint64
	nodes   Neighbourhood
	nonce   uint64

	responses    map[uint64]*wire.RecoveryResponse // the latest from each replica
	heard        *wire.Descriptor                  // the newest in any of them, or from control
	heardControl bool
	answered     bool   // by everyone who must
	spentTerm    uint64 // the last in which the replica may already have voted

	seal       *wire.Seal    // on the disk, as this run began
	sealLapses time.Duration // zero once that can be confirmed to no other run
}

func newRecovery(replica uint64, nodes Neighbourhood, nonce uint64) *recovery {
	return &recovery{replica: replica, nodes: nodes, nonce: nonce, responses: map[uint64]*wire.RecoveryResponse{}}
}

// blocks reports whether the replica must stay out of Raft.
func (v *recovery) blocks() bool { return v != nil && !v.answered }

// heeds reports whether Raft's messages from another replica may be looked at.
func (v *recovery) heeds(from uint64) bool { return v == nil || v.responses[from] != nil }

// record takes a response that bears the nonce. One from a new replica, or with a newer descriptor,
// shows that those who have answered may not have been the right ones. A leader has no such doubt.
func (v *recovery) record(desc *wire.Descriptor, from uint64, response *wire.RecoveryResponse, leading bool) {
	first := v.responses[from] == nil
	if first || !response.OtherStore { // what a store said before it was lost still holds
		v.responses[from] = response
	}
	v.hear(response.Desc)
	if (first || v.heard.GetGeneration() > desc.GetGeneration()) && !leading {
		v.answered = false
	}
}

func (v *recovery) recordControl(desc *wire.Descriptor, vouched bool) {
	v.heardControl = v.heardControl || vouched
	v.hear(desc)
}

func (v *recovery) hear(desc *wire.Descriptor) {
	if desc.Member(v.replica) != nil {
		v.heard = newer(v.heard, desc)
	}
}

// conclude lets the replica take part, if everyone has answered, and returns the term that it must move to.
func (v *recovery) conclude(desc *wire.Descriptor, holds func(position) bool) (term uint64, ok bool) {
	if len(v.silent(desc)) > 0 || len(v.sources(desc)) == 0 || v.needsControl(desc) || v.emptied(desc) != nil {
		return 0, false
	}
	for _, response := range v.responses {
		v.spentTerm = max(v.spentTerm, response.Term)
		// Such a leader would never send the entry again, and would have the replica apply what it has in its place.
		if response.Leading && !holds(position{response.MatchTerm, response.MatchIndex}) {
			term = max(term, response.Term+1)
		}
	}
	v.answered = true
	return max(term, v.spentTerm), true
}

// mayVoteIn reports whether the replica is sure not to have voted in the term.
func (v *recovery) mayVoteIn(term uint64) bool { return v == nil || term > v.spentTerm }

// floor is the position that a candidate's log must reach for the replica to vote for it.
func (v *recovery) floor(desc *wire.Descriptor) position {
	floor, _ := v.bestLog(desc.GetMembers())
	return floor
}

// bestLog returns the best log that any of the other voters among these has told of, and whose it is.
func (v *recovery) bestLog(members []*wire.Member) (best position, holder *wire.Member) {
	if v == nil {
		return best, nil
	}
	for _, m := range members {
		response := v.responses[m.Replica]
		if last := (position{response.GetLastTerm(), response.GetLastIndex()}); best.before(last) && v.mustAnswer(m) {
			best, holder = last, m
		}
	}
	return best, holder
}

// waitForFloor says what a replica waits for that has no leader, and whose log is below the floor.
func (v *recovery) waitForFloor(desc *wire.Descriptor) string {
	floor, holder := v.bestLog(desc.GetMembers())
	if left, _ := v.bestLog(v.sources(desc)); left.before(floor) {
		return fmt.Sprintf("an operator's word, since %s has lost its disk, and with it entries that this one may have lost too", holder.Address)
	}
	return "a leader with the entries that another voter has told of, and that this disk may have lost"
}

// endsAt reports whether a replica that has applied this entry needs the recovery no more. Its own
// log then enforces the floor and, being of the spent term or later, refuses that term's other candidates.
func (v *recovery) endsAt(desc *wire.Descriptor, applied position) bool {
	return v != nil && v.answered && applied.term >= v.spentTerm && !applied.before(v.floor(desc))
}

// sources returns the other voters whose stores still exist, as far as is known.
func (v *recovery) sources(desc *wire.Descriptor) (sources []*wire.Member) {
	for _, m := range desc.GetMembers() {
		if store := v.nodes.Peer(m.Address).Store; v.mustAnswer(m) && (store == 0 || store == m.Store) {
			sources = append(sources, m)
		}
	}
	return sources
}

func (v *recovery) mustAnswer(m *wire.Member) bool {
	return m.Votes() && m.Address != v.nodes.Self().Address && (!v.nodes.Lost(m.Store) || v.mayConfirmSeal(m))
}

// silent returns the voters that have yet to answer.
func (v *recovery) silent(desc *wire.Descriptor) []*wire.Member {
	return slices.DeleteFunc(slices.Clone(desc.GetMembers()), func(m *wire.Member) bool {
		return !v.mustAnswer(m) || v.responses[m.Replica] != nil
	})
}

// emptied returns a voter whose disk is gone, and may have taken with it the evidence of an entry. One whose refill has
// been logged took none: that entry was committed without it, so its two holders had all that came before, and all since.
func (v *recovery) emptied(desc *wire.Descriptor) *wire.Member {
	if merge.Frozen(desc) { // nothing takes effect after a freeze
		return nil
	}
	for _, m := range desc.GetMembers() {
		if v.mustAnswer(m) && v.responses[m.Replica].GetOtherStore() && !desc.Refilling(m) {
			return m
		}
	}
	return nil
}

func (v *recovery) needsControl(desc *wire.Descriptor) bool {
	return !v.heardControl && !merge.Frozen(desc) && slices.ContainsFunc(desc.GetMembers(), func(m *wire.Member) bool {
		return m.Votes() && m.Replica != v.replica && v.mayHaveForgotten(m)
	})
}

// mayHaveForgotten is false of a voter whose answer is still awaited.
func (v *recovery) mayHaveForgotten(m *wire.Member) bool {
	if response := v.responses[m.Replica]; response != nil {
		return !response.Vouches
	}
	return v.nodes.Lost(m.Store)
}

// A Wait says why a replica can't take part yet. The zero Wait is that of one that can.
type Wait struct {
	For string // in an operator's words
	// Asking is true until it has heard from all who could remind it of what it may have forgotten.
	Asking bool
	// Recovering is false if all those whom it would ask are gone: it has most likely been removed.
	Recovering bool
	// NeedsControl asks for control's descriptor; see HearControl.
	NeedsControl bool
}

func (v *recovery) wait(desc *wire.Descriptor) (w Wait) {
	if !v.blocks() {
		return w
	}
	w = Wait{Asking: true, Recovering: desc == nil || len(v.sources(desc)) > 0, NeedsControl: v.needsControl(desc)}
	var addresses []string
	for _, m := range v.silent(desc) {
		addresses = append(addresses, m.Address)
	}
	switch {
	case len(addresses) > 0:
		w.For = fmt.Sprintf("word from %s, to rule out that this disk is an old copy", strings.Join(addresses, " and "))
	case w.NeedsControl:
		w.For = "word from control, since another voter too may have forgotten that the partition has moved"
	case w.Recovering && v.emptied(desc) != nil:
		w.For = fmt.Sprintf("an operator's word, since %s has lost its disk, and nobody else can rule out that this one is an old copy", v.emptied(desc).Address)
	case desc != nil:
		w.For = "word from the voters that have replaced those it knew, if any have"
	}
	return w
}

package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"heatsink/internal/rpc/wire"
)

// A seal lets a replica count at once after a planned reboot, though a voter is down.
//
// It is a random number that one other voter, its holder, draws and keeps in memory. The node gives up its mark and
// then writes the number last of all, so a disk that has it has all that the run promised. A later run can take part
// only by showing it to the holder, or by asking all the voters. The holder hears of that run either way, and so
// confirms the seal only to the first that comes.
//
// That holds while the group is steady: both are plain voters, and it doesn't split or merge. Until then every majority
// includes one of the two, so whatever ends that is in the log of one. journal/seals.md has the whole argument.
//
// An operator's word would let a run take part unheard by a holder that is cut off. So it has no effect on a replica
// with a seal on its disk until the holder has answered, or the seal must have lapsed.

// sealLife is longer than a reboot. Whoever waits for a seal to lapse adds sealSlack, since clocks differ in rate.
const sealLife, sealSlack = 30 * time.Minute, time.Minute

// seals are all dropped when the replica applies a split or a merge, or skips entries that may hold one.
type seals struct {
	offered *wire.Seal // to this run, to write as it ends
	held    []heldSeal // for others, at most one for an address
}

type heldSeal struct {
	address string
	number  uint64
	lapses  time.Duration
	asker   uint64 // the boot ID of the run that asked for it
	heir    uint64 // that of the first other run to be heard from, or zero
	nonce   uint64 // of the heir's recovery, once it has shown the number
}

// AskForSeal asks the other voters to hold a seal, unless one does. It reports whether an answer is worth waiting for.
func AskForSeal(r *Replica) (asked bool) {
	if !r.Recovered() || r.steadyWith(r.seals.offered.GetHolder(), r.state.GetApplied()) {
		return false
	}
	r.seals.offered = nil // if there was one, its holder is being moved
	// A change of voters soon ends, and then the newcomer can hold one.
	asked = r.state != nil && r.election.leader != 0 && memberAs(r.state.Desc, wire.Member_INCOMING) != nil
	for m := range r.Contacts {
		if r.alive(m) && r.steadyWith(m.Replica, r.state.GetApplied()) {
			request := &wire.SealRequest{Generation: r.state.Desc.Generation}
			r.contacts.sendTo(m, &wire.PeerMessage{Kind: &wire.PeerMessage_SealRequest{SealRequest: request}})
			asked = true
		}
	}
	return asked
}

// Seal writes the replica's seal, and reports whether it has one. The node must have given up its mark, and the replica must never be used again.
func Seal(r *Replica) bool {
	if !r.steadyWith(r.seals.offered.GetHolder(), r.log.last.index) {
		return false
	}
	r.log.record.Seal = r.seals.offered
	r.log.saveRecord(r.host.Batch())
	return true
}

// DropSeals breaks those that the replica holds for others.
func DropSeals(r *Replica) { r.seals.held = nil }

// offerSeal gives a run the same number however often it asks, so that it may take any of the answers.
func (c *core) offerSeal(now time.Duration, to *wire.Identity) *wire.PeerMessage {
	if c.seals.heldFor(to.Address) == nil {
		c.seals.held = append(c.seals.held, heldSeal{address: to.Address, asker: to.Boot, number: c.host.Rand().Uint64() | 1, lapses: now + sealLife})
	}
	offer := &wire.SealOffer{Generation: c.state.Desc.Generation, Number: c.seals.heldFor(to.Address).number, Boot: to.Boot}
	return &wire.PeerMessage{Kind: &wire.PeerMessage_SealOffer{SealOffer: offer}}
}

// takeSeal makes the first voter that answers the holder. The others' numbers reach no disk.
func (c *core) takeSeal(from uint64, offer *wire.SealOffer) {
	if c.seals.offered == nil && offer.Boot == c.host.Self().Boot && offer.Generation == c.state.GetDesc().GetGeneration() {
		c.seals.offered = &wire.Seal{Holder: from, Number: offer.Number}
	}
}

// sealFor returns the number that a recovery request to that replica should bear, or zero.
func (v *recovery) sealFor(replica uint64) uint64 {
	if v.seal.GetHolder() != replica {
		return 0
	}
	return v.seal.GetNumber()
}

// awaitSealHolder is for a replica that has just been loaded. Any seal on its disk was drawn before now.
func awaitSealHolder(r *Replica, now time.Duration) {
	if seal := r.log.record.Seal; seal != nil {
		r.recovery.seal, r.recovery.sealLapses = seal, now+sealLife+sealSlack
	}
}

// SealLapses returns until when the replica waits for its seal's holder whatever an operator says, or zero.
func SealLapses(r *Replica) time.Duration {
	if r.recovery == nil {
		return 0
	}
	return r.recovery.sealLapses
}

// mayConfirmSeal reports whether a member might still tell another run that a copy of the sealed disk is the latest.
func (v *recovery) mayConfirmSeal(m *wire.Member) bool {
	return v.sealLapses != 0 && m.Votes() && m.Replica == v.seal.Holder && v.responses[m.Replica] == nil
}

// reviewSeal takes the seal off the disk once nobody would confirm it to another run.
func reviewSeal(r *Replica, now time.Duration) {
	if v := r.recovery; SealLapses(r) != 0 && (now >= v.sealLapses || !v.mayConfirmSeal(r.Descriptor().Member(v.seal.Holder))) {
		v.sealLapses, r.log.record.Seal = 0, nil
		r.log.saveRecord(r.host.Batch())
	}
}

func (s *seals) heldFor(address string) *heldSeal {
	for i := range s.held {
		if s.held[i].address == address {
			return &s.held[i]
		}
	}
	return nil
}

// hear takes every message. Only the first new run at a seal's address can show it, and a second breaks it.
// So does the first, by asking for a seal of its own.
func (s *seals) hear(from *wire.Identity, m *wire.PeerMessage) {
	held := s.heldFor(from.Address)
	if held == nil || held.heir == 0 && from.Boot == held.asker {
		return
	}
	held.heir = cmp.Or(held.heir, from.Boot)
	if from.Boot != held.heir || m.GetSealRequest() != nil {
		s.held = slices.DeleteFunc(s.held, func(h heldSeal) bool { return h.address == from.Address })
	} else if request := m.GetRecoveryRequest(); request.GetSeal() == held.number {
		held.nonce = request.Nonce
	}
}

// sealIntact reports whether the asker has shown a seal that is still good. The log must hold all that Raft does.
func (c *core) sealIntact(now time.Duration, a asker) bool {
	held := c.seals.heldFor(a.Address)
	if held == nil || held.nonce == 0 || held.nonce != a.nonce || now >= held.lapses {
		return false
	}
	if c.host.Lost(c.host.Self().Store) { // no recovery asks such a voter
		return false
	}
	mayBeCommitted := c.log.last.index
	if c.raft.BasicStatus().RaftState == raft.StateLeader && c.state.AppliedTerm == c.term { // nobody can have replaced it without the asker
		mayBeCommitted = c.commit
	}
	return c.steadyWith(a.Replica, mayBeCommitted)
}

// needsSeal reports whether the group is about to need a seal that this replica holds: a voter is stopping for a reboot, and another is down.
// The leader then keeps the group steady. That delays little, since the group is without a majority from the stop until the next run is heard.
func (c *core) needsSeal(now time.Duration) bool {
	members := c.state.Desc.Members
	return slices.ContainsFunc(c.seals.held, func(held heldSeal) bool {
		asker := func(m *wire.Member) bool { return m.Votes() && m.Address == held.address }
		otherDown := func(m *wire.Member) bool { return m.Votes() && m.Address != held.address && !c.alive(m) }
		return held.heir == 0 && now < held.lapses && slices.ContainsFunc(members, asker) && slices.ContainsFunc(members, otherDown)
	})
}

// wouldSpoilSeal reports whether giving a learner a running voter's place would spoil a seal that the group is about to need.
func (c *core) wouldSpoilSeal(now time.Duration, learner *wire.Member) bool {
	return c.needsSeal(now) && c.alive(c.state.Desc.Member(learner.Replaces))
}

// steadyWith reports whether this replica and another are plain voters of a partition that
// isn't splitting or merging, and would remain so if the log were applied up to an index.
func (c *core) steadyWith(other, upTo uint64) (steady bool) {
	bothVote := func(desc *wire.Descriptor) bool {
		plain := func(m *wire.Member) bool { return m != nil && m.Role == wire.Member_VOTER }
		return plain(desc.Member(c.name.Replica)) && plain(desc.Member(other))
	}
	steady = c.state != nil && !c.refilling() && c.state.Desc.Merge == nil && bothVote(c.state.Desc)
	if !steady || upTo <= c.state.Applied {
		return steady
	}
	scanLog(c.host.Reader(), c.log.span(c.state.Applied+1, upTo+1), false, func(e *raftpb.Entry) bool {
		if e.GetType() == raftpb.EntryNormal {
			steady = !reshapes(decodeCommand(e.Data))
		} else {
			change := new(raftpb.ConfChangeV2)
			must(proto.Unmarshal(e.Data, change))
			steady = bothVote(descriptorIn(change))
		}
		return steady
	})
	return steady
}

func reshapes(cmd *wire.Command) bool { return cmd.GetSplit() != nil || cmd.GetMerge() != nil }

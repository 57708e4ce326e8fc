package replica

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"heatsink/internal/fairness/split"
	"heatsink/internal/rpc/wire"
)

// A move takes four entries, and the descriptor says which comes next, so whoever leads can carry it on:
//
//	add the newcomer as a learner, and fill it
//	enter a joint configuration: the newcomer is INCOMING, the leaver OUTGOING
//	leave it: the newcomer votes, the leaver is a learner
//	remove the leaver
//
// The leaver stays for the third step because it must still answer candidates that haven't heard of it.

// A group makes one move at a time, so one that gets nowhere is given up: it would stand in the way of every repair.
// learnerPatience is how long a move waits for a newcomer that is down, silent or full, and how long it holds up a repair.
const learnerPatience = 10 * time.Second

var errBusy = errors.New("the partition is in the middle of another change")

// Move begins to replace the member on one store with a new one on another.
func (r *Replica) Move(now time.Duration, fromStore uint64, to *wire.Identity) error {
	desc := r.state.Desc
	leaver := desc.MemberOn(fromStore)
	switch newcomer := desc.MemberOn(to.Store); {
	case leaver == nil:
		return errors.New("the partition has no replica on that store")
	case newcomer != nil && newcomer.Replaces == leaver.Replica:
		return nil
	case newcomer != nil:
		return errors.New("the partition already has a replica on that store")
	case to.Address != leaver.Address && slices.ContainsFunc(desc.Members, func(m *wire.Member) bool { return m.Address == to.Address }):
		return errors.New("the partition has yet to replace the replica that was on that node's last disk")
	case r.moving() || !r.mayChange():
		return errBusy
	}
	next := successor(desc)
	next.Members = append(next.Members, &wire.Member{
		Replica: next.NextReplica, Store: to.Store, Address: to.Address, Boot: to.Boot,
		Role: wire.Member_LEARNER, Replaces: leaver.Replica,
	})
	next.NextReplica++
	r.proposeMembership(next, raftpb.ConfChangeTransitionAuto, change(raftpb.ConfChangeAddLearnerNode, desc.NextReplica))
	return nil
}

func (r *Replica) moving() bool {
	return slices.ContainsFunc(r.state.Desc.Members, func(m *wire.Member) bool { return m.Role != wire.Member_VOTER })
}

func (r *Replica) memberAs(role wire.Member_Role) *wire.Member {
	for _, m := range r.state.Desc.Members {
		if m.Role == role {
			return m
		}
	}
	return nil
}

// mayChange allows one change to the descriptor at a time, and none while a merge is under way.
func (r *Replica) mayChange() bool { return r.steady() && r.state.Desc.Merge == nil }

// steady reports whether the leader has applied every change to the descriptor that it has proposed.
func (r *Replica) steady() bool { return r.Serving() && r.state.Applied >= r.lead.changing }

// advanceMembership takes the next step that the group's membership calls for, if any.
func (r *Replica) advanceMembership(now time.Duration) {
	if !r.mayChange() {
		return
	}
	if leaver := r.memberAs(wire.Member_OUTGOING); leaver != nil {
		r.leaveJoint(now, leaver)
	} else if learner := r.memberAs(wire.Member_LEARNER); learner != nil {
		r.settleLearner(now, learner)
	} else {
		r.refillEmptied(now)
	}
}

// refillEmptied replaces a member whose node has come back with an empty disk, and so as a
// new store. It can't wait for control, which may be down: the group is a replica short.
func (r *Replica) refillEmptied(now time.Duration) {
	for _, m := range r.state.Desc.Members {
		if m.Replica == r.id {
			continue
		}
		if p := r.host.Peer(m.Address); p.Alive && p.Store != m.Store &&
			r.Move(now, m.Store, &wire.Identity{Address: p.Address, Store: p.Store, Boot: p.Boot}) == nil {
			return
		}
	}
}

func (r *Replica) settleLearner(now time.Duration, learner *wire.Member) {
	f, peer := r.lead.follower(learner.Replica), r.host.Peer(learner.Address)
	if r.alive(learner) && !f.full() && (!f.silent || r.Stranded()) { // if nobody answers, that isn't the learner's fault
		f.lastSeen = now
	}
	stuck := now-f.lastSeen > learnerPatience || f.rebuild.stuck(now) ||
		now-f.since > learnerPatience && r.blocksRepair(now, learner)
	// One that has restarted would have to hear from the very voter that it may be replacing for being dead.
	restarted := peer.Alive && peer.Boot != learner.Boot
	next := successor(r.state.Desc)
	switch {
	case learner.Replaces == 0 || restarted || stuck:
		next.Members = slices.DeleteFunc(next.Members, func(m *wire.Member) bool { return m.Replica == learner.Replica })
		r.proposeMembership(next, raftpb.ConfChangeTransitionAuto, change(raftpb.ConfChangeRemoveNode, learner.Replica))
	case r.caughtUp(f):
		next.Member(learner.Replica).Role = wire.Member_INCOMING
		next.Member(learner.Replaces).Role = wire.Member_OUTGOING
		r.proposeMembership(next, raftpb.ConfChangeTransitionJointExplicit,
			change(raftpb.ConfChangeAddNode, learner.Replica), change(raftpb.ConfChangeAddLearnerNode, learner.Replaces))
	}
}

// blocksRepair reports whether the learner is to replace a voter that is well, while another has long been down.
func (r *Replica) blocksRepair(now time.Duration, learner *wire.Member) bool {
	desc := r.state.Desc
	return learner.Replaces != 0 && r.alive(desc.Member(learner.Replaces)) && slices.ContainsFunc(desc.Members, func(m *wire.Member) bool {
		return m.Votes() && !r.alive(m) && now-r.lead.follower(m.Replica).lastSeen > learnerPatience
	})
}

func (r *Replica) leaveJoint(now time.Duration, leaver *wire.Member) {
	if leaver.Replica == r.id {
		// The newcomer is asked first: whoever moved the leader's replica meant its load to go there.
		// It ignores the request until it knows that it votes.
		newcomer := r.lead.follower(r.memberAs(wire.Member_INCOMING).Replica)
		if !r.caughtUp(newcomer) || now < newcomer.nextOffer {
			r.TransferToAny(now)
		} else if newcomer.commit >= r.lead.urgent {
			r.Transfer(now, newcomer.id)
		}
		return
	}
	next := successor(r.state.Desc)
	newcomer := next.Member(r.memberAs(wire.Member_INCOMING).Replica)
	newcomer.Role, newcomer.Replaces = wire.Member_VOTER, 0
	next.Member(leaver.Replica).Role = wire.Member_LEARNER
	r.proposeMembership(next, raftpb.ConfChangeTransitionAuto)
}

func change(kind raftpb.ConfChangeType, replica uint64) *raftpb.ConfChangeSingle {
	return &raftpb.ConfChangeSingle{Type: &kind, NodeId: &replica}
}

// proposeMembership may come to nothing. If so the descriptor stays as it was, and advanceMembership tries again.
func (r *Replica) proposeMembership(next *wire.Descriptor, how raftpb.ConfChangeTransition, changes ...*raftpb.ConfChangeSingle) {
	cc := &raftpb.ConfChangeV2{Changes: changes, Context: marshal(next)}
	if how != raftpb.ConfChangeTransitionAuto {
		cc.Transition = &how
	}
	if r.raft.ProposeConfChange(cc) == nil {
		r.lead.proposed++
		r.lead.changing, r.lead.urgent = r.lead.proposed, r.lead.proposed
	}
}

func (r *Replica) applyMembership(now time.Duration, e *raftpb.Entry) {
	cc, next := new(raftpb.ConfChangeV2), new(wire.Descriptor)
	must(proto.Unmarshal(e.Data, cc))
	must(next.UnmarshalVT(cc.Context))
	if next.Generation != r.state.Desc.Generation+1 {
		return // a split got in first
	}
	if r.Prove(next) {
		return
	}
	for _, m := range r.state.Desc.Members {
		if r.lead != nil && next.Member(m.Replica) == nil { // it will get no more entries, not even this one's commit
			r.sendResponse(m.Replica, &wire.RecoveryResponse{Desc: next})
		}
	}
	r.state.Desc = next
	r.raft.ApplyConfChange(cc)
	if r.lead == nil {
		return
	}
	if next.Member(r.id).Votes() {
		r.enrolFollowers(now)
	} else {
		r.stepDown()
		r.leader = 0
	}
}

// learnEndOfMove takes the last entry that another replica has applied. That one may be the leaver, and alone
// in knowing that the joint configuration has ended. It can't campaign, and if its log is the longest it
// won't vote for those who still think that they need it.
func (r *Replica) learnEndOfMove(applied *wire.LogPosition) {
	index := min(applied.GetIndex(), r.log.last.index)
	if index <= r.commit || r.state == nil || r.memberAs(wire.Member_OUTGOING) == nil {
		return
	}
	// An entry of the same term, and no later, comes from the same leader's log, and so is committed too.
	if term, err := r.log.Term(index); err == nil && term == applied.Term {
		r.commitTo(index)
	}
}

func confState(desc *wire.Descriptor) *raftpb.ConfState {
	cs := &raftpb.ConfState{AutoLeave: new(false)}
	for _, m := range desc.GetMembers() {
		switch m.Role {
		case wire.Member_LEARNER:
			cs.Learners = append(cs.Learners, m.Replica)
		case wire.Member_OUTGOING:
			cs.LearnersNext = append(cs.LearnersNext, m.Replica)
		default:
			cs.Voters = append(cs.Voters, m.Replica)
		}
		if m.Role == wire.Member_VOTER || m.Role == wire.Member_OUTGOING {
			cs.VotersOutgoing = append(cs.VotersOutgoing, m.Replica)
		}
	}
	if len(cs.LearnersNext) == 0 {
		cs.VotersOutgoing = nil
	}
	return cs
}

// Split proposes to cut the partition as planned.
// The pieces stay on the same nodes, and this replica founds each new one.
func (r *Replica) Split(now time.Duration, proposal uint64, plan split.Plan) error {
	if !r.mayChange() || r.memberAs(wire.Member_OUTGOING) != nil {
		return errBusy
	}
	if plan.Pieces[0].First != r.state.Desc.First || plan.Pieces[len(plan.Pieces)-1].Last != r.state.Desc.Last {
		return errors.New("the partition has split since this split was planned")
	}
	cmd := &wire.SplitCommand{Generation: r.state.Desc.Generation, Reason: plan.Reason}
	for i, piece := range plan.Pieces {
		desc := successor(r.state.Desc)
		desc.First, desc.Last, desc.SplitCredit, desc.Splits = piece.Range.First, piece.Range.Last, piece.Credit, nil
		if i > 0 {
			desc.Id = max(r.host.Rand().Uint64(), 1)
			desc.Members = r.founding(desc.Members)
		}
		cmd.Pieces = append(cmd.Pieces, desc)
	}
	if !r.Propose(now, &wire.Command{Proposal: proposal, Kind: &wire.Command_Split{Split: cmd}}) {
		return errBusy
	}
	r.lead.changing, r.lead.split = r.lead.proposed, r.lead.proposed
	return nil
}

// founding returns the members of a new piece: the voters, this one first, as of their latest known runs.
func (r *Replica) founding(members []*wire.Member) (voters []*wire.Member) {
	for _, m := range members {
		switch {
		case m.Replica == r.id:
			m.Boot = r.host.Self().Boot
			voters = slices.Insert(voters, 0, m)
		case m.Votes():
			m.Boot = cmp.Or(r.host.Peer(m.Address).Boot, m.Boot)
			voters = append(voters, m)
		}
	}
	return voters
}

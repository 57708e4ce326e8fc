package replica

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/fairness/budget"
	"heatsink/internal/fairness/split"
	"heatsink/internal/node/lineage"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// A group makes one move at a time, so one that gets nowhere is given up: it would stand in the way of every repair.
// learnerPatience is how long a move waits for a newcomer that is down, silent or full, and how long it holds up a repair.
const learnerPatience = 10 * time.Second

var errBusy = errors.New("the partition is in the middle of another change")

// Move begins to replace the member on one store with a new one on another.
func (l *Leader) Move(fromStore uint64, to *wire.Identity) error {
	desc := l.state.Desc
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
	case !l.mayChange():
		return errBusy
	case !moving(desc):
		l.proposeMembership(addLearner(desc, to, leaver.Replica))
	case l.followers.refillWaits(leaver) && l.host.Level().Allows(level.SpreadRefills):
		l.proposeMembership(replaceLearner(desc, memberAs(desc, wire.Member_LEARNER), to))
	default:
		return errBusy
	}
	return nil
}

// refillWaits reports whether a voter is to be refilled on its own node, and nothing would be wasted if another node took it over.
func (fs *followers) refillWaits(emptied *wire.Member) bool {
	learner := memberAs(fs.state.Desc, wire.Member_LEARNER)
	if learner == nil || learner.Replaces != emptied.Replica || learner.Address != emptied.Address || fs.alive(emptied) {
		return false
	}
	f := fs.find(learner.Replica)
	return !f.rebuild.underWay() && f.match == 0
}

// mayChange allows one change to the descriptor at a time, and none while a merge is under way.
func (l *Leader) mayChange() bool { return l.steady() && l.state.Desc.Merge == nil }

// steady reports whether the leader has applied every change to the descriptor that it has proposed.
func (l *Leader) steady() bool { return l.Serving() && l.state.Applied >= l.changing }

// advanceMembership takes the next step that the group's membership calls for, if any.
func (l *Leader) advanceMembership(now time.Duration) {
	if !l.mayChange() {
		return
	}
	switch leaver, learner := memberAs(l.state.Desc, wire.Member_OUTGOING), memberAs(l.state.Desc, wire.Member_LEARNER); {
	case leaver != nil && leaver.Replica == l.name.Replica:
		l.makeWay(now)
	case leaver != nil:
		l.proposeMembership(leaveJoint(l.state.Desc))
	case learner != nil:
		l.settleLearner(now, learner)
	default:
		l.refillEmptied()
	}
}

// refillEmptied replaces a member whose node has come back with an empty disk, and so as a
// new store. It can't wait for control, which may be down: the group is a replica short.
func (l *Leader) refillEmptied() {
	for _, m := range l.state.Desc.Members {
		if m.Replica == l.name.Replica {
			continue
		}
		if p := l.host.Peer(m.Address); p.Alive && p.Store != m.Store &&
			l.Move(m.Store, &wire.Identity{Address: p.Address, Store: p.Store, Boot: p.Boot}) == nil {
			return
		}
	}
}

func (l *Leader) settleLearner(now time.Duration, learner *wire.Member) {
	f, peer := l.follower(learner.Replica), l.host.Peer(learner.Address)
	if l.alive(learner) && !f.full() && (!f.silent || l.Stranded()) { // if nobody answers, that isn't the learner's fault
		f.lastSeen = now
	}
	stuck := now-f.lastSeen > learnerPatience || f.rebuild.stuck(now) ||
		now-f.since > learnerPatience && l.blocksRepair(now, learner)
	// One that has restarted would have to hear from the very voter that it may be replacing for being dead.
	restarted := peer.Alive && peer.Boot != learner.Boot
	// A store that has been put back logs entries again, so the descriptor must stop saying that it is gone.
	putBack := learner.Refills && l.alive(l.state.Desc.Member(learner.Replaces))
	switch {
	case learner.Replaces == 0 || restarted || stuck || putBack:
		l.proposeMembership(removeLearner(l.state.Desc, learner))
	// A stranded leader's entry would wait in its log, and might give a vote to a newcomer that had gone by then.
	case l.followers.caughtUp(f) && !l.Stranded() && !l.wouldSpoilSeal(now, learner):
		l.proposeMembership(enterJoint(l.state.Desc, learner))
	}
}

// blocksRepair reports whether the learner is to replace a voter that is well, while another has long been down.
func (l *Leader) blocksRepair(now time.Duration, learner *wire.Member) bool {
	desc := l.state.Desc
	return learner.Replaces != 0 && l.alive(desc.Member(learner.Replaces)) && slices.ContainsFunc(desc.Members, func(m *wire.Member) bool {
		return m.Votes() && !l.alive(m) && now-l.follower(m.Replica).lastSeen > learnerPatience
	})
}

// makeWay hands leadership on from a leader that is leaving. The newcomer is asked first: whoever moved
// the leader's replica meant its load to go there. It ignores the request until it knows that it votes.
func (l *Leader) makeWay(now time.Duration) {
	newcomer := l.follower(memberAs(l.state.Desc, wire.Member_INCOMING).Replica)
	if !l.followers.caughtUp(newcomer) || now < newcomer.nextOffer {
		l.TransferToAny(now)
	} else if newcomer.commit >= l.urgent {
		l.Transfer(now, newcomer.id)
	}
}

// proposeMembership may come to nothing. If so the descriptor stays as it was, and advanceMembership tries again.
func (l *Leader) proposeMembership(cc *raftpb.ConfChangeV2) {
	next := descriptorIn(cc)
	next.Lineage = l.settledLineage() // while the partition is still beside the other pieces
	cc.Context = marshal(next)
	if l.raft.ProposeConfChange(cc) == nil {
		l.proposed++
		l.changing, l.urgent = l.proposed, l.proposed
	}
}

// Split proposes to cut the partition as planned.
// The pieces stay on the same nodes, and this replica founds each new one.
func (l *Leader) Split(now time.Duration, proposal uint64, plan split.Plan) error {
	if !l.mayChange() || memberAs(l.state.Desc, wire.Member_OUTGOING) != nil || l.needsSeal(now) {
		return errBusy
	}
	if plan.Pieces[0].First != l.state.Desc.First || plan.Pieces[len(plan.Pieces)-1].Last != l.state.Desc.Last {
		return errors.New("the partition has split since this split was planned")
	}
	cmd := &wire.SplitCommand{Generation: l.state.Desc.Generation, Reason: plan.Reason}
	for i, piece := range plan.Pieces {
		desc := successor(l.state.Desc)
		desc.First, desc.Last, desc.SplitCredit, desc.Lineage = piece.Range.First, piece.Range.Last, piece.Credit, nil
		if i > 0 {
			desc.Id = max(l.host.Rand().Uint64(), 1)
			desc.Members = l.founding(desc.Members)
		}
		cmd.Pieces = append(cmd.Pieces, desc)
	}
	budget.DivideSlice(l.state.Desc, cmd.Pieces)
	lineage.ProposeSplit(cmd, l.settledLineage())
	if !l.Propose(now, &wire.Command{Proposal: proposal, Kind: &wire.Command_Split{Split: cmd}}) {
		return errBusy
	}
	l.changing, l.lease.split = l.proposed, l.proposed
	return nil
}

// founding returns the members of a new piece: the voters, this one first, as of their latest known runs.
func (l *Leader) founding(members []*wire.Member) (voters []*wire.Member) {
	for _, m := range members {
		switch {
		case m.Replica == l.name.Replica:
			m.Boot = l.host.Self().Boot
			voters = slices.Insert(voters, 0, m)
		case m.Votes():
			m.Boot = cmp.Or(l.host.Peer(m.Address).Boot, m.Boot)
			voters = append(voters, m)
		}
	}
	return voters
}

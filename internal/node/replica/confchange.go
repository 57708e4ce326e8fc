package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// A move takes four entries, and the descriptor says which comes next, so whoever leads can carry it on:
//
//	addLearner     add the newcomer as a learner, and fill it
//	enterJoint     the newcomer is INCOMING, the leaver OUTGOING
//	leaveJoint     the newcomer votes, the leaver is a learner
//	removeLearner  remove the leaver
//
// The leaver stays for the third step because it must still answer candidates that haven't heard of it.
// Each entry is a change to Raft's configuration that carries the next descriptor, and confState shows that the two agree.

func addLearner(desc *wire.Descriptor, on *wire.Identity, replaces uint64) *raftpb.ConfChangeV2 {
	next := successor(desc)
	next.Members = append(next.Members, &wire.Member{
		Replica: desc.NextReplica, Store: on.Store, Address: on.Address, Boot: on.Boot, Role: wire.Member_LEARNER, Replaces: replaces,
	})
	next.NextReplica++
	return confChange(next, change(raftpb.ConfChangeAddLearnerNode, desc.NextReplica))
}

// replaceLearner puts a newcomer in the place of a refill's learner. It takes one entry, since
// a descriptor with neither learner would no longer show that the refill had begun: see recovery.emptied.
func replaceLearner(desc *wire.Descriptor, learner *wire.Member, on *wire.Identity) *raftpb.ConfChangeV2 {
	removal := removeLearner(desc, learner)
	without := descriptorIn(removal)
	without.Generation = desc.Generation
	addition := addLearner(without, on, learner.Replaces)
	next := descriptorIn(addition)
	next.Member(desc.NextReplica).Refills = true
	return confChange(next, removal.Changes[0], addition.Changes[0])
}

// raftSteps divides an entry that changes only learners, which Raft would otherwise take for the start of a joint configuration.
func raftSteps(cc *raftpb.ConfChangeV2) (steps []*raftpb.ConfChangeV2) {
	if len(cc.Changes) < 2 || cc.GetTransition() == raftpb.ConfChangeTransitionJointExplicit {
		return []*raftpb.ConfChangeV2{cc}
	}
	for i := range cc.Changes {
		steps = append(steps, &raftpb.ConfChangeV2{Changes: cc.Changes[i : i+1]})
	}
	return steps
}

func enterJoint(desc *wire.Descriptor, learner *wire.Member) *raftpb.ConfChangeV2 {
	next := successor(desc)
	next.Member(learner.Replica).Role = wire.Member_INCOMING
	next.Member(learner.Replaces).Role = wire.Member_OUTGOING
	cc := confChange(next, change(raftpb.ConfChangeAddNode, learner.Replica), change(raftpb.ConfChangeAddLearnerNode, learner.Replaces))
	cc.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
	return cc
}

func leaveJoint(desc *wire.Descriptor) *raftpb.ConfChangeV2 {
	next := successor(desc)
	newcomer := memberAs(next, wire.Member_INCOMING)
	newcomer.Role, newcomer.Replaces, newcomer.Refills = wire.Member_VOTER, 0, false
	memberAs(next, wire.Member_OUTGOING).Role = wire.Member_LEARNER
	return confChange(next)
}

func removeLearner(desc *wire.Descriptor, learner *wire.Member) *raftpb.ConfChangeV2 {
	next := successor(desc)
	next.Members = slices.DeleteFunc(next.Members, func(m *wire.Member) bool { return m.Replica == learner.Replica })
	return confChange(next, change(raftpb.ConfChangeRemoveNode, learner.Replica))
}

func confChange(next *wire.Descriptor, changes ...*raftpb.ConfChangeSingle) *raftpb.ConfChangeV2 {
	return &raftpb.ConfChangeV2{Changes: changes, Context: marshal(next)}
}

func change(kind raftpb.ConfChangeType, replica uint64) *raftpb.ConfChangeSingle {
	return &raftpb.ConfChangeSingle{Type: &kind, NodeId: &replica}
}

func descriptorIn(cc *raftpb.ConfChangeV2) *wire.Descriptor {
	next := new(wire.Descriptor)
	must(level.Unmarshal(cc.Context, next))
	return next
}

func moving(desc *wire.Descriptor) bool {
	return slices.ContainsFunc(desc.Members, func(m *wire.Member) bool { return m.Role != wire.Member_VOTER })
}

func memberAs(desc *wire.Descriptor, role wire.Member_Role) *wire.Member {
	for _, m := range desc.Members {
		if m.Role == role {
			return m
		}
	}
	return nil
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

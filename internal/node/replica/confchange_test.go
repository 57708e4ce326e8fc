package replica

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/rpc/wire"
)

// A restarted replica has only the descriptor, and must come to the configuration that Raft reached by the changes.
func TestEachStepOfAMoveLeavesRaftAndTheDescriptorInAgreement(t *testing.T) {
	c := newTestCore(newHost())
	desc := c.state.Desc
	step := func(cc *raftpb.ConfChangeV2) {
		t.Helper()
		next := descriptorIn(cc)
		if err := c.raft.ApplyConfChange(cc).Equivalent(confState(next)); err != nil || next.Generation != desc.Generation+1 {
			t.Fatalf("from %v to %v: %v", desc, next, err)
		}
		desc = next
	}
	step(addLearner(desc, &wire.Identity{Address: "d", Store: 4}, 3))
	step(enterJoint(desc, memberAs(desc, wire.Member_LEARNER)))
	step(leaveJoint(desc))
	step(removeLearner(desc, memberAs(desc, wire.Member_LEARNER)))
	if moving(desc) || !removes(desc, 3) || desc.Member(4).GetAddress() != "d" {
		t.Errorf("it ends with %v", desc)
	}
}

func TestAJointMajorityIsOfBothTheOldVotersAndTheNew(t *testing.T) {
	desc := voters(1, 1, 2, 3, 4)
	desc.Member(3).Role, desc.Member(4).Role = wire.Member_OUTGOING, wire.Member_INCOMING
	for reached, want := range map[[4]int64]int64{{9, 1, 8, 2}: 2, {9, 1, 2, 8}: 2, {9, 1, 8, 7}: 7, {9, 8, 1, 1}: 8} {
		if got := Majority(desc, func(m *wire.Member) int64 { return reached[m.Replica-1] }); got != want {
			t.Errorf("of %v, a majority has reached %d, want %d", reached, got, want)
		}
	}
}

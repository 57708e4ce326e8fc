package shard

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

// Only one of the partition's members has an old disk. The other old disk is on a node that the partition has left.
// All that has ever been acknowledged is on d, which is down for a while.
func TestAFormerMembersOldDiskRevivesNoOldGroup(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d")
	st.do(st.increment(1))
	st.run(time.Second)
	oldA, oldB := st.actors["a"].disk.Clone(), st.actors["b"].disk.Clone()
	st.sever("c", "a", "b", "d")
	st.admin(1, st.moveOp("a", "d"))
	st.run(5 * time.Second)
	st.do(st.increment(1))
	newest := st.holder("d", 1).replica.Descriptor()
	for _, name := range []string{"a", "b", "d"} {
		st.kill(name)
	}
	st.heal("c", "a", "b", "d")
	st.restart("a", oldA)
	st.restart("b", oldB)
	// Control is up, and knows of the move. It answers every replica that reports itself leaderless.
	awaitLeader := func() string {
		for i := 0; i < 100 && st.leader(1) == ""; i++ {
			st.run(100 * time.Millisecond)
			for _, name := range st.names {
				a, report := st.actors[name], new(wire.NodeReport)
				if a.shard == nil {
					continue
				}
				if a.shard.Report(st.now, report); len(report.Leaderless) > 0 {
					a.do(func() {
						a.shard.Admin(st.now, a.vouchedFor(newest), func(*wire.AdminResult) {})
					})
				}
			}
		}
		return st.leader(1)
	}
	if leader := awaitLeader(); leader != "" {
		t.Errorf("%s leads, though only d has the second write", leader)
	} else {
		st.resume("d")
		awaitLeader()
	}
	st.wantCount(1, 2)
}

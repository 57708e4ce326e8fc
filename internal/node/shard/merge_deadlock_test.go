package shard

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/wire"
)

// Three nodes, and every restart has its proof. b is still waiting for the right side's snapshot when a and c merge it.
// c logs the COMMIT, and stops before it hears that this is committed. a dies. Only c's frozen replica can now let b log the COMMIT.
// But control has told b of the joined partition, b has made a range tombstone of that, and that forbids it the right side for good.
func TestAMergeEndsThoughControlHasToldAMemberThatItIsOver(t *testing.T) {
	if knownbug.Fails(t, "H3") {
		return
	}
	const right, extra = 1 << 63, 1 << 62
	for name, mergedBefore := range map[string]bool{"b has no tombstone": false, "b has the tombstone of an earlier merge": true} {
		t.Run(name, func(t *testing.T) {
			st := newStage(t, "a", "b", "c")
			st.actors["a"].shard.cfg.LogLimits = shortLogs
			st.do(st.increment(right))
			if mergedBefore {
				st.admin(extra, splitOp())
				st.run(time.Second)
				st.admin(1, mergeOp())
				st.run(time.Second)
			}
			st.actors["b"].disk.Sync()
			st.kill("b")
			st.admin(right, splitOp())
			for range 200 {
				st.do(st.increment(1))
			}
			piece := st.holder("a", right).name.Partition
			// The right side's snapshot is slow. b has a replica of it, with no data yet.
			noSnapshot := func(to string, m *wire.PeerMessage) bool {
				return to == "b" && m.Partition == piece && m.GetRaft().GetType() == int32(raftpb.MsgApp)
			}
			st.drop = func(_, to string, m *wire.PeerMessage) bool { return noSnapshot(to, m) }
			st.resume("b")
			st.run(2 * time.Second)

			commit := st.holder("a", 1).replica.State().Applied + 2 // after the PREPARE
			st.drop = func(_, to string, m *wire.PeerMessage) bool {
				return noSnapshot(to, m) || to == "c" && (m.Partition == firstPartition && m.GetRaft().GetCommit() >= commit || m.GetRaft() == nil)
			}
			st.actors["a"].slow = true // and so is that of the joined partition
			st.admin(1, mergeOp())
			st.runUntil(time.Second, func() bool { return st.holder("a", 1) == st.holder("a", right) })
			st.kill("c")
			st.run(time.Second) // a reports to control
			joined := st.holder("a", 1).applied()
			st.kill("a")
			st.drop = nil

			// This is what control answers to b's report of a replica with no leader.
			st.run(leaderlessPatience + time.Second)
			b, report := st.actors["b"], new(wire.NodeReport)
			b.shard.Report(st.now, report)
			for _, status := range report.Leaderless {
				if joined.Replaces(status.Route.Desc) {
					b.do(func() {
						b.shard.Admin(st.now, &wire.AdminOp{Table: testTable, Kind: &wire.AdminOp_Collect{Collect: joined}}, func(*wire.AdminResult) {})
					})
				}
			}
			st.run(time.Second)
			st.resume("c")
			st.run(10 * time.Minute)
			st.wantCount(1, 200)
			st.wantCount(right, 1)
		})
	}
}

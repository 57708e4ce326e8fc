package shard

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

// wantOperatorToDecide wants attempts 1 and 2 to keep hashes 1 and 2 locked until an operator commits the first and aborts the second.
func wantOperatorToDecide(st *stage) {
	st.t.Helper()
	st.run(time.Minute)
	leader, report := st.actors[st.leader(1)], new(wire.NodeReport)
	leader.shard.Report(st.now, report)
	if left := leader.shard.SettleLocks(st.now, &wire.LockOrders{Commit: []uint64{1}, Abort: []uint64{2}}); len(left) != 2 || len(report.OrphanedLocks) == 0 {
		st.t.Fatalf("the locks that are left are %v, and control is told of %v", left, report.OrphanedLocks)
	}
	leader.flush()
	st.wantCount(1, 1)
	st.wantCount(2, 0)
}

func TestALockIsAbortedForADroppedTableOnlyIfThatKnewItsOutcomes(t *testing.T) {
	for _, lost := range []bool{false, true} {
		st := newStage(t, "a", "b", "c", "d")
		anchor := &wire.Party{Table: testTable + 1, Hosts: []string{"d"}}
		st.prepare(1, 1, anchor)
		st.prepare(2, 2, anchor)
		if st.actors["a"].shard.SettleLocks(st.now, &wire.LockOrders{Commit: []uint64{1, 2}}) != nil {
			t.Fatal("an operator may decide a transaction whose anchor may yet answer")
		}
		for _, says := range []bool{lost, !lost} { // the first order counts
			st.orderAt("d", &wire.AdminOp{Table: anchor.Table, OutcomesLost: says, Kind: &wire.AdminOp_DropTable{DropTable: &wire.Empty{}}})
		}
		st.resume("d")
		if lost {
			wantOperatorToDecide(st)
		} else {
			st.wantCount(1, 0)
		}
	}
}

// The anchor's last replica may have missed the decision.
func TestASalvagedAnchorAbortsNoEarlierAttempt(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d", "e")
	st.admin(loggedSplitAt, splitOp())
	anchor := &wire.Party{Table: testTable, Hash: loggedSplitAt, Hosts: []string{"b"}}
	st.prepare(1, 1, anchor)
	st.prepare(2, 2, anchor)
	st.kill("a")
	st.kill("c")
	st.salvage("b", "d", "e")
	wantOperatorToDecide(st)
}

func TestASalvagedPartitionTellsItsTablesDeletionThatOutcomesMayBeLost(t *testing.T) {
	st := newStage(t, "a", "b", "c", "d", "e")
	st.kill("a")
	st.kill("c")
	st.salvage("b", "d", "e")
	st.wantSettled(1, "b", "d", "e")
	deleted := st.holder("b", 1).replica.State().Settings.CloneVT()
	deleted.Version, deleted.Deleted = deleted.Version+1, true
	st.admin(1, &wire.AdminOp{Kind: &wire.AdminOp_Configure{Configure: deleted}})
	if result := st.orderAt("b", &wire.AdminOp{Table: testTable, Kind: &wire.AdminOp_ListWrites{}}); !result.OutcomesLost {
		t.Errorf("it answers %v", result)
	}
}

// D1101. The transaction's other items have its true commit time, which can be any after the lock's.
func TestAnOperatorsCommitGivesUpTheSecondsSinceTheLock(t *testing.T) {
	st := newShippedStage(t)
	anchor := &wire.Party{Table: testTable + 1, Hosts: []string{"b"}}
	st.orderAt("b", &wire.AdminOp{Table: anchor.Table, OutcomesLost: true, Kind: &wire.AdminOp_DropTable{DropTable: &wire.Empty{}}})
	st.prepare(1, 1, anchor)
	st.prepare(2, 2, anchor)
	st.run(time.Minute)
	before := st.ship(2)
	wantOperatorToDecide(st.stage)
	if m := st.ship(3).Misdatings; len(m) != 1 || m[0].FromUs != before.LockedUs || m[0].ToUs < before.ClockUs+60e6 {
		t.Errorf("the lock was there from %d until a minute after %d, and it gives up %v", before.LockedUs, before.ClockUs, m)
	}
}

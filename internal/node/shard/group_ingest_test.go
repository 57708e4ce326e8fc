package shard

import (
	"testing"
	"time"

	"heatsink/internal/node/partition"
	"heatsink/internal/node/store/memory"
	"heatsink/internal/rpc/wire"
)

// duringIngestion moves a replica to d, and calls f once its data are on that disk but belong to nobody.
func duringIngestion(t *testing.T, f func(st *stage, d *actor, h *wire.SnapshotHeader)) *stage {
	st := newStage(t, "a", "b", "c", "d")
	st.do(st.increment(1))
	d, called := st.actors["d"], false
	d.ingested = func(h *wire.SnapshotHeader) {
		d.ingested, called = nil, true
		f(st, d, h)
	}
	st.order(1, st.moveOp("c", "d"))
	if !st.runUntil(time.Second, func() bool { return called }) {
		t.Fatal("nothing was ingested")
	}
	return st
}

func TestARestartDeletesWhatWasIngestedAndNotInstalled(t *testing.T) {
	var left *memory.Engine
	st := duringIngestion(t, func(_ *stage, d *actor, _ *wire.SnapshotHeader) { left = d.disk.Clone() })
	st.restart("d", left)
	st.wantNoItems("d")
}

func TestARestartKeepsWhatWasInstalled(t *testing.T) {
	st := duringIngestion(t, func(*stage, *actor, *wire.SnapshotHeader) {})
	st.wantSettled(1, "a", "b", "d")
	st.restart("d", nil)
	st.wantSettled(1, "a", "b", "d")
	st.admin(1, &wire.AdminOp{Kind: &wire.AdminOp_TransferToStore{TransferToStore: st.actors["d"].self.Store}})
	st.wantCount(1, 1, "a", "b")
}

func TestNobodyElseGetsARangeThatIsBeingIngested(t *testing.T) {
	duringIngestion(t, func(st *stage, d *actor, h *wire.SnapshotHeader) {
		if _, err := d.shard.OfferSnapshot(st.now, h); err == nil {
			t.Error("a second snapshot was welcome")
		}
		late := &wire.CreateReplica{Desc: h.State.Desc, Settings: h.State.Settings}
		d.shard.Admin(st.now, &wire.AdminOp{Table: testTable, Kind: &wire.AdminOp_Create{Create: late}}, func(*wire.AdminResult) {})
		if st.holder("d", 1) != nil {
			t.Error("a replica that should be empty was started on the data")
		}
	}).wantSettled(1, "a", "b", "d")
}

func TestATableThatIsDroppedDuringAnIngestionLeavesNothing(t *testing.T) {
	duringIngestion(t, func(st *stage, d *actor, h *wire.SnapshotHeader) {
		written := d.disk.Clone()
		d.shard.Admin(st.now, &wire.AdminOp{Table: testTable, Kind: &wire.AdminOp_DropTable{DropTable: &wire.Empty{}}}, func(*wire.AdminResult) {})
		d.flush()
		batch := d.disk.NewBatch() // as if the data had landed only now
		written.View(partition.Spans(h.State)).Each(func(key, value []byte) bool { batch.Set(key, value); return true })
		batch.Commit()
	}).wantNoItems("d")
}

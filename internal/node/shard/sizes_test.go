package shard

import (
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
	"heatsink/internal/node/partition"
	"heatsink/internal/rpc/wire"
)

// Control chooses a disk for a replica by that size.
func TestAPartitionsSizeCountsTheResultsThatItsSnapshotHolds(t *testing.T) {
	if knownbug.Fails(t, "H1019", `with ALL_NEW, it counts \d+ bytes`) {
		return
	}
	for _, returned := range []wire.Write_Returns{wire.Write_NONE, wire.Write_ALL_NEW} {
		st := newStage(t, "a", "b", "c")
		st.do(st.putOf(1, 20))
		for range 100 {
			st.do(st.writeWith(func(w *wire.Write) { w.Returns = returned }))
		}
		st.run(time.Second)
		state, held := st.holder("a", 1).replica.State(), int64(0)
		for _, span := range partition.Spans(state) {
			st.actors["a"].disk.Scan(span, false, func(key, value []byte) bool { held += int64(len(key) + len(value)); return true })
		}
		if counted := partition.StoredBytes(state); held > 2*counted {
			t.Errorf("after updates with %v, it counts %d bytes, and a snapshot would hold %d", returned, counted, held)
		}
	}
}

func TestAPartitionSplitsAsItsStreamGrows(t *testing.T) {
	if knownbug.Fails(t, "H1021", `after writes to 10 items, one partition holds`) {
		return
	}
	const splitBytes, writes = 256 << 10, 200
	for _, items := range []uint64{writes, 10} {
		st := newStage(t, "a", "b", "c")
		st.keepHistory(time.Hour, 0)
		settings := st.holder("a", 0).replica.State().Settings.CloneVT()
		settings.Version, settings.ReshapeOff, settings.SplitBytes = settings.Version+1, false, splitBytes
		st.admin(0, &wire.AdminOp{Kind: &wire.AdminOp_Configure{Configure: settings}})
		for i := range uint64(writes) {
			st.do(st.putOf(i%items*(^uint64(0)/items), 10+int(i/items%2))) // a put that changes nothing makes no record
			st.run(time.Second)
		}
		st.run(time.Minute)
		if bytes := partition.StoredBytes(st.holder("a", 0).replica.State()); bytes > 4*splitBytes && st.actors["a"].shard.Stats().Replicas == 1 {
			t.Errorf("after writes to %d items, one partition holds %d bytes, and should split at %d", items, bytes, splitBytes)
		}
	}
}

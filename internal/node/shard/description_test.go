package shard

import (
	"bytes"
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

func TestEveryReplicaKeepsItsTablesDescription(t *testing.T) {
	st := newStage(t, "a", "b", "c")
	settings := st.holder("a", 1).replica.State().Settings.CloneVT()
	settings.Version, settings.Description = settings.Version+1, []byte("what control wrote")
	st.admin(1, &wire.AdminOp{Kind: &wire.AdminOp_Configure{Configure: settings}})
	st.admin(100, splitOp())
	st.kill("c")
	st.format("c") // it is refilled by snapshots
	st.wantSettled(1, "a", "b", "c")
	st.wantSettled(100, "a", "b", "c")
	st.do(st.increment(1))
	st.run(time.Second)
	for _, name := range st.names {
		st.resume(name)
		for _, hash := range []uint64{1, 100} {
			if got := st.holder(name, hash).replica.State().Settings; !bytes.Equal(got.Description, settings.Description) {
				t.Errorf("%s has %v for hash %d", name, got, hash)
			}
		}
	}
}

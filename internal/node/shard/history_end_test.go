package shard

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

func TestAHistoryEndsOnlyAfterTheTransactionsThatWereAcknowledged(t *testing.T) {
	const locked = 1 << 62
	st := newStage(t, "a", "b", "c")
	st.keepHistory(time.Hour, 0)
	st.admin(upperHalf, splitOp())
	st.prepare(locked, 1, &wire.Party{Table: testTable, Hash: upperHalf, Hosts: st.names})
	decision := st.increment(upperHalf)
	decision.Units, decision.Step = 2, &wire.Step{Role: wire.Step_DECIDE, Attempt: 1, Locked: []*wire.Party{{Table: testTable, Hash: locked}}}
	st.do(decision) // and its router dies

	settings := st.holder("a", 0).replica.State().Settings.CloneVT()
	settings.Version, settings.History.Era, settings.History.Shards = settings.Version+1, 2, 0
	for range 3 { // as control does
		st.order(0, &wire.AdminOp{Kind: &wire.AdminOp_Configure{Configure: settings}})
		st.run(endPatience)
	}
	if result, records := st.filed(0); !result.LaterEra || len(records) != 1 {
		t.Errorf("it ends with %v", result)
	}
}

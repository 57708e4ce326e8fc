package shard

import (
	"fmt"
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

// The side without a lock hears that the stream is disabled before the merge, and at each step of it.
func TestAMergeEndsNoHistoryBeforeItsTransactions(t *testing.T) {
	const left, right = 0, 100
	for _, sides := range [][2]uint64{{left, right}, {right, left}} {
		locked, free := sides[0], sides[1]
		for steps, merged := -1, false; !merged; steps++ {
			t.Run(fmt.Sprint(locked, " is locked, step ", steps), func(t *testing.T) {
				merged = true // so that a failure ends the loop
				st := newStage(t, "a", "b", "c")
				st.admin(upperHalf, splitOp())
				st.admin(right, splitOp())
				st.run(time.Second)
				st.keepHistory(time.Hour, left, right)
				st.prepare(locked, 1, &wire.Party{Table: testTable, Hash: upperHalf, Hosts: st.names})
				decision := st.increment(upperHalf)
				decision.Units, decision.Step = 2, &wire.Step{Role: wire.Step_DECIDE, Attempt: 1, Locked: []*wire.Party{{Table: testTable, Hash: locked}}}
				st.do(decision)

				settings := st.holder("a", left).replica.State().Settings.CloneVT()
				settings.Version, settings.History.Era, settings.History.Shards = settings.Version+1, 2, 0
				disable := func() *wire.AdminOp { return &wire.AdminOp{Kind: &wire.AdminOp_Configure{Configure: settings}} }
				if steps < 0 {
					st.admin(free, disable())
				}
				st.order(left, mergeOp())
				toGo := steps
				st.runUntil(100*time.Millisecond, func() bool { toGo--; return toGo < 0 })
				merged = st.holder("a", left) == st.holder("a", right)
				st.order(free, disable())
				for range 4 {
					st.run(endPatience)
					st.order(left, disable())
					st.order(right, disable())
				}
				if st.holder("a", left) != st.holder("a", right) {
					st.run(time.Second)
					st.admin(left, mergeOp())
					st.run(time.Second)
				}
				if result, records := st.filed(left); !result.LaterEra || result.LastHash != upperHalf-1 || len(records) != 1 {
					t.Errorf("it ends with %v", result)
				}
			})
		}
	}
}

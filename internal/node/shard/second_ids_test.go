package shard

import (
	"fmt"
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

func TestADenialOfASecondIDStopsAnEarlierCall(t *testing.T) {
	for _, failover := range []bool{false, true} {
		t.Run(fmt.Sprint("failover ", failover), func(t *testing.T) {
			st := newStage(t, "a", "b", "c")
			st.do(st.increment(1))
			held, retry := st.increment(1), st.increment(1)
			held.SecondId, held.Step = retry.RequestId, &wire.Step{Role: wire.Step_DECIDE, Attempt: 1, Digest: 1}
			held.SignedMs, retry.SignedMs = 1_800_000_000_000, 1_800_000_005_000
			st.wantFinding("a", retry, wire.Unseen)
			if failover {
				st.kill("a")
			}
			st.run(5 * time.Second)
			st.ask(st.leader(1), held)
			st.wantCount(1, 1)
		})
	}
}

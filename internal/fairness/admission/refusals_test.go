package admission_test

import (
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
	"heatsink/internal/rpc/wire"
)

// Thirty keys each send a burst of four a second, which cold keys push over the budget. Their bursts then grow to forty, and none is a retry.
func TestKeysWhoseBurstsGrowDuringAnOverloadAreRefusedAsHot(t *testing.T) {
	if knownbug.Fails(t, "F2") {
		return
	}
	const keys, growsAt, countedFrom, end = 30, 8000, 12_000, 20_000
	n := newLone(60, 1e6)
	_, refused, _ := n.outcomes(end*time.Millisecond, func(ms int) (counted, others []*wire.Request) {
		if key := uint64(ms % 1000 / 33); ms%1000%33 == 0 && key < keys {
			burst := 4
			if ms >= growsAt {
				burst = 40
			}
			for range burst {
				others = append(others, write(10*key, 1))
			}
		}
		if ms >= countedFrom {
			return others, nil
		}
		return nil, others
	})
	if refused[wire.Refusal_TABLE_BUDGET] > refused[wire.Refusal_HOT_KEY]/10 {
		t.Errorf("from 4 s after their bursts grew, they were refused as %v", refused)
	}
}

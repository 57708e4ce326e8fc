package heat

import (
	"testing"
	"time"

	"heatsink/internal/rpc/wire"
)

// A surge's keys may come only a few times a second. Until they are ranked, bystanders wait behind them all.
func TestAKeyThatHasComeTwiceWaitsBehindThoseThatHaveComeOnce(t *testing.T) {
	for gap, suspect := range map[time.Duration]bool{800 * time.Millisecond: true, time.Second: false} {
		s := newScene()
		s.offer(Offer{Hash: 7})
		s.now += gap
		s.offer(Offer{Hash: 7})
		hints := s.Rank(s.now, 1, func(uint64) bool { return true })
		if ranked := len(hints) == 1 && hints[0].Line == wire.Line_SUSPECTS; ranked != suspect {
			t.Errorf("after two visits %v apart: %v", gap, hints)
		}
	}
}

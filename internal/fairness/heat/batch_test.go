package heat

import (
	"testing"
	"time"
)

func TestABatchCountsAsOneCall(t *testing.T) {
	for _, c := range []struct {
		name    string
		batches int
		gap     time.Duration
		hot     bool
	}{
		{"one", 1, 0, false},
		{"three in a row", 3, 5 * time.Millisecond, false},
		{"one every five seconds", 20, 5 * time.Second, false},
		{"ten a second", 8, 100 * time.Millisecond, true},
		{"a flood", 6, time.Millisecond, true},
	} {
		s := newScene()
		var class Class
		for range c.batches {
			s.now += c.gap
			for range 100 {
				class = s.offer(Offer{Hash: 7, Batch: 100})
			}
		}
		if class.Hot != c.hot || !class.Suspect() {
			t.Errorf("%s: %+v, want it behind ordinary keys, and hot: %v", c.name, class, c.hot)
		}
	}
}

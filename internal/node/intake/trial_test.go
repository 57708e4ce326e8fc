package intake

import (
	"testing"
	"time"
)

func TestANodeKeepsItsLeewayOnlyWhileThatCarriesMoreAndLosesNothing(t *testing.T) {
	const demand = 3000
	onlyLate := func(leeway time.Duration) int { return min(1000+4*int(leeway.Milliseconds()), demand) }
	for name, c := range map[string]struct {
		serves      func(leeway time.Duration) int // a second
		loses       int64                          // in a second
		least, most float64                        // of the time with leeway
	}{
		"it is only late":              {onlyLate, 0, 0.9, 1},
		"and loses a stray packet":     {func(l time.Duration) int { return 500 + onlyLate(l) }, 1, 0.9, 1},
		"it is full":                   {func(time.Duration) int { return 1000 }, 0, 0.01, 0.1},
		"its link is full":             {onlyLate, 20, 0, 0},
		"routers hold no request back": {func(time.Duration) int { return demand }, 0, 0, 0},
	} {
		var node trial
		var with time.Duration
		const tick, length = 100 * time.Millisecond, 2 * time.Minute
		for now := tick; now <= length; now += tick {
			leeway := time.Duration(node.leeway.Load())
			rate := c.serves(leeway)
			node.answers.Add(int64(rate / 10))
			if now%time.Second == 0 {
				node.lost.Add(c.loses)
			}
			if node.review(now, rate < demand); leeway > 0 {
				with += tick
			}
		}
		if part := float64(with) / float64(length); part < c.least || part > c.most {
			t.Errorf("%s: it had leeway for %.0f%% of the time", name, 100*part)
		}
	}
}

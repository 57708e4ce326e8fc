package intake

import (
	"testing"
	"time"

	"heatsink/internal/fairness/queue"
	"heatsink/internal/rpc/wire"
)

// A lateNode serves 1,000 cold requests a second.
type lateNode struct {
	Ambient
	now       time.Duration
	witnesses Witnesses
}

func (n *lateNode) run(d, lateness time.Duration, hotEachSecond int) {
	const step = 100 * time.Millisecond
	for range d / step {
		for i := range (1000 + hotEachSecond) / 10 {
			n.Count(&wire.Reply{Status: wire.Reply_DONE}, queue.Flow{Hot: i >= 100})
			n.Count(&wire.Reply{Status: wire.Reply_REFUSED}, queue.Flow{Hot: true})
		}
		n.now += step
		n.Observe(n.now, lateness, &n.witnesses)
	}
}

func TestOnlyLatenessThatOwesNothingToHotKeysIsTolerated(t *testing.T) {
	const ms, second = time.Millisecond, time.Second
	for name, c := range map[string]struct {
		past        func(*lateNode)
		least, most time.Duration // of an excess, at a lateness of 30 ms
	}{
		"always there":            {func(n *lateNode) { n.run(15*second, 20*ms, 0) }, 0, 0},
		"through a surge":         {func(n *lateNode) { n.run(15*second, 20*ms, 0); n.run(time.Minute, 20*ms, 2000) }, 0, 0},
		"refusing didn't help":    {func(n *lateNode) { n.run(second, 20*ms, 2000); n.run(15*second, 20*ms, 50) }, 0, 0},
		"came with the hot keys":  {func(n *lateNode) { n.run(time.Minute, 20*ms, 2000) }, 30 * ms, 30 * ms},
		"not confirmed for long":  {func(n *lateNode) { n.run(15*second, 20*ms, 0); n.run(10*time.Minute, 20*ms, 2000) }, 20 * ms, 30 * ms},
		"a spell that is over":    {func(n *lateNode) { n.run(time.Minute, 40*ms, 0); n.run(20*second, 0, 2000) }, 28 * ms, 30 * ms},
		"an overload":             {func(n *lateNode) { n.run(time.Minute, 60*ms, 0) }, 30 * ms, 30 * ms},
		"links that lose packets": {func(n *lateNode) { n.witnesses.losses.until.Store(int64(time.Hour)); n.run(time.Minute, 20*ms, 0) }, 30 * ms, 30 * ms},
	} {
		var n lateNode
		c.past(&n)
		if n.Observe(n.now, 30*ms, &n.witnesses); n.Excess() < c.least || n.Excess() > c.most {
			t.Errorf("%s: the excess is %v", name, n.Excess())
		}
	}
}

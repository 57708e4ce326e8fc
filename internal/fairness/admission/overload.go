package admission

import (
	"math"
	"slices"
	"time"

	"heatsink/internal/fairness/heat"
)

const (
	// A queue that has grown overloadLooks times in a row, looked at every overloadGap,
	// and holds more than toleratedSeconds of what can be served, means overload.
	overloadGap      = 100 * time.Millisecond
	overloadLooks    = 2
	toleratedSeconds = 0.25
)

// An overload tells a table that is simply over a limit from one that is working off
// a backlog, as after a failover. A backlog arrives at once and then shrinks.
//
// It watches only keys' first requests. They go ahead of all others, so if
// even they pile up, no refusal of a hotter key is going to make room.
type overload struct {
	on      bool
	waiting float64 // first requests that wait for tokens

	since, looked time.Duration // when some began to wait, and when they were last counted
	before        float64       // waiting then
	grown         int
}

func (o *overload) judge(now time.Duration, tolerated float64) {
	switch {
	case o.waiting == 0:
		*o = overload{}
	case o.before == 0:
		o.since, o.looked, o.before = now, now, o.waiting
	case now-o.looked >= overloadGap:
		if o.grown++; o.waiting <= o.before {
			o.grown = 0
		}
		o.looked, o.before = now, o.waiting
		o.on = o.on || o.grown >= overloadLooks && o.waiting > tolerated || now-o.since > patience
	}
}

// tolerated is how many requests may wait without that meaning overload.
// There is no telling while the pool is out of reach, or a leader is out of touch or catching up.
func (t *Table) tolerated(now time.Duration) float64 {
	read, write := &t.live.accounts[heat.Read], &t.live.accounts[heat.Write]
	young := func(p *partition) bool { return now-p.since < patience }
	if !read.CanBorrow(now) || !write.CanBorrow(now) || slices.ContainsFunc(t.led, young) {
		return math.Inf(1)
	}
	return max(tinyTokens, toleratedSeconds*min(float64(t.settings.Ceiling), read.Slice+write.Slice))
}

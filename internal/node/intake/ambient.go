package intake

import (
	"sync/atomic"
	"time"

	"heatsink/internal/fairness/heat"
	"heatsink/internal/fairness/queue"
	"heatsink/internal/rpc/wire"
)

const (
	// Replies are counted over spans of this length.
	ambientSpan = 500 * time.Millisecond
	// Hot keys can't be what makes a node late while it serves coldForEachHot others for each, or less than one flood's worth.
	coldForEachHot = 10
	// Lateness wavers, so ambientRoom times its mean is tolerated. But never more than mostTolerated, or an overload would come to pass for usual.
	ambientRoom, mostTolerated = 2, 50 * time.Millisecond
	// These are time constants. While hot keys are served they may be the cause, so the mean fades until refusing them has confirmed it.
	learnTime, forgetTime = 5 * time.Second, 5 * time.Minute
)

// Ambient is the lateness that a node has even when it serves next to no hot key, as on a crowded host or a jittery network.
// Refusing them would not relieve that, so they are refused only for the excess. See journal/ambient-lateness.md.
type Ambient struct {
	hot, cold         atomic.Int64 // served in this span
	tolerated, excess atomic.Int64

	// These are Observe's.
	began time.Duration // the span
	mean  time.Duration
}

// Count takes a reply, from any goroutine.
func (a *Ambient) Count(reply *wire.Reply, flow queue.Flow) {
	switch {
	case reply.Status != wire.Reply_DONE:
	case flow.Hot:
		a.hot.Add(1)
	default:
		a.cold.Add(1)
	}
}

// Observe takes the node's lateness, several times in a span and from one goroutine.
func (a *Ambient) Observe(now, lateness time.Duration, routers *Witnesses) {
	if span := now - a.began; span >= ambientSpan {
		hot, cold := a.hot.Swap(0), a.cold.Swap(0)
		servesHot := coldForEachHot*hot > cold && float64(hot) > heat.Flood*span.Seconds()
		goal, within := min(lateness, mostTolerated/ambientRoom), learnTime
		switch {
		case lateness > mostTolerated || routers.losses.carried(now): // an overload, whose place a surge must not inherit
			goal = 0
		case servesHot && ambientRoom*lateness > a.mean: // far less than the mean is news, whoever is served
			goal, within = 0, forgetTime
		}
		a.began, a.mean = now, a.mean+(goal-a.mean)/(within/ambientSpan)
		a.tolerated.Store(int64(ambientRoom * a.mean))
	}
	a.excess.Store(int64(max(0, lateness-a.Tolerated())))
}

// Tolerated is the most lateness that is taken to be ambient.
func (a *Ambient) Tolerated() time.Duration { return time.Duration(a.tolerated.Load()) }

// Excess is the node's lateness beyond that.
func (a *Ambient) Excess() time.Duration { return time.Duration(a.excess.Load()) }

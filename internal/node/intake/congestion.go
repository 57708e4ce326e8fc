package intake

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"heatsink/internal/fairness/queue"
	"heatsink/internal/node/background"
	"heatsink/internal/node/shard"
	"heatsink/internal/rpc/liveness"
	"heatsink/internal/rpc/wire"
)

const (
	// congestionPeriod is how often the verdict is renewed. One that isn't lapses after two.
	congestionPeriod = 100 * time.Millisecond
	// If fewer cold requests in a period are slow, that is more likely for a disk or a distant zone, which neither cure helps.
	manyRequests = 500
	// But a slow machine is full with fewer, and they then wait this long in its inbox.
	leastRequests, longWait = 100, 10 * time.Millisecond
	// usualDelay is a round trip between zones and a sync, with room to spare.
	usualDelay = 4 * time.Millisecond
	// maxGap is all that was found to help a node whose network is on time.
	maxGap = 8 * time.Millisecond
	// queueingMemory is the periods over which queueing is averaged: about a report's worth.
	queueingMemory = 8
	maxTimings     = 1024
	// A larger request's time says more of its own size than of the node.
	ordinaryUnits = 8
)

// Congestion judges whether the node has more work than it can keep up with, by timing one
// cold request of each turn. Hot ones wait by design, so a flood of them is no evidence.
// It goes by medians, so that one stuck partition or starved table is none either.
//
// It has two cures. The gap makes batches larger on all the node's streams, both ways; queueing
// tells control to give some of its leaders to others. Both are zero until cold requests already wait.
type Congestion struct {
	verdict atomic.Pointer[verdict]

	mu            sync.Mutex
	began         time.Duration // the period
	requests      int
	delays, waits []time.Duration
}

type verdict struct {
	gap      time.Duration // to leave between small batches
	queueing time.Duration // in the inbox. Unlike the whole delay, it owes nothing to other nodes
	until    time.Duration
}

// A timing is of one request, and stands for all the cold ones since the last.
type timing struct {
	arrived, taken time.Duration
	requests       int
}

func (c *Congestion) at(now time.Duration) verdict {
	if v := c.verdict.Load(); v != nil && now < v.until {
		return *v
	}
	return verdict{}
}

// served takes the timing of a request that is being answered now.
func (c *Congestion) served(now time.Duration, t timing) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.requests += t.requests
	if len(c.delays) < maxTimings {
		c.delays, c.waits = append(c.delays, now-t.arrived), append(c.waits, t.taken-t.arrived)
	}
	if now-c.began >= congestionPeriod {
		c.verdict.Store(c.judge(now))
		c.began, c.requests, c.delays, c.waits = now, 0, c.delays[:0], c.waits[:0]
	}
}

func (c *Congestion) judge(now time.Duration) *verdict {
	requests, wait := int(time.Duration(c.requests)*congestionPeriod/(now-c.began)), median(c.waits)
	if requests < leastRequests || requests < manyRequests && wait < longWait {
		return nil
	}
	// The gap itself adds about one gap to the delay, half on the way to a follower and half on the
	// way back. Since it is only half of the excess, it dies away once nothing else is causing any.
	gap := (median(c.delays) - usualDelay) / 2
	queueing := c.at(now).queueing
	queueing += (wait - queueing) / queueingMemory
	return &verdict{min(max(gap, 0), maxGap), queueing, now + 2*congestionPeriod}
}

func median(times []time.Duration) time.Duration {
	slices.Sort(times)
	return times[len(times)/2]
}

// Gap returns what a node that is so late leaves between batches, and asks others to leave.
func (c *Congestion) Gap(now, lateness time.Duration) time.Duration {
	return max(c.at(now).gap, liveness.Pace(lateness))
}

// Queueing returns the median wait of cold requests to be taken up, while there are a great many or it is long.
func (c *Congestion) Queueing(now time.Duration) time.Duration { return c.at(now).queueing }

// A Sampler picks the requests of one shard that are timed, for Congestion and for the pace of background work.
type Sampler struct {
	Congestion *Congestion
	Background *background.Budget // may be nil
	Clock      func() time.Duration

	timed   bool // it has picked one in this turn
	untimed int  // cold requests since that one
}

// BeginTurn has the next cold request timed.
func (s *Sampler) BeginTurn() { s.timed = false }

// Client returns whom the shard is to answer, for a request that is being taken up now.
func (s *Sampler) Client(q Request, now time.Duration) shard.Client {
	if q.Flow().Hot {
		return q.From
	}
	s.untimed++
	if s.timed {
		return q.From
	}
	timed := &timedClient{q.From, s, q.Kind, timing{q.Arrived, now, s.untimed}}
	s.timed, s.untimed = true, 0
	return timed
}

// A timedClient stands in for the client of a request that is being timed.
type timedClient struct {
	shard.Client
	sampler *Sampler
	kind    wire.Request_Kind
	timing
}

func (c *timedClient) Reply(reply *wire.Reply, flow queue.Flow) {
	if reply.Status == wire.Reply_DONE {
		now := c.sampler.Clock()
		c.sampler.Congestion.served(now, c.timing)
		if write := c.kind == wire.Request_WRITE; (write || c.kind == wire.Request_GET) && reply.Units <= ordinaryUnits && !flow.Hot {
			c.sampler.Background.Served(now, now-c.arrived, write)
		}
	}
	c.Client.Reply(reply, flow)
}

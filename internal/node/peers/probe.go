package peers

import (
	"math"
	"slices"
	"time"

	"heatsink/internal/rpc/wire"
)

// A node that leads nothing keeps up, whether or not it has recovered. So a probe loads it with ballast, which no client waits for:
// padded pings for its link, and threads that spin for its cores. Leading adds little to what a node receives, so that isn't probed.
const (
	// The load rises for probeRamp, so that a narrow link is found by a short queue, and is then held until probeLength.
	probeRamp, probeLength = 1500 * time.Millisecond, 2500 * time.Millisecond
	// A node that is still behind after so long without a load is too slow even to follow.
	settleTime = 3 * time.Second
	// The rest before a probe doubles with each that fails, within these bounds.
	shortestRest, longestRest = 500 * time.Millisecond, 30 * time.Second
	// Ballast is added every probeStep. At most probeSlack's worth is made up for later, or counted ahead.
	probeStep, probeSlack = 2 * time.Millisecond, 50 * time.Millisecond
	packetBytes           = 1400
	// passMark is the part of a probe's work that the node must get done.
	passMark = 0.9
	// effortMemory is the time over which a node's effort is averaged.
	effortMemory = 2 * time.Second
)

// padding bounds the ballast of one ping.
var padding [1 << 20]byte

// Effort is what a node has spent on its work, or spends in a second: seconds of CPU, and what it has sent to routers and peers, apart from snapshots.
type Effort struct{ CPU, Bytes, Batches float64 }

// with combines two efforts, part by part.
func (e Effort) with(other Effort, f func(a, b float64) float64) Effort {
	return Effort{f(e.CPU, other.CPU), f(e.Bytes, other.Bytes), f(e.Batches, other.Batches)}
}

func (e Effort) plus(other Effort, times float64) Effort {
	return e.with(other, func(a, b float64) float64 { return a + times*b })
}

func (e Effort) message() *wire.Effort {
	return &wire.Effort{Cores: float32(e.CPU), Bytes: float32(e.Bytes), Batches: float32(e.Batches)}
}

type effortMeter struct {
	total, rate Effort
	read        time.Duration
}

// Worked takes all that the process has spent so far, with its ballast. Call it before each Tick.
func (t *Tracker) Worked(now time.Duration, total Effort) {
	m := &t.effort
	elapsed, done := (now - m.read).Seconds(), total.plus(m.total, -1)
	if elapsed <= 0 {
		return
	}
	fresh := -math.Expm1(-elapsed / effortMemory.Seconds())
	m.total, m.read, m.rate = total, now, m.rate.plus(m.rate, -fresh).plus(done, fresh/elapsed)
	if p := t.slowness.probe; p.running(now) {
		p.account(now, min(elapsed, (now-p.begins).Seconds()), t.share(), done)
	}
}

// share is the effort that would fall to this node, if it and its peers worked equally. The median stands for them, so a few busy ones don't count.
// If none tells of its effort, as an earlier release doesn't, a slow node goes by its own from before it was late: a follower's proves nothing.
func (t *Tracker) share() Effort {
	if t.Slow() && !slices.ContainsFunc(t.peers, func(p *peer) bool { return p.yardstick.effort != nil }) {
		return t.slowness.usual
	}
	part := func(own float64, of func(*wire.Effort) float32) float64 {
		var theirs []float32
		for _, p := range t.peers {
			if p.yardstick.effort != nil {
				theirs = append(theirs, of(p.yardstick.effort))
			}
		}
		if len(theirs) == 0 {
			return own
		}
		slices.Sort(theirs)
		n := float64(len(theirs))
		return (own + n*float64(theirs[(len(theirs)-1)/2])) / (n + 1)
	}
	own := t.effort.rate
	return Effort{part(own.CPU, (*wire.Effort).GetCores), part(own.Bytes, (*wire.Effort).GetBytes), part(own.Batches, (*wire.Effort).GetBatches)}
}

// A probe is a slow node's next or present attempt to show that it has recovered.
type probe struct {
	rest, begins time.Duration
	loaded       time.Duration // when it last led, or carried ballast
	overwhelmed  bool          // it has fallen behind without either
	asked, done  Effort
	owed         Effort // the difference, within probeSlack
}

func newProbe(now time.Duration) *probe {
	return &probe{rest: shortestRest, loaded: now, begins: now + shortestRest}
}

func (p *probe) fail(now time.Duration) {
	p.overwhelmed = p.overwhelmed || now >= p.loaded+settleTime
	if p.running(now) {
		p.rest = min(2*p.rest, longestRest)
		p.begins = now + p.rest
	}
	p.begins = max(p.begins, now+shortestRest)
	p.asked, p.done, p.owed = Effort{}, Effort{}, Effort{}
}

// running accepts nil.
func (p *probe) running(now time.Duration) bool { return p != nil && now >= p.begins }

func (p *probe) over(now time.Duration) bool { return now >= p.begins+probeLength }

func (p *probe) account(now time.Duration, seconds float64, share, done Effort) {
	p.loaded = now
	asked := Effort{}.plus(share, seconds*min(1, float64(now-p.begins)/float64(probeRamp)))
	p.asked, p.done = p.asked.plus(asked, 1), p.done.plus(done, 1)
	p.owed = p.owed.plus(asked, 1).plus(done, -1).with(share, func(owed, rate float64) float64 {
		slack := max(rate*probeSlack.Seconds(), min(rate, 1))
		return min(max(owed, -slack), slack)
	})
}

// keptUp leaves batches out, since pings to a few peers can't be as many as a busy node's.
func (p *probe) keptUp() bool {
	return p.done.CPU >= passMark*p.asked.CPU && p.done.Bytes >= passMark*p.asked.Bytes
}

// sendBallast sends what a running probe is owed, to the live peers in turn.
func (t *Tracker) sendBallast(now time.Duration) {
	owed := t.slowness.probe.owed
	alive := slices.DeleteFunc(slices.Clone(t.peers), func(p *peer) bool { return !p.Alive })
	for _, p := range alive { // a pair that rests has too few round trips to show a queue
		p.neededUntil = max(p.neededUntil, now+2*Interval)
	}
	leastBytes := min(packetBytes, 1+t.share().Bytes*probeSlack.Seconds()/2) // or the pings' headers would be most of the load
	pings := min(int(max(owed.Batches, owed.Bytes/leastBytes)), len(alive))
	for i := range pings {
		p := alive[(int(now/probeStep)+i)%len(alive)]
		ping := t.nextPingTo(now, p, false)
		ping.Ballast = padding[:min(max(0, int(owed.Bytes)/pings-ping.SizeVT()), len(padding))]
		t.env.Ping(p.Address, ping)
	}
}

// Spinners returns how many threads are to keep a core busy until the next Tick.
func (t *Tracker) Spinners(now time.Duration) int {
	if p := t.slowness.probe; !p.running(now) || p.owed.CPU <= 0 {
		return 0
	}
	return int(math.Ceil(t.share().CPU / passMark))
}

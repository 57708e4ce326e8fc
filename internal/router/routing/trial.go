package routing

import "time"

const (
	// Answers are summed over spans of several slow round trips.
	trialSpan = 1500 * time.Millisecond
	// A trial is due when a window holds calls back, and answers come at less than this part of their rate in calm.
	// A window that has always held calls back has nothing to compare with. It makes trials until there is a sign of overload.
	trialBelow = 0.75
	// It lets them take trialRoom times as long as they did. After trialSpans they must come trialGain times as fast,
	// or as fast as makes no trial due. And they must never take more than trialLimit times as long.
	trialRoom, trialLimit, trialGain, trialSpans = 1.6, 1.4, 1.5, 2
	// Each one that fails doubles the rest before the next, up to this many spans.
	longestRest = 16
	// No trial lets answers take longer than this, which leases and tokens barely survive.
	longestTolerated = time.Second
)

// A trial finds out whether a delay is a queue, when a window has shrunk for it to less than the node used to carry.
//
// Round trips can't tell, since a path that jitters looks like a queue that comes and goes. What tells them apart is more load:
// a full link carries no more, and takes longer, where one that is only late carries more in the same time.
// One router may gain at the others' cost. But they all try, and the delay that they share then ends every trial.
type trial struct {
	began time.Duration // the present span
	sum   throughput    // of its answers, and of the seconds that they took
	late  bool          // the link was paced at some time in it
	held  bool          // and calls waited

	calm         float64    // answers a second in the latest span that was neither
	informed     bool       // in some span no call waited, or there has been such a sign
	before       throughput // the span that led to the trial; zero if there is none
	spans        int        // that it has lasted
	rest, rested int        // spans to wait before the next, and how many have passed since calm or the last
}

// A throughput is answers a second, and the mean of the seconds that they took.
type throughput struct{ rate, delay float64 }

// tolerated is the delay for which the window should not shrink, or zero.
func (t *trial) tolerated() time.Duration {
	return min(time.Duration(trialRoom*t.before.delay*float64(time.Second)), longestTolerated)
}

// noteOverload takes a sign that the delay is a queue: packets have been lost, or busy keys wait.
func (t *trial) noteOverload() { t.informed = true }

// observe takes an answered try, whether its link is paced, and whether calls wait for the window.
func (t *trial) observe(now, took time.Duration, late, held bool) {
	if length := now - t.began; length >= trialSpan {
		if t.sum.rate > 0 {
			t.judge(throughput{t.sum.rate / length.Seconds(), t.sum.delay / t.sum.rate})
		}
		t.began, t.sum, t.late, t.held = now, throughput{}, false, false
	}
	t.sum.rate++
	t.sum.delay += took.Seconds()
	t.late, t.held = t.late || late, t.held || held
}

func (t *trial) judge(span throughput) {
	t.informed = t.informed || !t.held
	short := !t.informed || span.rate < trialBelow*t.calm
	switch {
	case !t.late && !t.held:
		*t = trial{calm: span.rate, informed: true}
	case span.delay < t.before.delay/trialRoom: // that delay has gone
		*t = trial{calm: t.calm, informed: t.informed}
	case t.spans > 0:
		t.spans++
		barren := t.spans > trialSpans && t.held && short && span.rate < trialGain*t.before.rate
		if barren || span.delay > trialLimit*t.before.delay {
			t.before, t.spans, t.rest, t.rested = throughput{}, 0, min(2*t.rest+1, longestRest), 1
		}
	case t.late && t.held && short && t.rested > t.rest: // the first span is partly of calm
		t.before, t.spans = span, 1
	default:
		t.rested++
	}
}

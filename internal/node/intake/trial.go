package intake

import (
	"sync/atomic"
	"time"
)

const (
	// Answers are counted over spans of a few slow round trips.
	trialSpan = time.Second
	// Leeway is worth having if answers come trialGain times as fast as with none.
	trialGain = 1.1
	// The first trial may have been compared with windows that were still closing, so it is soon repeated. Later ones cost a true overload its quick refusals.
	firstRest, laterRest = 2 * time.Second, 16 * time.Second
	// A step that no router has needed for this long is given back.
	keptFor = 8 * time.Second
	// The link is full if it loses a packet for so many answers. A few are lost on any network.
	answersForALoss = 1000
	// One that is full can go for seconds without losing any, so it then gets no trial for this long.
	restAfterLoss = 8 * time.Second
)

// leeways are the steps. The first must be enough to add a place to the smallest window. With the last, answers may take about a second, which leases and tokens barely survive.
var leeways = [...]time.Duration{0, 250 * time.Millisecond, 750 * time.Millisecond}

// A trial finds out whether the delay for which routers hold requests back is a queue. See journal/outliers.md.
//
// Only more load tells: a full node answers no more, where one that is only late answers more in the same time. A router can't
// try that alone if it is one of hundreds. It has too few answers to count, and would gain at the others' cost. So the node has them all try at once.
//
// On a link that is full, even one trial leaves writes unknown. Round trips can't tell its losses from a crowded host's stalls, but the kernel can.
type trial struct {
	answers, lost, leeway atomic.Int64

	// These are review's.
	began         time.Duration // the span
	held          bool          // routers held requests back as it began
	latest, base  float64       // answers a second in the span before, and in the last that was held back with no leeway
	step          int
	moved         time.Duration // when that last changed
	needed, eased time.Duration // when routers last held requests back, and last didn't
	resumes       time.Duration // when the next may begin
	failed        bool          // one has, since routers last needed nothing
}

func (t *trial) review(now time.Duration, held bool) {
	if held {
		t.needed = now
	} else {
		t.eased = now
	}
	answers, step := float64(t.answers.Load()), 0
	rate := answers / max(now-t.began, time.Millisecond).Seconds()
	switch {
	case float64(answersForALoss*t.lost.Load()) > max(t.latest*trialSpan.Seconds(), answers):
		t.resumes = max(t.resumes, now+restAfterLoss)
	case now-t.began >= trialSpan || held && !t.held:
		step = t.judge(now, rate, held && t.held)
	default:
		return
	}
	if step != t.step {
		t.step, t.moved = step, now
	}
	t.began, t.held, t.latest = now, held, rate
	t.answers.Store(0)
	t.lost.Store(0)
	t.leeway.Store(int64(leeways[step]))
}

// judge takes a span, and whether requests were held back all through it. It returns the next one's step.
func (t *trial) judge(now time.Duration, rate float64, held bool) int {
	switch {
	case now-max(t.needed, t.moved) >= keptFor:
		t.failed = false
		return max(t.step-1, 0)
	case !held:
		return t.step
	case t.step == 0:
		if t.base = rate; now < t.resumes {
			return 0
		}
	case rate < trialGain*t.base:
		if t.resumes = now + firstRest; t.failed {
			t.resumes = now + laterRest
		}
		t.failed = true
		return 0
	case now-max(t.moved, t.eased) >= laterRest: // the base may have been a stall's, or the node may be full by now
		t.resumes = now + firstRest
		return 0
	}
	return min(t.step+1, len(leeways)-1)
}

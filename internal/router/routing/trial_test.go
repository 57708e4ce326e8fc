package routing

import (
	"testing"
	"time"
)

// A carrier is a node that is offered 200 requests a second, behind a window that a trial watches.
type carrier struct {
	trial
	now time.Duration
}

// run answers as respond says, given whether a trial is on. It returns the part of the time for which one was.
func (c *carrier) run(length time.Duration, respond func(tried bool) (rate int, took time.Duration)) float64 {
	var tried time.Duration
	for end := c.now + length; c.now < end; {
		rate, took := respond(c.tolerated() > 0)
		gap := time.Second / time.Duration(rate)
		if c.now += gap; c.tolerated() > 0 {
			tried += gap
		}
		c.observe(c.now, took, took > calmDelay, rate < 200)
	}
	return float64(tried) / float64(length)
}

func prompt(bool) (int, time.Duration) { return 200, ms }

func TestATrialLastsOnlyWhileMoreIsCarriedInTheSameTime(t *testing.T) {
	type response struct {
		rate int
		took time.Duration
	}
	for name, c := range map[string]struct {
		before, during response
		least, most    float64
	}{
		"the link is only late":                 {response{40, 400 * ms}, response{200, 450 * ms}, 0.95, 1},
		"it is full":                            {response{40, 400 * ms}, response{40, 640 * ms}, 0.01, 0.1},
		"it is full, and drops the rest":        {response{40, 400 * ms}, response{45, 450 * ms}, 0.01, 0.2},
		"it is full, but gains at others' cost": {response{40, 400 * ms}, response{100, 600 * ms}, 0.01, 0.1},
		"it carries what it did in calm":        {response{180, 400 * ms}, response{180, 640 * ms}, 0, 0},
	} {
		var node carrier
		node.run(5*time.Second, prompt)
		part := node.run(3*time.Minute, func(tried bool) (int, time.Duration) {
			if tried {
				return c.during.rate, c.during.took
			}
			return c.before.rate, c.before.took
		})
		if part < c.least || part > c.most {
			t.Errorf("%s: trials took %.0f%% of the time", name, 100*part)
		}
		if node.run(2*trialSpan+ms, prompt); node.tolerated() > 0 {
			t.Errorf("%s: a trial has outlasted the delay", name)
		}
	}
}

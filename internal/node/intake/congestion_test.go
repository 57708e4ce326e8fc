package intake

import (
	"testing"
	"time"
)

// serveFor plays a second of turns, one each millisecond, and returns when it ends.
func serveFor(c *Congestion, from time.Duration, turnRequests int, delay func(turn int, gap time.Duration) time.Duration) time.Duration {
	now := from
	for turn := range 1000 {
		now += time.Millisecond
		took := delay(turn, c.at(now).gap)
		c.served(now, timing{arrived: now - took, taken: now - took/2, requests: turnRequests})
	}
	return now
}

func queueOf(queue time.Duration) func(int, time.Duration) time.Duration {
	return func(_ int, gap time.Duration) time.Duration { return queue + gap }
}

func TestOnlyManySlowRequestsOrALongQueueAreCongestion(t *testing.T) {
	aFewAreStuck := func(turn int, _ time.Duration) time.Duration {
		if turn%3 == 0 {
			return 2 * time.Second
		}
		return time.Millisecond
	}
	for name, c := range map[string]struct {
		turnRequests int
		delay        func(int, time.Duration) time.Duration
		want         time.Duration
	}{
		"many and quick":                  {50, queueOf(usualDelay), 0},
		"few and slow":                    {4, queueOf(longWait), 0},
		"few that wait long in the inbox": {2, queueOf(time.Second), maxGap},
		"next to none":                    {0, queueOf(time.Second), 0},
		"a few are stuck":                 {50, aFewAreStuck, 0},
		"many and slow":                   {50, queueOf(time.Second), maxGap},
	} {
		var gauge Congestion
		if v := gauge.at(serveFor(&gauge, 0, c.turnRequests, c.delay)); v.gap != c.want {
			t.Errorf("%s: %+v, want a gap of %v", name, v, c.want)
		}
	}
}

func TestTheGapDoesNotOutliveItsCause(t *testing.T) {
	var c Congestion
	now := serveFor(&c, 0, 50, queueOf(time.Second))
	if v := c.at(now + 2*congestionPeriod); v != (verdict{}) {
		t.Errorf("with no traffic left: %+v", v)
	}
	if v := c.at(serveFor(&c, now, 50, queueOf(usualDelay/2))); v.gap != 0 {
		t.Errorf("the gap keeps itself going: %+v", v)
	}
}

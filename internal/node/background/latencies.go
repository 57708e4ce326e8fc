package background

import (
	"math"
	"time"
)

const (
	// tailShare is the part of the requests that lie beyond the tail, which is thus their p98.
	tailShare = 0.02
	// gain is how far one request too many moves the tail, or the rate: by about a tenth.
	gain = 0.1
	// The tail moves by at most about a tenth in a period, so that one stall hardly shows in it.
	// At first the calm tail rises ten times more slowly, or it would learn from the harm that has only just been stopped.
	tailStep, calmRise = 0.1, 0.01
	// harmLasts is how long that harm is taken to last. If requests are still slow after it, something else is the cause.
	harmLasts = time.Second
	// firstTail is high, since the calm tail falls more quickly than it rises.
	firstTail = 10 * time.Millisecond
)

// A tolerance is the harm that background work may do. A request is late if it takes more than factor times the
// calm tail, and also more than least. The work gives way once more than a share of requests are late.
type tolerance struct {
	factor float64
	least  time.Duration
	share  float64
}

var (
	usualTolerance = tolerance{factor: 1.5, share: 0.015}
	// Until a repair ends, one more failure can stop a partition, so it doesn't give way for a few milliseconds.
	// This keeps a client's p99 within 10 ms, of which the router and the network take some, or twice its calm p99, which lies above the tail.
	repairTolerance = tolerance{factor: 2.5, least: 8 * time.Millisecond, share: 0.0075}
	// One that would miss its deadline may do twice the harm.
	overdueTolerance = tolerance{factor: 5, least: 16 * time.Millisecond, share: 0.0075}
)

// latencies follows the time that one kind of request takes. Reads and writes each have their own,
// since a write takes several times as long, and harm to reads would otherwise not show.
type latencies struct {
	tail, calm float64 // in nanoseconds: lately, and without background work

	// In this period:
	served, beyondTail float64
	excess             float64 // late requests, less the share that may be
}

func newLatencies() latencies { return latencies{tail: float64(firstTail), calm: float64(firstTail)} }

func (l *latencies) add(took time.Duration, t tolerance) {
	l.served++
	if float64(took) > l.tail {
		l.beyondTail++
	}
	if l.excess -= t.share; took > t.least && float64(took) > t.factor*l.calm {
		l.excess++
	}
}

// endPeriod returns the logarithm of the cut that these requests call for, which is negative if few were late.
// It is told for how long background work has been innocent of the latencies. Unless it is, they can only lower the calm tail.
func (l *latencies) endPeriod(innocent time.Duration) (cut float64) {
	cut = gain * l.excess
	l.tail *= math.Exp(min(max(gain*(l.beyondTail-tailShare*l.served), -tailStep), tailStep))
	if innocent > harmLasts {
		l.calm *= 1 + tailStep
	} else if innocent > 0 {
		l.calm *= 1 + calmRise
	}
	l.calm = min(l.calm, l.tail)
	l.served, l.beyondTail, l.excess = 0, 0, 0
	return cut
}

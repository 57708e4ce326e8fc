package background

import (
	"math"
	"time"
)

const (
	// tailShare is the part of the requests that lie beyond the tail, which is thus their p98.
	tailShare = 0.02
	// A request is late if it takes so many times the calm tail. Background work gives way once more than lateShare are.
	lateFactor, lateShare = 1.5, 0.015
	// A repair may slow requests more than other work, since until it ends one more failure can stop a partition.
	repairFactor = 2
	// gain is how far one request too many moves the tail, or the rate: by about a tenth.
	gain = 0.1
	// The tail moves by at most about a tenth in a period, so that one stall hardly shows in it.
	// The calm tail rises ten times more slowly, or it would learn from the harm that has only just been stopped.
	tailStep, calmRise = 0.1, 0.01
	// firstTail is high, since the calm tail falls more quickly than it rises.
	firstTail = 10 * time.Millisecond
)

// latencies follows the time that one kind of request takes. Reads and writes each have their own,
// since a write takes several times as long, and harm to reads would otherwise not show.
type latencies struct {
	tail, calm float64 // in nanoseconds: lately, and without background work

	served, beyondTail, late float64 // in this period
}

func newLatencies() latencies { return latencies{tail: float64(firstTail), calm: float64(firstTail)} }

func (l *latencies) add(took time.Duration, factor float64) {
	l.served++
	if float64(took) > l.tail {
		l.beyondTail++
	}
	if float64(took) > factor*l.calm {
		l.late++
	}
}

// endPeriod returns the logarithm of the cut that these requests call for, which is negative if few were late.
// Unless background work is innocent of the period's latencies, they can only lower the calm tail.
func (l *latencies) endPeriod(innocent bool) (cut float64) {
	cut = gain * (l.late - lateShare*l.served)
	l.tail *= math.Exp(min(max(gain*(l.beyondTail-tailShare*l.served), -tailStep), tailStep))
	if innocent {
		l.calm *= 1 + calmRise
	}
	l.calm = min(l.calm, l.tail)
	l.served, l.beyondTail, l.late = 0, 0, 0
	return cut
}

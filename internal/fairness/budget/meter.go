package budget

import (
	"math"
	"time"
)

// meterMemory is the time constant of a meter: many exchanges, but a small part of a surge.
const meterMemory = 500 * time.Millisecond

// A meter measures a recent rate, a second.
type meter struct {
	rate float64
	at   time.Duration
}

func (m *meter) add(n float64) { m.rate += n / meterMemory.Seconds() }

// fade skips steps too small to matter, since a busy meter is read for every request.
func (m *meter) fade(now time.Duration) {
	if now-m.at >= slot/2 {
		m.rate *= math.Exp(float64(m.at-now) / float64(meterMemory))
		m.at = now
	}
}

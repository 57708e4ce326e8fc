package budget

import (
	"math"
	"time"
)

// meterMemory is the time constant of the meters that size loans: many exchanges, but a small part of a surge.
const meterMemory = 500 * time.Millisecond

// A meter measures a recent rate, a second. Its owner always gives it the same time constant.
type meter struct {
	rate float64
	at   time.Duration
}

func (m *meter) add(n float64, memory time.Duration) { m.rate += n / memory.Seconds() }

// fade skips steps too small to matter, since a busy meter is read for every request.
func (m *meter) fade(now, memory time.Duration) {
	if now-m.at >= slot/2 {
		m.rate *= math.Exp(float64(m.at-now) / float64(memory))
		m.at = now
	}
}

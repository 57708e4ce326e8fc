package client

import (
	"math/rand/v2"
	"time"
)

// A Cadence gives a member a moment of its own in each period, at which it reports.
//
// Members that rested for a period after each answer would fall into step whenever control kept them all waiting. Control would
// then be flooded and idle by turns, and could ask for full reports only during the floods. See journal/busy-control.md.
type Cadence struct {
	period time.Duration
	origin time.Time
}

// NewCadence draws the moment.
func NewCadence(period time.Duration) Cadence {
	return Cadence{period, time.Now().Add(-rand.N(period))}
}

// Rest returns the time until the next moment.
func (c Cadence) Rest() time.Duration { return c.period - time.Since(c.origin)%c.period }

package budget

import "time"

// takeoverPace is the share of its slice that a leader mints while it is ahead.
const takeoverPace = 1.0 / 3

// A Takeover lets a new leader serve at once, though its predecessor may mint for a little longer.
//
// Tokens are minted for moments, and each moment only once. Those before First are left to the
// predecessor. The new leader mints for the ones after, ahead of their time but slowly, until the present has
// caught up. So the two together are never further ahead of the budget than a third of the predecessor's lease,
// however often leaders change, and nobody has to know whether the predecessor is really dead.
type Takeover struct {
	At    time.Duration // when the leader began
	First time.Duration // the first moment that is its own
}

// Moment returns up to which moment the leader mints by a given time.
func (k Takeover) Moment(t time.Duration) time.Duration {
	return max(t, k.First+time.Duration(takeoverPace*float64(t-k.At)))
}

// Pace returns the share of its slice that the leader mints between two times.
func (k Takeover) Pace(from, to time.Duration) float64 {
	if to <= from || k.Moment(from) == from {
		return 1
	}
	return float64(k.Moment(to)-k.Moment(from)) / float64(to-from)
}

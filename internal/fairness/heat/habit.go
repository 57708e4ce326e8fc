package heat

import (
	"math"
	"time"
)

const (
	// A habit is learned an epoch late, so that a surge can't pass itself off as usual.
	usualEpoch = 2 * time.Second
	// It covers up to longPast. With less than shortPast, the latest epoch can't be spared.
	longPast  = time.Minute
	shortPast = 6 * time.Second
	// A key may come drift times as often as it did before that is any surprise.
	drift = 1.2
)

// A habit is how often a key came while there was enough for all. Without it, a key that
// has always sent 5 a second would look hotter than those that have just begun to flood.
//
// Nothing is learned at a limit. So habits add up to no more than the limit can serve.
type habit struct {
	// novelty is above zero for a key that was there for only the end of the calm.
	// Keys that heat up slowly acquire habits on the way, and must rank behind older ones.
	novelty float64
	born    time.Duration

	past, latest span
	began        time.Duration // the present epoch
	visits       float64       // since then
}

// A span is some visits, and the time that they took.
type span struct{ visits, seconds float64 }

func (s span) plus(t span) span { return span{s.visits + t.visits, s.seconds + t.seconds} }

func newHabit(now time.Duration) habit { return habit{born: now, began: now} }

// date works out the habit's novelty, if the partition had been watched for so long when the calm ended.
func (h *habit) date(calmUntil, watched time.Duration) {
	const margin = 1.5 // a slow key takes a while to be seen
	h.novelty = float64(min(watched, longPast/2))/float64(max(calmUntil-h.born, usualEpoch)) - margin
}

func (h *habit) present(now time.Duration) span {
	return span{h.visits, max(0, now-h.began).Seconds()}
}

// count notes visits that were made in calm.
func (h *habit) count(now time.Duration, visits float64) {
	if now-h.began >= usualEpoch {
		h.learn(h.latest)
		h.latest, h.began, h.visits = h.present(now), now, 0
	}
	h.visits += visits
}

// interrupt notes a visit at a limit, where there has been no calm since the given time.
func (h *habit) interrupt(now, calmUntil time.Duration) {
	if h.past.seconds < shortPast.Seconds() {
		h.learn(h.latest.plus(h.present(calmUntil)))
	}
	h.latest, h.began, h.visits = span{}, now, 0
}

func (h *habit) learn(s span) {
	past := h.past.plus(s)
	if s.seconds == 0 || past.seconds < usualEpoch.Seconds() {
		return
	}
	kept := min(1, longPast.Seconds()/past.seconds)
	h.past = span{past.visits * kept, past.seconds * kept}
}

// usual returns the key's visits a second, or zero if it has no past.
func (h *habit) usual() float64 { return h.past.visits / max(1, h.past.seconds) }

// inherit takes the usual rate that an earlier leader had learned, and isn't too sure of it.
func (h *habit) inherit(usual float64) {
	if h.past.visits == 0 {
		h.past = span{usual * usualEpoch.Seconds(), usualEpoch.Seconds()}
		h.born -= longPast
	}
}

// surprise says by how many standard deviations a count of visits exceeds the habit, if the count
// fades with this time constant. The root of a Poisson count has a variance of 1/4 whatever its mean,
// and half that if it fades. So a short past, which says little, leaves the key more leeway.
func (h *habit) surprise(visits float64, within time.Duration) float64 {
	if h.past.visits == 0 {
		return math.Inf(1)
	}
	excess := math.Sqrt(visits) - math.Sqrt(drift*h.usual()*within.Seconds())
	return excess / math.Sqrt(1.0/8+within.Seconds()/h.past.seconds/4)
}

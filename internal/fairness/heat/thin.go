package heat

// A baseline of a few visits is thin: its leeway excuses twice the rate that was counted. Hundreds of keys that heat up slowly all have such baselines,
// and none is past its own by more than chance. Together they give themselves away. So while they are much of the demand, they rank as if they had none.
// That makes no key hot. See journal/bugs/f82-keys-with-a-past-in-a-crowd.md and journal/slow-crowds-with-pools.md.

const (
	// A baseline is wholly thin up to thinVisits, and not at all from twice that.
	thinVisits = 12
	// It hides a key that has returned if it leaves no more than hiddenSurplus, which is less than a player's one quick return.
	hiddenSurplus = 0.6
	// Thin baselines begin to lose their worth when the keys that they hide make leastThin of the latest thinSample requests, and have none from twice that.
	leastThin, thinSample = 0.1, 128
)

// thinness is from 0 to 1. It is zero with no baseline. The further a key has strayed past its baseline, the less the visits that it rests on count for.
func (v *visits) thinness() float64 {
	if v.usual() == 0 {
		return 0
	}
	return 1 - beyond(v.past.visits/(1+v.unusual()), thinVisits)
}

// hidden is its thinness, if only its baseline keeps it from ranking behind a player who has returned.
func (v *visits) hidden() float64 {
	if v.bare < 1 || v.unusual() > hiddenSurplus {
		return 0
	}
	return v.thinness()
}

// thinShare is the part of the latest requests whose keys are hidden.
type thinShare float64

func (s *thinShare) observe(thinness float64) { *s += (thinShare(thinness) - *s) / thinSample }

// weight says how far thin baselines are set aside, from 0 to 1.
func (s thinShare) weight() float64 { return beyond(float64(s), leastThin) }

// beyond rises from 0 at a threshold to 1 at twice that.
func beyond(x, threshold float64) float64 { return min(max(0, x/threshold-1), 1) }

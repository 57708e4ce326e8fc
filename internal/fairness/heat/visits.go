package heat

import (
	"math"
	"time"
)

const (
	// A player's burst can be larger than a hot key's share, but then it ends. So what counts is how often
	// a key comes back: up to burstRequests, each within burstGap of the last, are one visit.
	burstRequests = 16
	burstGap      = 30 * time.Millisecond
	// A batch counts as at most batchRequests, however many items it asks of the key. Otherwise one call would make a player hot.
	batchRequests = burstRequests / 2
	// Its size adds a visit at largeBatch items, and another at twice that. So it waits behind those who ask for little, and a key that keeps sending such turns hot.
	largeBatch = 25
	// A client makes up to maxAttempts at a request that is refused.
	maxAttempts = 10

	// A key of which nothing is known is expected to make coldRate visits a second.
	// A key is hot if it comes twice as often as expected, and hotRate more.
	coldRate = 0.2
	hotRate  = 2.5

	// A baseline covers from about shortPast to longPast, and excuses at most maxBaseline visits a second.
	shortPast   = 1200 * time.Millisecond
	longPast    = time.Minute
	maxBaseline = 25
	// It is taken to be leeway standard deviations higher than it was counted.
	leeway = 0.8
	// In a surge, a key that was there before is less likely to be hot than a newcomer, by this much evidence.
	familiarity = 1.5
	// noveltyEvidence scales what a short past counts against a key.
	noveltyEvidence = 1.7
)

// visits weighs the evidence that a key is hot, with Page's cumulative sum: the logarithm of the odds that
// its visits come at a hot rate rather than at the expected one, over whichever recent stretch makes them highest.
// No test is quicker for the same number of false alarms, and a sum of x befalls an innocent key about once in e^x.
//
// It keeps two sums, and believes the kinder. One expects a cold key. The other expects the key's own baseline,
// without which a key that has always sent 5 a second would look hotter than those that have just begun to flood.
type visits struct {
	asCold, asUsual float64       // as of the latest visit, which they don't include
	surplus         float64       // likewise; see countSurplus
	bare            float64       // the surplus that it would have with no baseline
	dearer          float64       // the visits that its risen prices come to; see countPrice
	visited, seen   time.Duration // its latest visit, and its latest request
	calm            bool          // at that visit
	run             int           // requests in that visit
	runBefore       int           // and in the one before
	kinds           [Kinds]bool   // of the requests in that visit
	kindsBefore     [Kinds]bool   // and in the one before
	items           int           // like run, but with every item of a batch
	uncounted       float64       // the part of a request that a batch's latest items come to
	refused         bool          // a request has been, since its latest visit began
	runServed       int           // requests in its latest visit that met no refusal
	retries         int           // that it is expected to make, through no fault of its own
	beyondChance    bool          // see Tracker.needed; it holds until asCold is zero again

	// The baseline is the past's visits a second. Nothing is learned at a limit,
	// but what all keys' baselines excuse can still come to more than can be served: see Auditor.
	// The latest moments of calm may be the start of a surge, so visits join it gradually, over shortPast.
	past, latest span
	watched      time.Duration // see Offer; as of when it last learned

	cost           visitCost
	overdrawnUntil time.Duration
}

// A span is some visits, and the time that they took.
type span struct{ visits, seconds float64 }

func (s span) plus(t span) span     { return span{s.visits + t.visits, s.seconds + t.seconds} }
func (s span) times(f float64) span { return span{s.visits * f, s.seconds * f} }

// A visitCost is the units that a key's visits ask for.
type visitCost struct {
	latest float64
	usual  float64 // the mean while its baseline was learned; zero if that was on another node
	square float64 // the mean of the squares, likewise
	visits float64 // that the means cover
}

// learn takes the latest cost as that of n visits, and keeps a mean of at most so many.
func (c *visitCost) learn(n, most float64) {
	c.visits = max(n, min(c.visits+n, most))
	c.usual += (c.latest - n*c.usual) / c.visits
	c.square += (c.latest*c.latest/n - n*c.square) / c.visits
}

// add counts a request, and those that routers shed in its place. It is dated by when it arose, so a
// backlog that arrives all at once says of each key just what its requests would have said one by one.
func (v *visits) add(now time.Duration, o Offer) {
	n := o.Shed
	now = max(now-o.Waited, v.seen) // one that has been overtaken joins the latest visit
	if now-v.seen >= burstGap {
		v.kinds, v.kindsBefore = [Kinds]bool{}, v.kinds
	}
	v.kinds[o.Kind] = true
	v.items++
	v.uncounted += batchRequests / float64(max(o.Batch, batchRequests))
	large := o.Batch > batchRequests && (v.items == largeBatch || v.items == 2*largeBatch)
	if v.uncounted < 1 && !large && now-v.seen < burstGap {
		v.seen = now
		return
	}
	v.uncounted = max(0, v.uncounted-1)
	if now-v.seen >= burstGap {
		v.items = 1
		if !v.refused {
			v.runServed = v.run
		}
		v.run, v.runBefore, v.refused = 0, v.run, false
		if v.retries > 0 {
			v.retries--
		} else {
			n++
		}
	} else if large {
		n++
	} else if v.run >= burstRequests && !v.isRetry(v.run+1) {
		n += min(1, float64(v.run-burstRequests)/(2*burstRequests)) // at first it may only be a long burst
	}
	v.run, v.seen = v.run+1, now
	if n == 0 {
		return
	}
	since := now - v.visited
	v.countSurplus(n, since)
	v.asCold, v.asUsual = cusum(v.asCold, n, since, coldRate), cusum(v.asUsual, n, since, v.expected())
	if v.asCold == 0 {
		v.beyondChance = false
	}
	// Routers refuse a hot key while it has no leader. That silence is no calm past, and would excuse the key as the outage's backlog arrives.
	unseen := o.Heat > 0 && since > o.Watched
	if v.calm && since > 0 && !unseen {
		v.learn(n, since)
		v.cost.learn(n, v.past.visits+v.latest.visits)
		v.watched = o.Watched
	}
	v.visited, v.calm, v.cost.latest, v.kindsBefore[o.Kind] = now, o.Calm, 0, v.kindsBefore[o.Kind] || v.run > 1
}

// isRetry reports whether the nth request of the latest visit is likely to be another attempt at one that was refused.
// Those who retry at once look like a longer burst, and their refusals would be their own cause. What tells them apart is that a player's
// bursts are shorter while it is served. If they have truly grown, the first visit that meets no refusal shows it.
func (v *visits) isRetry(n int) bool {
	return v.refused && v.runServed <= burstRequests && v.runServed < n && n <= maxAttempts*v.runServed
}

// certainty caps a sum, so that a key is ordinary again within seconds of a flood's end.
const certainty = 2 * suspicion

// cusum returns a sum after n more visits in so much time.
func cusum(sum, n float64, in time.Duration, expected float64) float64 {
	hot := 2*expected + hotRate
	if n > 0 {
		sum += n * math.Log(hot/expected)
	}
	return min(max(0, sum-(hot-expected)*in.Seconds()), certainty)
}

func (v *visits) learn(n float64, in time.Duration) {
	young := math.Exp(-in.Seconds() / shortPast.Seconds())
	quiet := shortPast.Seconds() * (1 - young) // of the time since the last visit, what is still too young to count
	v.past = v.past.plus(v.latest.times(1 - young)).plus(span{0, in.Seconds() - quiet})
	v.latest = v.latest.times(young).plus(span{n, quiet})
	v.past = v.past.times(min(1, longPast.Seconds()/v.past.seconds))
	// A key that has clearly left its baseline starts a new one, as a newcomer would. Otherwise
	// a quiet past would count against it for a minute, where having none does for seconds.
	if v.asUsual >= suspicion {
		v.past, v.asUsual = span{}, 0
	}
}

// expected is the baseline, and as much more as a count of that size may be too low by chance.
func (v *visits) expected() float64 {
	if v.past.seconds <= 0 {
		return coldRate
	}
	root := math.Sqrt(v.past.visits) + leeway/2 // the root of a Poisson count has a standard deviation of a half
	return min(max(coldRate, root*root/v.past.seconds), maxBaseline)
}

// overdrawn reports whether its baseline is set aside, because a limit has no room for all that it would excuse.
func (v *visits) overdrawn(now time.Duration) bool { return now < v.overdrawnUntil }

// evidence is the sum at this time, which falls while the key is quiet.
func (v *visits) evidence(now time.Duration) float64 {
	if v.overdrawn(now) {
		return v.coldEvidence(now)
	}
	return v.excusedEvidence(now)
}

// coldEvidence is what there would be against a key with no past.
func (v *visits) coldEvidence(now time.Duration) float64 {
	return cusum(v.asCold, 0, now-v.visited, coldRate)
}

// excusedEvidence is what its baseline leaves of that.
//
// Keys that heat up slowly acquire baselines on the way. What gives them away is that they
// weren't there a little earlier, so a baseline counts for less the shorter its past, and the longer its leader has been watching.
func (v *visits) excusedEvidence(now time.Duration) float64 {
	cold := v.coldEvidence(now)
	if cold == 0 || v.past.seconds <= 0 {
		return cold
	}
	novelty := min(max(v.watched, 3*shortPast), longPast/3).Seconds() * noveltyEvidence / (v.past.seconds * v.past.seconds)
	return min(cold, max(0, cusum(v.asUsual, 0, now-v.visited, v.expected())+novelty-familiarity))
}

package heat

import (
	"math"
	"slices"
	"time"
)

// A baseline says that a key comes no more often than it did. It doesn't say that there is still room for the key: its visits may
// have grown longer, its items dearer, or the limit smaller. So while a limit is short, what baselines excuse is added up in units.
// If that doesn't fit beside the other keys, those that are to blame and ask for more than an equal share are overdrawn, and lose their excuse.
// journal/overdrawn-baselines.md has the simpler rules that failed.

const (
	// Excused keys and the others may together fill this part of a limit. Nearer to all of it, a queue forms by chance.
	usableShare = 0.9
	// lastingAudits in a row take longer than a surge does to show itself as one, if there are about four a second.
	lastingAudits = 8
	// Other keys are a crowd if they pass the limit by themselves, and ask for crowdRatio times as much as the steady ones.
	crowdRatio = 3
	// A player who has happened to return a few times has a baseline too, but not one of more than steadyVisits.
	steadyVisits = 7
	// growthMargin is over three standard deviations of the root of a fading count.
	growthMargin = 1.2
	// A steady key is judged four times a second for as long as a surge lasts, so its surplus must be far beyond chance: see visits.unusual.
	grownSurplus = 2
	// A baseline of under settledSeconds may be the foot of a ramp.
	settledSeconds = 3
)

// A Census is what the keys of one node ask of one limit, in units a second.
type Census struct {
	excused    []excusedKey
	allExcused float64
	entrenched float64 // part of that: see Key.entrenched
	others     float64 // of keys that are neither excused nor hot
	hot        float64
	overdrawn  bool // some excused key already is
}

type excusedKey struct {
	*Key
	demand float64
}

// AddCold counts the demand of keys that aren't followed.
func (c *Census) AddCold(demand float64) { c.others += demand }

// Add counts one key's demand.
func (c *Census) Add(now time.Duration, k *Key, demand float64) {
	switch v := &k.visits; {
	case k.hotDespiteBaseline(now):
		c.hot += min(demand, maxBaseline) // so that a few floods don't pass for a crowd
	case v.usual() > 2*coldRate && (v.beyondChance || v.past.visits > steadyVisits):
		c.excused = append(c.excused, excusedKey{k, demand})
		c.allExcused += demand
		c.overdrawn = c.overdrawn || v.overdrawn(now)
		if k.entrenched(now) {
			c.entrenched += demand
		}
	default:
		c.others += demand
	}
}

// Unchecked is the demand of all keys but those that are hot despite any baseline.
func (c *Census) Unchecked() float64 { return c.allExcused + c.others }

// A Shortage is what is known of a limit that has no room for hot keys.
type Shortage struct {
	Rate    float64 // this node's part of the limit, in units a second
	Passing bool    // an outage may be the cause, and nothing shows that too much is asked
	Lowered bool    // and the keys have yet to be seen to fit the new rate
}

// An Auditor decides whether the keys that baselines excuse are why one limit is short. Replace it with a zero one when the limit has room.
type Auditor struct {
	misfits int // audits in a row that found no room for them, and no crowd to blame
}

// Audit marks the keys that are overdrawn.
//
// A crowd of other keys leaves no room for steady ones either, and it is then that they need their baselines. So they are blamed at once
// only if they are most of the demand, and otherwise only when the other keys have gone on fitting the limit by themselves.
func (a *Auditor) Audit(now time.Duration, c *Census, s Shortage) {
	room, rest := usableShare*s.Rate-c.others, c.others+c.hot
	crowd := rest > max(s.Rate, crowdRatio*c.entrenched)
	if c.allExcused > room && !crowd {
		a.misfits++
	} else {
		a.misfits = 0
	}
	if s.Passing && !c.overdrawn {
		return
	}
	if c.entrenched > rest || !crowd && (c.overdrawn || s.Lowered || a.misfits >= lastingAudits) {
		c.divide(now, room, s.Lowered)
	}
}

// divide marks the keys that have grown, and ask for more than an equal share of the room.
//
// The others did fit, and are not to pay for what has been added since. Only a cut in the limit makes them share the room, and then just with each other.
func (c *Census) divide(now time.Duration, room float64, lowered bool) {
	var all, unchanged []float64
	for _, k := range c.excused {
		all = append(all, k.demand)
		if !k.grown() {
			unchanged = append(unchanged, k.demand)
		}
	}
	amongAll, amongUnchanged := equalShare(room, all), equalShare(room, unchanged)
	for _, k := range c.excused {
		if k.grown() && k.demand > amongAll || lowered && k.demand > amongUnchanged {
			k.visits.overdrawnUntil = now + acquittal
		}
	}
}

// equalShare is the most that any of the demands can have, if the smaller ones are met in full. It is infinite if all fit. It sorts them.
func equalShare(room float64, demands []float64) float64 {
	slices.Sort(demands)
	for i, demand := range demands {
		if share := room / float64(len(demands)-i); demand > share {
			return max(share, coldRate) // or a key that only reads could be overdrawn on the budget for writes
		}
		room -= demand
	}
	return math.Inf(1)
}

func (k *Key) keepsToBaseline(now time.Duration) bool {
	return k.visits.unusual() == 0 && k.visits.excusedEvidence(now) < leastMild*suspicion
}

// grown reports whether its baseline has only just begun, or it is clearly past that, in visits or in units.
// Neither dearer items nor requests that run together make more visits.
func (k *Key) grown() bool {
	v, margin := &k.visits, growthMargin
	if k.Rushes() { // its visits follow each other closely, so their count varies less
		margin /= 2
	}
	lately := (k.Demand(Read) + k.Demand(Write)) * recent.Seconds()
	return v.past.seconds < settledSeconds || v.unusual() > grownSurplus || v.growth(lately, recent) > margin || v.growth(k.asked, memory) > margin
}

// growth compares so many units with what its usual visits would ask for in that time, as the difference between the roots of two counts.
// Both are counted in lumps, which are larger for a key whose costs vary.
func (v *visits) growth(units float64, in time.Duration) float64 {
	c := v.cost
	if c.usual <= 0 {
		return 0
	}
	lump := max(c.usual, c.square/c.usual)
	return math.Sqrt(units/lump) - math.Sqrt(v.expected()*in.Seconds()*c.usual/lump)
}

// entrenched reports whether an excused key is likely to stay so: it keeps to its baseline, or has long been asking for much without turning hot.
// The other excused keys may be a surge's, whose visits are about to give them away.
func (k *Key) entrenched(now time.Duration) bool {
	return k.keepsToBaseline(now) || k.visits.overdrawn(now) || k.Outpaces()
}

// hotDespiteBaseline reports whether the key is hot, and would be if it weren't overdrawn.
func (k *Key) hotDespiteBaseline(now time.Duration) bool {
	return k.announced || k.Proved(now) && k.withSize(now, k.visits.excusedEvidence(now)) >= conviction
}

// overdrawnClass puts a key behind the mild ones, and those that were served most last. All that its past still earns it is to go ahead of keys that are
// hot anyway. So a node that is wrong about a budget, of which it sees only a part, takes nothing from a steady key while the table can serve any hot one.
func (t *Tracker) overdrawnClass(now time.Duration, k *Key, kind Kind) Class {
	mark := func(attained float64) float64 { return HotWatermark * (mostMild + (1-mostMild)*t.height(attained)) }
	ceiling := mark(k.attained())
	return Class{Hot: k.Hot(now), Busy: true, Rank: ceiling, Ceiling: ceiling, Budget: mark(k.flows[kind].attained)}
}

// Package heat knows which keys are busy, and ranks them.
//
// A leader's Tracker follows its keys and gives each request a Rank. Every shared
// limit then applies one rule: a request may take from it only while it is fuller
// than the request's grade. So cold keys can reach the bottom, hot keys share what
// is left on top, and nothing has to be detected first.
//
// The rest carries a leader's knowledge to routers: the Tracker writes hints, a
// node's Bulletin hands them out, and a router's Shedder acts on them.
package heat

import (
	"math"
	"time"
)

// A Kind names one of a table's two budgets.
type Kind int

// The kinds, and how many there are.
const (
	Read Kind = iota
	Write
	Kinds
)

const (
	// memory is the time constant of heat. It must be long enough to tell a key at
	// one request a second from a cold one, since a fair share can be that small.
	memory = 5 * time.Second
	// recent is the time constant of the rates that steer shedding and splits.
	recent = 700 * time.Millisecond

	// Whether a key is hot depends on how often it comes back, more than on how much it
	// sends: a player's burst can be larger than a hot key's share, but then it ends.
	// So up to burstRequests, each within burstGap of the last, count as one visit,
	// and each after those as overrunVisit.
	burstRequests = 16
	overrunVisit  = 0.25
	burstGap      = 30 * time.Millisecond
	// A visit to a large item counts once for every visitUnits of its price.
	visitUnits = 8
	// A key is hot once it has made manyVisits, of at least fewRequests, within memory.
	manyVisits  = 8
	fewRequests = 4
	// That can take a mild hot key two seconds, in which hundreds of them would use up
	// the reserve. So a key is a suspect from quickVisits within recent, until it is
	// either hot or quiet for probation.
	quickVisits = 1.1
	probation   = 400 * time.Millisecond
	// So is one that is halfway to manyVisits and weighs this much. Keys that keep coming
	// could otherwise fill the ordinary class, each of them too mild to be called hot.
	suspectWeight = 12
	// The grades of ordinary keys span this many doublings of weight, and so do those of such suspects.
	weightOctaves = 6
	// A key with a habit is neither hot nor quick, until its visits are so many standard deviations above
	// it. But no habit excuses more than usualLimit requests a second.
	hotSurprise    = 3.5
	suddenSurprise = 2.5 // within recent, which is the noisier count
	usualLimit     = 25
	// A key that is above its habit, and has been refused this often within memory, loses it:
	// hot keys share equally, whatever their past.
	usualRefusals  = 3
	losingSurprise = 2
)

// Grades of ordinary keys run from 0 to OrdinaryGrade, and those of hot keys from
// HotGrade to MaxGrade. Suspects lie between.
const (
	OrdinaryGrade = 0.25
	HotGrade      = 0.45
	MaxGrade      = 0.9
)

// A Rank says how much of each shared limit a request must leave to cooler keys.
// The zero Rank is that of a cold key.
type Rank struct {
	// Hot keys are refused when a limit is reached. Ordinary ones wait.
	Hot bool
	// A Suspect is Hot, but may yet turn out to be ordinary, so it waits too.
	Suspect bool
	// Grade applies to limits that reads and writes share, and Budget to the
	// budget of each kind, so that a key's reads don't cost it its writes.
	Grade  float64
	Budget [Kinds]float64
}

// A Key is a partition key that has been asked for more than once lately.
type Key struct {
	Hash     uint64
	Rank     Rank          // of its latest request
	Price    [Kinds]uint32 // what its latest request truly cost, if more than it said
	InFlight float64       // units admitted and not finished; the key is kept while there are any
	// Turn is when one of its requests was last admitted, or promised that it would be.
	Turn [Kinds]time.Duration

	at   time.Duration // when the counts below were last faded
	last time.Duration // its latest request
	run  int           // requests in a row, each within burstGap of the one before

	requests, units, refusals, visits float64 // within memory, with what routers shed
	quickVisits                       float64 // within recent

	flows    [Kinds]flow
	habit    habit
	told     told
	informed bool // a router has repeated what an earlier leader knew
}

// A flow is a key's reads or its writes, in units.
type flow struct {
	admitted       float64 // within memory
	demand, served float64 // a second, recently
	balked         bool    // refused here since the last review
	allowed        float64 // what routers should let through, a second; zero for all
}

func (k *Key) fade(now time.Duration) {
	if now <= k.at {
		return
	}
	slow := math.Exp(float64(k.at-now) / float64(memory))
	fast := math.Exp(float64(k.at-now) / float64(recent))
	k.at = now
	k.requests *= slow
	k.units *= slow
	k.refusals *= slow
	k.visits *= slow
	k.quickVisits *= fast
	for i := range k.flows {
		f := &k.flows[i]
		f.admitted *= slow
		f.demand *= fast
		f.served *= fast
	}
}

// offer counts a request, and those that a router shed in its place. It returns the visits that they make.
func (k *Key) offer(now time.Duration, o Offer) (visits float64) {
	units, shed := float64(max(o.Units, k.Price[o.Kind])), o.Shed
	visits = shed
	switch {
	case k.inBurst(now):
	case k.run > 0 && now-k.last < burstGap:
		visits += max(overrunVisit, units/visitUnits/2)
	default:
		visits += max(1, units/visitUnits)
	}
	// Requests that an outage has piled up didn't come as quickly as they now seem to.
	k.visits, k.quickVisits = k.visits+visits, k.quickVisits+visits*max(0, 1-float64(o.Waited)/float64(recent))
	if now-k.last >= burstGap {
		k.run = 0
	}
	k.run, k.last = k.run+1, now
	k.requests += 1 + shed
	k.refusals += shed
	k.Want(o.Kind, units*(1+shed))
	return visits
}

// Want counts demand beyond what a request was first offered at.
func (k *Key) Want(kind Kind, units float64) {
	k.units += units
	k.flows[kind].demand += units / recent.Seconds()
}

// Admit counts admitted units, or takes them back if negative.
func (k *Key) Admit(kind Kind, units float64) {
	f := &k.flows[kind]
	f.admitted = max(0, f.admitted+units)
	f.served = max(0, f.served+units/recent.Seconds())
}

// Refuse counts a refused request.
func (k *Key) Refuse(kind Kind) {
	k.refusals++
	k.flows[kind].balked = true
}

// Demand is the units a second that were recently asked of the key, shed ones included.
func (k *Key) Demand(kind Kind) float64 { return k.flows[kind].demand }

// Served is the units a second that were recently admitted.
func (k *Key) Served(kind Kind) float64 { return k.flows[kind].served }

// heat counts only what was admitted, so keys that are held to one grade get equal shares.
func (k *Key) heat() float64 { return k.flows[Read].admitted + k.flows[Write].admitted }

// surprise says how far one of the key's counts of visits is above its habit.
func (k *Key) surprise(visits float64, within time.Duration) float64 {
	if k.requests > usualLimit*memory.Seconds() {
		return math.Inf(1)
	}
	return k.habit.surprise(visits, within)
}

func (k *Key) lasting() float64 { return k.surprise(k.visits, memory) }

// hot reports whether the key keeps coming, and more than its past excuses, given its lasting surprise.
func (k *Key) hot(lasting float64) bool {
	return k.visits >= manyVisits && k.requests >= fewRequests && lasting >= hotSurprise
}

// inBurst reports whether a request at this time would be part of the last one's visit.
func (k *Key) inBurst(now time.Duration) bool {
	return k.run > 0 && k.run < burstRequests && now-k.last < burstGap
}

// rank ranks the key's next request. Hot keys' grades span this many doublings of heat.
func (k *Key) rank(now time.Duration, octaves float64) Rank {
	if k.inBurst(now) && !k.Rank.Hot {
		return k.Rank
	}
	lasting := k.lasting()
	if k.hot(lasting) {
		return Rank{Hot: true, Grade: hotGrade(k.heat(), octaves), Budget: [Kinds]float64{
			hotGrade(k.flows[Read].admitted, octaves),
			hotGrade(k.flows[Write].admitted, octaves),
		}}
	}
	sudden := k.surprise(k.quickVisits, recent)
	switch weight := k.weight(lasting, sudden); {
	case k.quickVisits >= quickVisits && sudden >= suddenSurprise:
		return suspect(min((k.visits+k.quickVisits)/manyVisits, max(lasting, sudden)/hotSurprise))
	case !k.light() && weight >= suspectWeight:
		return suspect(math.Log2(weight/suspectWeight) / weightOctaves)
	default:
		return ordinary(weight)
	}
}

// weight orders the keys that aren't hot. It is 0 for a first request, and about 2 for a steady key.
// Every hot key is ordinary at first, and must not get ahead of bystanders then, so it rises steeply
// with visits. A key with a habit is weighed by how new that is and how far it is above it, if that is less.
func (k *Key) weight(lasting, sudden float64) float64 {
	byVisits := 4*k.quickVisits + squared(k.visits)/2
	byHabit := 0.5 + 5*squared(k.habit.novelty) + 2*squared(lasting+0.5) + squared(sudden+0.5)
	return min(byVisits, byHabit)
}

// squared is zero for a negative number.
func squared(x float64) float64 { return max(0, x) * max(0, x) }

// light reports whether the key is far from hot, whatever its habit.
func (k *Key) light() bool { return k.visits < manyVisits/2 }

// Busy reports whether the key is hot or suspect, or comes so often that only its habit excuses it.
func (k *Key) Busy() bool { return k.Rank.Hot || !k.light() }

// Acquit makes a suspect ordinary again, if it is light and has gone quiet.
func (k *Key) Acquit(now time.Duration) {
	if k.Rank.Suspect && now-k.last >= probation && k.light() {
		k.Rank = ordinary(manyVisits + squared(k.visits)) // behind keys that were never suspect
	}
}

func ordinary(weight float64) Rank {
	return graded(OrdinaryGrade * min(1, math.Log2(1+weight)/weightOctaves))
}

// For returns the rank of a request of this price. A hot key with large items does its harm
// within its first few requests, so among ordinary requests the dearer ones yield.
func (r Rank) For(units uint32) Rank {
	if !r.Hot && units > 1 {
		if dear := ordinary(float64(units-1) / 2); dear.Grade > r.Grade {
			return dear
		}
	}
	return r
}

// Aged returns the rank of an ordinary request that has earned this much seniority, from 0 to 1.
func (r Rank) Aged(seniority float64) Rank {
	if r.Hot {
		return r
	}
	return graded(r.Grade * (1 - seniority))
}

func graded(grade float64) Rank { return Rank{Grade: grade, Budget: [Kinds]float64{grade, grade}} }

// suspect ranks a key that is so near to being hot, from 0 to 1.
func suspect(nearness float64) Rank {
	r := graded(OrdinaryGrade + (HotGrade-OrdinaryGrade)*min(1, nearness))
	r.Hot, r.Suspect = true, true
	return r
}

func hotGrade(heat, octaves float64) float64 {
	return HotGrade + (MaxGrade-HotGrade)*min(1, math.Log2(1+heat)/octaves)
}

// relent lets the heat of a key that is being starved fade faster. The hottest key of
// a surge takes much before the rest arrive, and would get nothing for many seconds.
func (f *flow) relent() {
	const noticeable, starved, fade = 20, 0.25, 0.8
	if f.balked && f.admitted > noticeable && f.served < starved*f.admitted/memory.Seconds() {
		f.admitted *= fade
	}
}

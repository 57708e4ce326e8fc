package budget

import (
	"math"
	"time"

	"heatsink/internal/fairness/heat"
	"heatsink/internal/rpc/wire"
)

const (
	// Demand is counted in so many bands of rank. The first is that of ordinary keys.
	bands = 13
	// demandMemory is as long as a request may wait. So a burst takes the demand over its limit just if a queue couldn't serve it in time.
	demandMemory = 3 * time.Second
	// Demand counts as at most so many times its limit, so that the worst overload is forgotten within 10 s at nine tenths of the limit.
	maxDemand = 2.5
	// One burst can keep the mean over its limit for seconds, while a queue serves it and all that follows. So an excess is lasting only
	// if what was asked after its onset has outrun the limit too, by more than chance would: by so much of its rate.
	onset, outrun = time.Second, 500 * time.Millisecond
	// A limit below leastLimit saves up so few tokens that it can be spent in full only on requests that wait. Its excess never counts as lasting.
	leastLimit = 8

	// A queue of no more than Stragglers requests is no sign of an overload.
	Stragglers = 8
	// A longer one is stuck once it has kept its length for outrun, and its requests have waited for stuckWait in all meanwhile.
	// But so does that of a burst which is passing through full pools. So until more than passingBurst of the limit has been asked, it takes a token's Life.
	passingBurst = 2 * time.Second
	stuckWait    = 64 * time.Second
)

func bandOf(rank float64) int { return min(bands-1, int(math.Ceil(rank/heat.HotWatermark*(bands-1)))) }

// A demand is the units a second that are asked of a limit by keys that aren't hot. Each band counts its own requests, and those of all cooler bands.
//
// The length of one node's queue can't show an overload that comes in bursts, or is spread thinly over many nodes.
// And once some nodes refuse at once, the queues of the others drain. So a budget's demand is added up by its pool.
type demand struct {
	at   time.Duration
	upTo [bands]band

	queue      int // its length, which has hardly changed
	queueSince time.Duration
}

type band struct {
	rate   float64
	within time.Duration // when it was last within the limit
	since  float64       // units asked from onset after that
}

func (b *band) add(now time.Duration, units, limit float64) {
	if b.rate <= limit {
		b.within, b.since = now, 0
	} else if now-b.within > onset {
		b.since += units
	}
	b.rate = min(b.rate+units/demandMemory.Seconds(), maxDemand*limit)
}

// overFor is how long its rate will stay over the limit, if nothing more is asked.
func (b *band) overFor(limit float64) time.Duration {
	return time.Duration(math.Log(b.rate/limit) * float64(demandMemory))
}

func (d *demand) fade(now time.Duration) {
	if now > d.at {
		kept := math.Exp(float64(d.at-now) / float64(demandMemory))
		for i := range d.upTo {
			d.upTo[i].rate *= kept
		}
		d.at = now
	}
}

func (d *demand) add(now time.Duration, units, rank, limit float64) {
	d.fade(now)
	for i := bandOf(rank); i < bands; i++ {
		d.upTo[i].add(now, units, limit)
	}
}

// handOver puts the units that it remembers in a SPILL, for another demand to take, and forgets them.
func (d *demand) handOver(now time.Duration, spill *wire.AdmissionMessage) {
	d.fade(now)
	units := func(i int) float32 { return float32(d.upTo[i].rate * demandMemory.Seconds()) }
	spill.Demand = units(0)
	for i := 1; units(i-1) < units(bands-1); i++ {
		spill.DemandUpTo = append(spill.DemandUpTo, units(i))
	}
	clear(d.upTo[:])
}

// take adds what was handed over.
func (d *demand) take(now time.Duration, spill *wire.AdmissionMessage, limit float64) {
	d.fade(now)
	units := spill.Demand
	for i := range d.upTo {
		d.upTo[i].add(now, float64(units), limit)
		if i < len(spill.DemandUpTo) {
			units = spill.DemandUpTo[i]
		}
	}
}

// watch takes the number of requests that wait for the limit.
//
// Clients whose pools of connections are full send only as fast as they are answered, so their demand looks equal to the limit.
// What gives them away is a queue that neither grows nor drains. The demand is then taken to have long been as high as it can count,
// with the same mix of ranks. Refusals free the pools, and what is asked after that shows the truth.
func (d *demand) watch(now time.Duration, waiting int, limit float64) {
	if chance := 1 + math.Sqrt(float64(waiting))/2; min(waiting, d.queue) <= Stragglers || math.Abs(float64(waiting-d.queue)) > chance {
		d.queue, d.queueSince = waiting, now
	}
	flat := now - d.queueSince
	if flat < outrun || flat*time.Duration(waiting) < stuckWait {
		return
	}
	d.fade(now)
	if flat < Life && d.upTo[bands-1].rate*demandMemory.Seconds() < limit*passingBurst.Seconds() {
		return
	}
	scale := maxDemand * limit / max(epsilon, d.upTo[bands-1].rate)
	for i, b := range d.upTo {
		d.upTo[i] = band{rate: b.rate * scale, within: now - demandMemory, since: b.rate * scale * demandMemory.Seconds()}
	}
	d.queue = 0
}

// excess finds the coolest band whose demand has stayed over the limit. That of ordinary keys must have for demandMemory.
// Hotter ones are given less time, in proportion, since fewer of their requests will turn out to be bystanders'.
func (d *demand) excess(limit float64) Excess {
	all := &d.upTo[bands-1]
	if all.rate <= limit {
		return Excess{}
	}
	e := Excess{until: d.at + all.overFor(limit)}
	for i := range d.upTo {
		b := &d.upTo[i]
		over := d.at - b.within
		if b.rate <= limit || over < demandMemory*time.Duration(bands-1-i)/(bands-1) || b.since <= limit*(over-onset+outrun).Seconds() || limit < leastLimit {
			continue
		}
		e.excluded = bands - i
		break
	}
	return e
}

// An Excess says whether more is asked of a limit than its rate, and which requests it has no prospect of serving.
type Excess struct {
	until    time.Duration // if nothing more is asked
	excluded int           // the hottest so many bands may not wait
}

// Present reports whether the demand is over the limit. It may be for a moment after each burst of a load that is within it.
func (e Excess) Present(now time.Duration) bool { return now < e.until }

// Excludes reports whether requests of this rank and cooler ones have by themselves kept the demand over the limit, between its bursts too.
func (e Excess) Excludes(now time.Duration, rank float64) bool {
	return e.Present(now) && bandOf(rank) >= bands-e.excluded
}

func (e Excess) tell(now time.Duration, m *wire.AdmissionMessage) {
	m.ExcessNs, m.ExcludedBands = int64(max(0, e.until-now)), uint32(e.excluded)
}

func excessOf(now time.Duration, m *wire.AdmissionMessage) Excess {
	return Excess{now + time.Duration(m.ExcessNs), int(m.ExcludedBands)}
}

// Want counts units as demand for the budget, by a request of this rank (heat.Class).
func (a *Account) Want(now time.Duration, units, rank float64) {
	a.demand.add(now, units, rank, a.Terms.Budget)
	if a.Terms.Alone {
		a.excess = a.demand.excess(a.Terms.Budget)
	}
}

// Watch takes the number of requests that wait here for the budget, and may be hiding an excess of demand.
func (a *Account) Watch(now time.Duration, waiting int) {
	a.waiting = waiting
	if a.Terms.Alone {
		a.demand.watch(now, waiting, a.Terms.Budget)
		a.excess = a.demand.excess(a.Terms.Budget)
	}
}

// Excess is that of the whole table.
func (a *Account) Excess() Excess { return a.excess }

// Want is as Account.Want.
func (c *Ceiling) Want(now time.Duration, units, rank float64) {
	c.demand.add(now, units, rank, c.rate)
}

// Watch is as Account.Watch.
func (c *Ceiling) Watch(now time.Duration, waiting int) { c.demand.watch(now, waiting, c.rate) }

// Excess is that of the partition.
func (c *Ceiling) Excess() Excess { return c.demand.excess(c.rate) }

// Piece returns the ceiling of a piece of the partition, which has yet to see how much of the demand is its own.
func (c Ceiling) Piece() Ceiling {
	c.Backlog, c.demand = Backlog{}, demand{}
	return c
}

package budget

import (
	"math"
	"time"

	"heatsink/internal/rpc/wire"
)

const (
	// demandMemory is as long as a request may wait. So a burst takes the demand over its limit just if a queue couldn't serve it in time.
	demandMemory = 3 * time.Second
	// Demand counts as at most so many times its limit, so that the worst overload is forgotten within 10 s at nine tenths of the limit.
	maxDemand = 2.5
	// One burst can keep the mean over its limit for seconds, while a queue serves it and all that follows. So an excess is lasting only
	// if what was asked after its onset has outrun the limit too, by more than chance would: by so much of its rate.
	onset, outrun = time.Second, 500 * time.Millisecond
	// A limit below leastLimit saves up so few tokens that it can be spent in full only on requests that wait. Its excess never counts as lasting.
	leastLimit = 8
)

// A demand is the units a second that are asked of a limit by keys that aren't yet known to be the excess.
//
// The length of one node's queue can't show an overload that comes in bursts, or is spread thinly over many nodes.
// And once some nodes refuse at once, the queues of the others drain. So a budget's demand is added up by its pool.
type demand struct {
	rate   float64
	at     time.Duration
	within time.Duration // when it was last within the limit
	since  float64       // units asked from onset after that
}

func (d *demand) fade(now time.Duration) {
	if now > d.at {
		d.rate *= math.Exp(float64(d.at-now) / float64(demandMemory))
		d.at = now
	}
}

func (d *demand) add(now time.Duration, units, limit float64) {
	d.fade(now)
	if d.rate <= limit {
		d.within, d.since = now, 0
	} else if now-d.within > onset {
		d.since += units
	}
	d.rate = min(d.rate+units/demandMemory.Seconds(), maxDemand*limit)
}

// handOver returns the units that it remembers, for another demand to add, and forgets them.
func (d *demand) handOver(now time.Duration) float64 {
	d.fade(now)
	units := d.rate * demandMemory.Seconds()
	d.rate = 0
	return units
}

func (d *demand) excess(limit float64) Excess {
	if d.rate <= limit {
		return Excess{}
	}
	over := d.at - d.within
	return Excess{
		until:   d.at + time.Duration(math.Log(d.rate/limit)*float64(demandMemory)),
		lasting: over >= demandMemory && d.since > limit*(over-onset+outrun).Seconds() && limit >= leastLimit,
	}
}

// An Excess says whether more is asked of a limit than its rate.
type Excess struct {
	until   time.Duration // if nothing more is asked
	lasting bool
}

// Present reports whether the demand is over the limit. It may be for a moment after each burst of a load that is within it.
func (e Excess) Present(now time.Duration) bool { return now < e.until }

// Lasting reports whether the demand has stayed over the limit, between its bursts too, for longer than a request may wait.
func (e Excess) Lasting(now time.Duration) bool { return e.lasting && e.Present(now) }

func (e Excess) tell(now time.Duration, m *wire.AdmissionMessage) {
	m.ExcessNs, m.ExcessLasts = int64(max(0, e.until-now)), e.Lasting(now)
}

func excessOf(now time.Duration, m *wire.AdmissionMessage) Excess {
	return Excess{now + time.Duration(m.ExcessNs), m.ExcessLasts}
}

// Want counts units as demand for the budget.
func (a *Account) Want(now time.Duration, units float64) {
	a.demand.add(now, units, a.Terms.Budget)
	if a.Terms.Alone {
		a.excess = a.demand.excess(a.Terms.Budget)
	}
}

// Excess is that of the whole table.
func (a *Account) Excess() Excess { return a.excess }

// Want counts units as demand for the ceiling.
func (c *Ceiling) Want(now time.Duration, units float64) { c.demand.add(now, units, c.rate) }

// Excess is that of the partition.
func (c *Ceiling) Excess() Excess { return c.demand.excess(c.rate) }

// Piece returns the ceiling of a piece of the partition, which has yet to see how much of the demand is its own.
func (c Ceiling) Piece() Ceiling {
	c.Backlog, c.demand = Backlog{}, demand{}
	return c
}

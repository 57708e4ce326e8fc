package main

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"time"

	"heatsink/internal/budget"
	"heatsink/internal/heat"
	"heatsink/internal/keyspace"
	"heatsink/internal/lab/model"
)

// Both rivals are given an easy life: no faults, instant messages, and every price known in advance.

type bucket struct {
	tokens, depth, rate float64
	at                  time.Duration
}

func fullBucket(rate, seconds float64) bucket { return bucket{rate * seconds, rate * seconds, rate, 0} }

func (b *bucket) fill(now time.Duration) *bucket {
	b.tokens, b.at = min(b.depth, b.tokens+b.rate*(now-b.at).Seconds()), now
	return b
}

func kindOf(r model.Request) heat.Kind {
	if r.Write {
		return heat.Write
	}
	return heat.Read
}

// replay has decide fill in the outcome of each arrival, given its partition.
func replay(s model.Scenario, decide func(o *model.Outcome, partition int)) *model.Record {
	record := &model.Record{Scenario: s, Ranges: keyspace.All.Divide(s.Partitions)}
	for _, r := range s.Traffic.Arrivals(s.Seed) {
		o := model.Outcome{Request: r, Decided: r.At}
		partition, _ := bits.Mul64(r.Hash, uint64(s.Partitions))
		decide(&o, int(partition))
		record.Outcomes = append(record.Outcomes, o)
	}
	return record
}

// fixedSlices gives each partition an equal part of each budget, and lends nothing.
// No slice here is above the ceiling.
func fixedSlices(s model.Scenario) *model.Record {
	slices, n := make([][heat.Kinds]bucket, s.Partitions), float64(s.Partitions)
	for i := range slices {
		slices[i] = [heat.Kinds]bucket{fullBucket(s.ReadBudget/n, 0.8), fullBucket(s.WriteBudget/n, 0.8)}
	}
	return replay(s, func(o *model.Outcome, partition int) {
		b := slices[partition][kindOf(o.Request)].fill(o.At)
		if o.Admitted = b.tokens >= float64(o.Units); o.Admitted {
			b.tokens -= float64(o.Units)
		}
	})
}

// leases has routers spend tokens that they lease, ahead of need, from one bucket for the table.
// With a life of 0.4 s it keeps the same 108% bound as the design that won.
type leases struct {
	life time.Duration
	// heat makes it the best that we could think of: each router ranks keys by what it sees
	// of them, and each leader ranks them again at its ceiling, both with the production code.
	heat bool
}

// A lease is one router's tokens of one budget.
type lease struct {
	tokens, level   float64
	rate            float64 // recent demand
	at, until, next time.Duration
}

// A watcher ranks keys.
type watcher struct {
	heat.Tracker
	aged time.Duration
}

func (w *watcher) rank(r model.Request) (heat.Rank, func(admitted bool)) {
	if r.At-w.aged >= 250*time.Millisecond {
		w.aged = r.At
		w.Age(r.At)
	}
	k := w.Observe(r.At, heat.Offer{Hash: r.Hash, Kind: kindOf(r), Units: r.Units})
	if k == nil {
		return heat.Rank{}, func(bool) {}
	}
	return k.Rank, func(admitted bool) {
		if admitted {
			k.Admit(kindOf(r), float64(r.Units))
		} else {
			k.Refuse(kindOf(r))
		}
	}
}

func (d leases) run(s model.Scenario) *model.Record {
	table := [heat.Kinds]bucket{fullBucket(s.ReadBudget, 0.4), fullBucket(s.WriteBudget, 0.4)}
	held := make([][heat.Kinds]lease, s.Routers)
	watchers := make([]watcher, s.Routers+s.Partitions)
	for i := range watchers {
		watchers[i].SetCeiling(s.Ceiling)
	}
	ceilings := make([]budget.Ceiling, s.Partitions)
	for i := range ceilings {
		ceilings[i] = budget.NewCeiling(-time.Second, s.Ceiling)
	}
	rank := func(who int, r model.Request) (heat.Rank, func(bool)) {
		if !d.heat {
			return heat.Rank{}, func(bool) {}
		}
		return watchers[who].rank(r)
	}
	random, exchanges := rand.New(rand.NewPCG(s.Seed, 3)), 0
	record := replay(s, func(o *model.Outcome, partition int) {
		router, kind, units := random.IntN(s.Routers), kindOf(o.Request), float64(o.Units)
		l := &held[router][kind]
		atRouter, tellRouter := rank(router, o.Request)
		if d.renew(l, table[kind].fill(o.At), o, atRouter) {
			exchanges++
		}
		if l.tokens >= units && (!atRouter.Hot || l.level >= atRouter.Budget[kind]) {
			atLeader, tellLeader := rank(s.Routers+partition, o.Request)
			claim := budget.Claim{Units: units, Grade: atLeader.Grade, Hot: atLeader.Hot}
			if o.Admitted = ceilings[partition].Allows(o.At, claim); o.Admitted {
				ceilings[partition].Take(claim)
				l.tokens -= units
			}
			tellLeader(o.Admitted)
		}
		tellRouter(o.Admitted)
	})
	record.Messages = 2 * exchanges
	return record
}

// renew tops up a lease that is running low, and reports whether it asked.
// A request waits a round trip only if it found no token.
func (d leases) renew(l *lease, table *bucket, o *model.Outcome, rank heat.Rank) bool {
	const pause = 40 * time.Millisecond // after a short answer, and between looks at the level
	units := float64(o.Units)
	l.rate, l.at = l.rate*max(0, 1-(o.At-l.at).Seconds())+units, o.At
	if o.At >= l.until {
		l.tokens = 0
	}
	ahead := l.rate * d.life.Seconds() / 4
	if rank.Hot && o.At < l.next || !rank.Hot && (l.tokens >= units+ahead/2 || o.At < l.next && l.level < 0.05) {
		return false
	}
	if l.tokens < units {
		o.Waited = 500 * time.Microsecond
	}
	table.tokens = min(table.depth, table.tokens+l.tokens) // what is left goes back
	l.level = table.tokens / table.depth
	if l.tokens = math.Floor(min(table.tokens, units+ahead)); l.tokens < units {
		l.tokens = 0
	}
	table.tokens -= l.tokens
	l.until, l.next = o.At+d.life, o.At+pause
	return true
}

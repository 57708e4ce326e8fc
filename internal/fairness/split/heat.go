package split

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"heatsink/internal/data/keyspace"
	"heatsink/internal/rpc/wire"
)

const (
	// A partition is hot when its demand is above nearCeiling of the ceiling, and
	// splits when it has been hot for sustained. Anything shorter is a passing spike. That is as short as
	// lets half a second pass: a split that wasn't needed costs little, since its pieces merge again.
	nearCeiling = 0.95
	sustained   = 550 * time.Millisecond
	// Spikes add up for as long as the lulls between them don't make up for their excess. A lull of longestLull makes up for any.
	longestLull = 10 * time.Second

	// A key that wants aloneShare of the ceiling gets a range to itself.
	aloneShare = 0.4
	// Other pieces are sized for pieceShare of the ceiling.
	pieceShare = 0.4
	// A surge is usually still growing when it is measured, and a second split would come late.
	// So busy keys are taken as they will be after lookAhead, but at no more than maxGrowth times their rate.
	lookAhead = time.Second
	maxGrowth = 3
)

// A Watch notices when a partition has stayed hot. The zero Watch is ready.
//
// It sees only whole periods, and a spike of half a second can touch three. So the first
// and the last count for as much of themselves as their demand is of their neighbour's.
//
// Demand may also come in pulses, each as short as a spike. The partition has cooled only when it could have caught up with them.
type Watch struct {
	hotFor  time.Duration
	last    float64       // the demand of the last period, if that was hot
	opening time.Duration // its length, if it was the first to be
	excess  float64       // units that it would still owe, had it refused nothing
	pulsed  bool          // there has been a lull since it first owed any
	growth  float64
}

// Observe takes the demand of a period that has just ended, in units a second, and
// reports whether it is time to consult ForHeat. If so, it starts over.
func (w *Watch) Observe(period time.Duration, demand, ceiling float64) bool {
	limit := nearCeiling * ceiling
	excess := min(w.excess+(demand-limit)*period.Seconds(), limit*longestLull.Seconds())
	if demand < limit && excess > 0 {
		*w = Watch{hotFor: w.hotFor, excess: excess, pulsed: true}
		return false
	} else if demand < limit {
		*w = Watch{hotFor: max(0, w.hotFor-2*period)}
		return false
	}
	missing := func(d time.Duration, demand, neighbour float64) time.Duration {
		return time.Duration(float64(d) * max(0, 1-demand/neighbour))
	}
	before := *w
	*w = Watch{hotFor: before.hotFor + period - missing(before.opening, before.last, demand), last: demand, excess: excess, pulsed: before.pulsed}
	if before.last == 0 {
		w.opening = period
	}
	if w.hotFor-missing(period, demand, before.last) < sustained {
		return false
	}
	*w = Watch{growth: 1}
	if !before.pulsed { // the rise of a pulse is no trend
		w.growth = min(maxGrowth, 1+(1-before.last/demand)*float64(lookAhead)/float64(period))
	}
	return true
}

// Growth is by what factor the demand will soon have grown, if it goes on as it did when Observe returned true.
func (w *Watch) Growth() float64 { return w.growth }

// Demand is what is asked of a partition, in units a second. It includes refused
// and shed requests, as far as the table's budget could have paid for them.
type Demand struct {
	Total float64
	Keys  []Key // the busy ones, in any order
	Scans []Key // where their pages begin; the rest of Total is taken to be spread evenly
	// Growth is that of the busy keys, from a Watch. Less than 1 counts as none.
	Growth float64
	// BudgetSpent says that the table's budget has nothing left for more.
	BudgetSpent bool
}

// HeldByBudget reports whether the budget keeps more partitions from serving more.
func (d Demand) HeldByBudget(s *wire.Settings) bool {
	return d.BudgetSpent || d.Total < nearCeiling*float64(s.Ceiling)
}

// A Key is the demand for one hash.
type Key struct {
	Hash uint64
	Rate float64
}

// ForHeat plans the split of a partition that has stayed hot, or says why there is none.
func ForHeat(d *wire.Descriptor, s *wire.Settings, demand Demand) Plan {
	r, ceiling := d.Range(), float64(s.Ceiling)
	switch {
	case r.First == r.Last:
		return Plan{Reason: "not split: it holds a single key, which can be served at the ceiling and no faster"}
	case s.ReshapeOff:
		return Plan{Reason: "not split: the table's tag heatsink:reshape is off"}
	case demand.HeldByBudget(s):
		return Plan{Reason: "not split: the table's budget is the limit, so more partitions would serve no more"}
	case d.SplitCredit == 0:
		return Plan{Reason: "not split: it has used its share of the table's limit on splits for heat", WantsCredit: true}
	}
	p := newProfile(r, demand)
	starts, alone := p.boundaries(ceiling)
	short := len(starts) > int(d.SplitCredit)
	for roomier := ceiling; len(starts) > min(maxPieces-1, int(d.SplitCredit)); {
		roomier *= 1.1
		starts, alone = p.boundaries(roomier)
	}
	if len(starts) == 0 {
		return Plan{Reason: "not split: no boundary that its credit allows would divide the demand", WantsCredit: short}
	}
	return Plan{
		Pieces:      share(r.Cut(starts), d.SplitCredit-uint32(len(starts))),
		WantsCredit: short,
		Reason: fmt.Sprintf("demand stayed at %.0f units a second against a ceiling of %d: cut into %d pieces, %d of them for a single key",
			demand.Total, s.Ceiling, len(starts)+1, alone),
	}
}

// A profile is demand along a range.
type profile struct {
	keyspace.Range
	keys    []point // in hash order
	density float64 // of the demand that no key accounts for, for each hash
}

// A point is demand at one hash. A scan's goes on from there, so no boundary may come right after it.
type point struct {
	Key
	scan bool
}

func newProfile(r keyspace.Range, demand Demand) profile {
	p, rest := profile{Range: r}, demand.Total
	for _, k := range demand.Keys {
		if r.Contains(k.Hash) {
			p.keys = append(p.keys, point{Key: Key{k.Hash, k.Rate * max(1, demand.Growth)}})
			rest -= k.Rate
		}
	}
	for _, k := range demand.Scans {
		if i := slices.IndexFunc(p.keys, func(known point) bool { return known.Hash == k.Hash }); i >= 0 {
			p.keys[i].Rate += k.Rate
		} else {
			p.keys = append(p.keys, point{k, true})
		}
		rest -= k.Rate
	}
	slices.SortFunc(p.keys, func(a, b point) int { return cmp.Compare(a.Hash, b.Hash) })
	p.density = max(0, rest) / (float64(r.Last-r.First) + 1)
	return p
}

// boundaries cuts out each dominant key on both sides, and balances what lies between them.
func (p profile) boundaries(ceiling float64) (starts []uint64, alone int) {
	first, from := p.First, 0
	between := func(last uint64, to int) {
		part := profile{keyspace.Range{First: first, Last: last}, p.keys[from:to], p.density}
		starts = append(starts, part.balance(pieceShare*ceiling)...)
	}
	for i, k := range p.keys {
		if k.scan || k.Rate < aloneShare*ceiling {
			continue
		}
		alone++
		if k.Hash > first {
			between(k.Hash-1, i)
			starts = append(starts, k.Hash)
		}
		if k.Hash == p.Last {
			return starts, alone
		}
		first, from = k.Hash+1, i+1
		starts = append(starts, first)
	}
	between(p.Last, len(p.keys))
	return starts, alone
}

// balance cuts the range into as few pieces of about equal demand as keeps them near target.
func (p profile) balance(target float64) (starts []uint64) {
	total := p.density * (float64(p.Last-p.First) + 1)
	for _, k := range p.keys {
		total += k.Rate
	}
	pieces := math.Ceil(min(total/target, 4*maxPieces))
	for i := 1.0; i < pieces; i++ {
		start := p.quantile(total * i / pieces)
		if start > p.First && (len(starts) == 0 || start > starts[len(starts)-1]) {
			starts = append(starts, start)
		}
	}
	return starts
}

// quantile returns the hash that has as near as can be to this much demand below it.
func (p profile) quantile(demand float64) uint64 {
	at := p.First
	for _, k := range p.keys {
		gap := p.density * float64(k.Hash-at)
		if demand < gap {
			return min(k.Hash, at+uint64(demand/p.density))
		}
		demand -= gap
		switch {
		case demand < k.Rate/2 || k.Hash == p.Last || k.scan && demand <= k.Rate:
			return k.Hash
		case demand <= k.Rate:
			return k.Hash + 1
		}
		demand -= k.Rate
		at = k.Hash + 1
	}
	if rest := float64(p.Last - at); demand < p.density*rest {
		return at + min(p.Last-at, uint64(demand/p.density))
	}
	return p.Last
}

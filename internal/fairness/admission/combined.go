package admission

import (
	"time"

	"heatsink/internal/fairness/budget"
	"heatsink/internal/fairness/heat"
)

// A key is crowded once one burst has asked for crowdShare of a second of the ceiling.
const crowdShare = 0.08

// Crowded reports whether a key's requests are to be served together, if its table allows that: it is hot, or is turning hot faster than evidence can show.
// By the time that a flood of queries had proved hot, they would have taken most of what the ceiling has saved.
func Crowded(now time.Duration, t *Table, hash uint64) bool {
	if t.live == nil {
		return false
	}
	k := t.live.keys.Find(hash)
	return k != nil && (k.Hot(now) || k.Stampedes(now, crowdShare*float64(t.settings.Ceiling)))
}

// Hot reports whether a key is hot or announced, as of its latest request.
func Hot(now time.Duration, t *Table, hash uint64) bool {
	if t.live == nil {
		return false
	}
	k := t.live.keys.Find(hash)
	return k != nil && k.Hot(now)
}

// onCeiling returns the ceiling's part of so many of the ticket's units.
func (tk *Ticket) onCeiling(units float64) float64 { return units * (1 - tk.Deferred) }

// pacedLife is for how long after a crowd was served its partition counts as paced.
const pacedLife = time.Second

// paced returns the ticket's watermark at the ceiling, given its key's. Shared reads and combined writes are spaced so as to fit under it, but each
// comes in a lump, and a hot key's watermark leaves room for few. So while they go on, all hot keys' are lowered, in the same order, to just above any suspect's.
func (tk *Ticket) paced(now time.Duration, watermark float64) float64 {
	if tk.Readers > 1 || tk.Deferred > 0 {
		tk.partition.pacedUntil = now + pacedLife
	}
	if now >= tk.partition.pacedUntil {
		return watermark
	}
	return min(watermark, heat.HotWatermark+(watermark-heat.HotWatermark)/4)
}

// PayForEntry settles with the ceiling for admitted writes to one key, which are about to share a log entry of so many units.
// They never pay more than they would have paid apart. If the ceiling has no room for what they still owe, it takes nothing and reports false.
//
// What is owed may come from a little below a hot key's watermark. The key's next writes are then refused on admission, before any work is done for them.
func PayForEntry(now time.Duration, t *Table, hash uint64, tickets []*Ticket, units float64) bool {
	p, ok := t.partitions.Get(hash)
	if !ok {
		return false
	}
	var paid, apart float64
	for _, tk := range tickets {
		paid, apart = paid+tk.onCeiling(float64(tk.Units)), apart+float64(tk.Units)
	}
	owed := min(units, apart) - paid
	reserve := heat.HotWatermark
	if p.desc.First == p.desc.Last { // it has no neighbours to save up for
		reserve = 0
	}
	if owed <= 0 {
		p.ceiling.Refund(-owed)
	} else if !p.ceiling.TakeAtOnce(now, budget.Claim{Units: owed, Watermark: reserve}) {
		return false
	}
	p.load[heat.Write].offered += owed
	p.load[heat.Write].admitted += owed
	for _, tk := range tickets {
		tk.Deferred = 1 // nothing of it can be refunded, and if it is logged again it pays again
	}
	return true
}

package admission

import (
	"time"

	"heatsink/internal/fairness/budget"
	"heatsink/internal/fairness/heat"
)

// onCeiling returns the ceiling's part of so many of the ticket's units.
func (tk *Ticket) onCeiling(units float64) float64 { return units * (1 - tk.Deferred) }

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

package traffic

import (
	"sync/atomic"

	"heatsink/internal/rpc/wire"
)

// Units are what a table has consumed and been refused, at the prices that budgets pay. They are in halves, so that sums are exact.
type Units [OverBudget + 1]uint64

// The parts of Units.
const (
	Reads = iota
	Writes
	RefusedReads
	RefusedWrites
	OverBudget // the part of those two that the table's budget refused
)

// HalvesInAUnit converts Units.
const HalvesInAUnit = 2

// An account has a table's Units since they were last taken.
type account struct {
	halves [len(Units{})]atomic.Uint64
	table  uint64
}

func (m *Meter) add(a *account, part int, units uint32, halfPrice bool) {
	n := uint64(wire.BudgetPrice(HalvesInAUnit*float64(units), halfPrice))
	if n > 0 && a.halves[part].Add(n) == n {
		m.mu.Lock()
		m.charged = append(m.charged, a)
		m.mu.Unlock()
	}
}

// Charge counts what a call has cost, at the cost of one atomic addition for the table and one for each global index.
func (c *Counter) Charge(write bool, units uint32, halfPrice bool, indexes []*wire.FeedUnits) {
	if c == nil {
		return
	}
	part := Reads
	if write {
		part = Writes
	}
	c.meter.add(&c.account, part, units, halfPrice)
	for _, fed := range indexes {
		a, ok := c.indexes.Load(fed.Index)
		if !ok {
			a, _ = c.indexes.LoadOrStore(fed.Index, &account{table: fed.Index})
		}
		c.meter.add(a.(*account), Writes, fed.Units, false)
	}
}

// Refuse counts the least that a request would have cost, if its outcome is a refusal over a limit.
func (c *Counter) Refuse(outcome wire.Refusal, write bool, units uint32, halfPrice bool) {
	if c == nil || !outcome.OverALimit() {
		return
	}
	part := RefusedReads
	if write {
		part = RefusedWrites
	}
	c.meter.add(&c.account, part, max(1, units), halfPrice)
	if outcome == wire.Refusal_TABLE_BUDGET {
		c.meter.add(&c.account, OverBudget, max(1, units), halfPrice)
	}
}

// TakeUnits returns what has been charged and refused since it was last called, without dates. A table may be listed more than once.
func (m *Meter) TakeUnits() *wire.UsageSlot {
	m.mu.Lock()
	charged := m.charged
	m.charged = nil
	m.mu.Unlock()
	slot := new(wire.UsageSlot)
	for _, a := range charged {
		var units Units
		for i := range units {
			units[i] = a.halves[i].Swap(0)
		}
		if units != (Units{}) {
			slot.Tables, slot.Halves = append(slot.Tables, a.table), append(slot.Halves, units[:]...)
		}
	}
	return slot
}

package controller

import (
	"cmp"
	"maps"
	"time"

	"heatsink/internal/fairness/split"
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// An on-demand table's budgets are only a cap. It has partitions for its warm throughput, and gets more as any hot partition does.
// Release 0.4 gave it partitions for its budgets, and so a small default. A table's own record says which rules it has (Billing.Grows),
// so that its settings follow from that record alone, whatever level a catalog believes in. See journal/on-demand.md.

const (
	defaultBudgetIn04 = 2_000
	// convertAtOnce bounds the records that one review rewrites.
	convertAtOnce = 500
)

// budgets returns those of a table with this billing.
func (p Policy) budgets(b *wire.Billing) *wire.Throughput {
	usual := cmp.Or(p.DefaultBudget, defaultBudgetIn04)
	if b.Grows() {
		usual = cmp.Or(p.DefaultBudget, wire.DefaultBudget)
	}
	unlimited := b.Warm.AtLeast(usual, usual)
	return &wire.Throughput{Reads: cmp.Or(b.ReadUnits, unlimited.Reads), Writes: cmp.Or(b.WriteUnits, unlimited.Writes)}
}

// warmth returns what a table with this billing has partitions for, or nil if that is its budgets.
func warmth(b *wire.Billing) *wire.Throughput {
	if b.PayPerRequest || b.Warm == nil {
		return b.Warm
	}
	return b.Warm.AtLeast(b.ReadUnits, b.WriteUnits)
}

// growing returns on-demand billing under this release's rules. One that had several partitions for its old budgets stays warm for those.
func (p Policy) growing(old, next *wire.Billing) *wire.Billing {
	had := new(wire.Throughput)
	if old != nil && !old.Grows() && split.InitialPartitions(&wire.Settings{Warm: p.budgets(old), Ceiling: p.Ceiling}, 1) > 1 {
		had = p.budgets(old)
	}
	next = next.CloneVT()
	next.Warm = next.Warm.AtLeast(had.Reads, had.Writes)
	return next
}

// noLower returns on-demand billing that goes on from old limits. Leaving a limit out asks for no limit, and DynamoDB then keeps
// the capacity that the table had. So a limit stays if the budget would otherwise fall, unless it is within what is had anyway.
func (p Policy) noLower(old, next *wire.Billing, anyway *wire.Throughput) *wire.Billing {
	next = next.CloneVT()
	budgets := p.budgets(next).AtLeast(anyway.GetReads(), anyway.GetWrites())
	if next.ReadUnits == 0 && old.GetReadUnits() > budgets.Reads {
		next.ReadUnits = old.ReadUnits
	}
	if next.WriteUnits == 0 && old.GetWriteUnits() > budgets.Writes {
		next.WriteUnits = old.WriteUnits
	}
	return next
}

// ofIndex returns the billing of a global index's hidden table. Where an on-demand index has no limit, it must not hold its table back,
// so it has at least the table's budget and warm throughput.
func (p Policy) ofIndex(table, index *wire.Billing) *wire.Billing {
	if !index.GetPayPerRequest() {
		return index
	}
	hidden := index.CloneVT()
	if index.Grows() && index.ReadUnits == 0 {
		hidden.Warm = hidden.Warm.AtLeast(table.Warm.GetReads(), 0)
	}
	if index.Grows() && index.WriteUnits == 0 {
		hidden.Warm = hidden.Warm.AtLeast(0, table.Warm.GetWrites())
	}
	return p.noLower(table, hidden, nil)
}

// unmarked returns a description for a backup, without the empty warm throughputs that only mark this release's rules.
// Release 0.4 would reject those. A mark goes only where a restore would put back the same.
func (p Policy) unmarked(meta *wire.Table) *wire.Table {
	meta = meta.CloneVT()
	unmark := func(b *wire.Billing) {
		if b.Grows() && b.Warm.Sum() == 0 {
			b.Warm = nil
			if p.growing(b, b).Warm.Sum() > 0 {
				b.Warm = new(wire.Throughput)
			}
		}
	}
	unmark(meta.Billing)
	for _, g := range meta.GlobalIndexes {
		unmark(g.Billing)
	}
	return meta
}

// onDemand gives on-demand tables this release's rules, once the cluster's level allows that.
type onDemand struct {
	old map[*table]struct{} // that may have those of release 0.4

	policy     Policy
	levels     *Levels
	tables     *tableSet
	lifecycle  *lifecycle
	reconsider func(*table)
}

// carryOver completes the billing in a table's next description, and its indexes', from the last. That is nil for a new table.
func (o *onDemand) carryOver(now time.Duration, last, next *wire.Table) error {
	if next.Billing == nil {
		return nil // it is about to be rejected
	}
	warm := next.Billing.Warm != nil
	for _, g := range next.GlobalIndexes {
		warm = warm || g.Billing.GetWarm() != nil
	}
	if warm || next.Billing.PayPerRequest {
		if err := o.levels.Require(now, level.Warmth); err != nil && warm {
			return err
		}
	}
	o.complete(cmp.Or(last, new(wire.Table)), next)
	return nil
}

func (o *onDemand) complete(last, next *wire.Table) {
	follow := func(old, b *wire.Billing, anyway *wire.Throughput) *wire.Billing {
		if !b.PayPerRequest {
			if b = b.CloneVT(); b.Warm.Sum() == 0 {
				b.Warm = nil // it only marked the mode that the table has left
			}
			return b
		}
		if o.levels.allows(level.Warmth) {
			b = o.policy.growing(old, b)
		}
		return o.policy.noLower(old, b, anyway)
	}
	next.Billing = follow(last.Billing, next.Billing, nil)
	for _, g := range next.GlobalIndexes {
		var inherited *wire.Throughput
		old := last.GlobalIndex(g.Definition.GetName()).GetBilling()
		if old.GetPayPerRequest() {
			inherited = o.policy.budgets(next.Billing)
		}
		g.Billing = follow(old, g.Billing, inherited)
	}
}

// consider is for a table whose description is new to control.
func (o *onDemand) consider(t *table) {
	if hasOldRules(t.Table) {
		o.old[t] = struct{}{}
	}
}

// hasOldRules leaves out hidden tables, which follow their owners.
func hasOldRules(meta *wire.Table) bool {
	return meta.Billing.GetPayPerRequest() && !meta.Billing.Grows() && !meta.Hidden()
}

func (o *onDemand) review() {
	if len(o.old) == 0 || !o.levels.allows(level.Warmth) {
		return
	}
	room := convertAtOnce
	for _, t := range inOrder(maps.Keys(o.old)) {
		switch {
		case !o.tables.holds(t) || !hasOldRules(t.Table):
			delete(o.old, t)
		case room > 0 && t.Table.Status == wire.Table_ACTIVE && !t.Table.Restoring() && t.current():
			meta := t.Table.CloneVT()
			o.complete(t.Table, meta)
			t.hold()
			o.lifecycle.revise(t, meta)
			o.reconsider(t)
			room--
		}
	}
}

package controller

import "heatsink/internal/rpc/wire"

// noLower returns the billing with which a table goes on from the old. Leaving a limit out asks for no limit, and DynamoDB
// then keeps the capacity that the table had. So a budget over the cluster's default stays, as the table's own limit.
func (p Policy) noLower(old, next *wire.Billing) *wire.Billing {
	if !next.GetPayPerRequest() {
		return next
	}
	keep := func(had, asked uint64) uint64 {
		if asked == 0 && had > p.DefaultBudget {
			return had
		}
		return asked
	}
	kept := next.CloneVT()
	kept.ReadUnits, kept.WriteUnits = keep(old.GetReadUnits(), next.ReadUnits), keep(old.GetWriteUnits(), next.WriteUnits)
	return kept
}

// noLowerIndex is noLower for a global index. Without a limit that has its table's budget, so it needs none to keep so much.
func (p Policy) noLowerIndex(old, next, table *wire.Billing) *wire.Billing {
	beyond := new(wire.Billing)
	if old.GetReadUnits() > table.GetReadUnits() {
		beyond.ReadUnits = old.ReadUnits
	}
	if old.GetWriteUnits() > table.GetWriteUnits() {
		beyond.WriteUnits = old.WriteUnits
	}
	return p.noLower(beyond, next)
}

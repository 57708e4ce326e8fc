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

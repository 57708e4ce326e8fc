package budget

import (
	"time"

	"heatsink/internal/fairness/heat"
	"heatsink/internal/rpc/wire"
)

// A comparison passes heat.Mildness between a table's nodes, since keys on all of them compete for its budget.
type comparison struct {
	own    heat.Mildness
	tables float64 // the Asked of the node that refuses most keys; good for as long as the level
}

// Compare takes this node's mildness, and returns the Asked of the table's, or zero.
func (a *Account) Compare(now time.Duration, own heat.Mildness) float64 {
	a.mild.own = own
	if now >= a.levelUntil {
		return 0
	}
	return a.mild.tables
}

// mostRefused is the mildness of the node that has lately refused most keys, as the pool has heard.
type mostRefused struct {
	heat.Mildness
	until time.Duration
}

func (m *mostRefused) hear(now time.Duration, spill *wire.AdmissionMessage) {
	if int(spill.RefusedKeys) >= m.Refused || now >= m.until {
		*m = mostRefused{heat.Mildness{Asked: float64(spill.Mild), Refused: int(spill.RefusedKeys)}, now + levelLife}
	}
}

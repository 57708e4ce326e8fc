package budget

import (
	"time"

	"heatsink/internal/rpc/wire"
)

// news is what every LOAN and CALL says of the whole table.
type news struct {
	level   float64
	partial bool    // some of the budget is out of the pool's reach
	minted  float64 // tokens a second, by the rest
	excess  Excess
	mild    float64 // the Asked of the node that refuses most keys
}

func newsOf(now time.Duration, m *wire.AdmissionMessage) news {
	return news{float64(m.Level), m.Partial, m.Slice, excessOf(now, m), float64(m.Mild)}
}

func (n news) tell(now time.Duration, m *wire.AdmissionMessage) {
	m.Level, m.Partial, m.Slice, m.Mild = float32(n.level), n.partial, n.minted, float32(n.mild)
	n.excess.tell(now, m)
}

package admission

import "heatsink/internal/fairness/heat"

// Withheld counts read units as demand on the hash's partition, though no request asked for them:
// shared reads were spaced out instead, to leave room for other keys.
func (t *Table) Withheld(hash uint64, units float64) {
	if p, ok := t.partitions.Get(hash); ok {
		p.load[heat.Read].offered += units
	}
}

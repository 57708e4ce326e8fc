package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"heatsink/internal/data/keyspace"
)

// rounding is what converting between two clocks can add to a stretch.
const rounding = time.Microsecond

// A slice is a range's part of a table's budget.
type slice struct {
	table  uint64
	hashes keyspace.Range
}

// A stretch is an unbroken time, on the world's clock, for which one process minted a slice.
type stretch struct {
	slice
	by       *process
	from, to time.Duration
}

func (s stretch) String() string {
	return fmt.Sprintf("%s minted %v from %v to %v", s.by.self.Address, s.hashes, s.from, s.to)
}

// minted is the process's shard.Config.Minted.
func (p *process) minted(table uint64, hashes keyspace.Range, from, to time.Duration) {
	from, to = p.worldTime(from), p.worldTime(to)
	s := slice{table, hashes}
	if last := p.lastMinted[s]; last != nil && last.to == from {
		last.to = to
		return
	}
	p.lastMinted[s] = &stretch{s, p, from, to}
	p.w.stretches = append(p.w.stretches, p.lastMinted[s])
}

// checkMinting looks for a hash whose slice was minted twice for the same moment.
func (w *world) checkMinting() {
	slices.SortStableFunc(w.stretches, func(a, b *stretch) int {
		return cmp.Or(cmp.Compare(a.table, b.table), cmp.Compare(a.hashes.First, b.hashes.First))
	})
	for i, a := range w.stretches {
		for _, b := range w.stretches[i+1:] {
			if b.table != a.table || b.hashes.First > a.hashes.Last {
				break
			}
			if both := min(a.to, b.to) - max(a.from, b.from); both > rounding {
				w.breach(MintsOnce, "for %v in table %04x: %v, and %v", both, a.table>>48, a, b)
			}
		}
	}
}

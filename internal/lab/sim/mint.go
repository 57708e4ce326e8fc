package sim

import (
	"fmt"
	"slices"
	"time"

	"heatsink/internal/data/keyspace"
)

// rounding is what converting between two clocks can add to a stretch.
const rounding = time.Microsecond

// A stretch is an unbroken time, on the world's clock, for which one process minted a range's slice.
type stretch struct {
	by       *process
	table    uint64
	hashes   keyspace.Range
	from, to time.Duration
}

func (s stretch) String() string {
	return fmt.Sprintf("%s minted %v from %v to %v", s.by.self.Address, s.hashes, s.from, s.to)
}

// minted is the process's shard.Config.Minted.
func (p *process) minted(table uint64, hashes keyspace.Range, from, to time.Duration) {
	from, to = p.worldTime(from), p.worldTime(to)
	for i, s := range slices.Backward(p.w.stretches) {
		if s == (stretch{p, table, hashes, s.from, from}) {
			p.w.stretches[i].to = to
			return
		}
	}
	p.w.stretches = append(p.w.stretches, stretch{p, table, hashes, from, to})
}

// checkMinting looks for a hash whose slice was minted twice for the same moment.
func (w *world) checkMinting() {
	for i, a := range w.stretches {
		for _, b := range w.stretches[:i] {
			from, to := max(a.from, b.from), min(a.to, b.to)
			if a.table == b.table && a.hashes.Last >= b.hashes.First && b.hashes.Last >= a.hashes.First && to-from > rounding {
				w.breach(MintsOnce, "for %v in table %04x: %v, and %v", to-from, a.table>>48, b, a)
			}
		}
	}
}

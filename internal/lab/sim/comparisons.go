package sim

import (
	"heatsink/internal/rpc/wire"
	"heatsink/internal/sys/level"
)

// comparesReplicas picks two faulty seeds in five. No other choice goes by fives, so they have some of every kind.
func comparesReplicas(seed uint64) bool { return seed%5 >= 3 }

// comparisons plays an operator who orders one comparison after another while the faults last.
// No fault here makes replicas differ, so any digests that do are a false alarm, or a bug (see countStats).
type comparisons struct {
	w      *world
	orders uint64
}

func (c *comparisons) play() {
	w := c.w
	if !w.level.Allows(level.Comparisons) {
		return
	}
	w.every(w.around(300*ms), func() bool {
		c.orders++
		order := &wire.ComparisonOrder{Number: c.orders}
		for _, m := range w.machines {
			if m.process == nil {
				continue
			}
			for _, k := range m.process.workers {
				k.post(func() { k.shard.CompareReplicas(k.now(), order, new(wire.ComparisonProgress)) })
			}
		}
		return w.now < faultsEnd
	})
}

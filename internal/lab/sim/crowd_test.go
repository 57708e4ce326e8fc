//go:build !race

package sim

import (
	"slices"
	"testing"
	"time"
)

// With no warning, one key gets many times its ceiling. Its leader must borrow nearly all of the budget that this takes.
func TestNobodyInACrowdIsRefusedFromItsFirstRequest(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		reads, writes float64
		itemKiB       uint32
	}{
		"writers":                         {0, 4500, 1},
		"readers and writers":             {5000, 2500, 1},
		"readers of a leaderboard's size": {10_000, 0, 14},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(2) {
				const others, room = 500, 1.5
				traffic := Traffic{Duration: 2 * time.Second, SurgeAt: time.Second, Cold: others, Hot: c.reads + c.writes, HotKeys: 1, Writes: c.writes / (c.reads + c.writes)}
				r := Play(t, Scenario{
					Seed: seed, Cluster: Cluster{Nodes: 6, Routers: 4, Ceiling: 500}, ForCrowds: true, Partitions: 30, Traffic: traffic,
					ReadBudget: room * (c.reads*float64((c.itemKiB+3)/4) + others), WriteBudget: room * (c.writes + others),
					Script: func(seed uint64) []Request {
						all := traffic.Arrivals(seed)
						fill := all[slices.IndexFunc(all, func(r Request) bool { return r.Class == Hot })]
						fill.At, fill.Write, fill.Units = 0, true, c.itemKiB
						return append(all, fill)
					},
				})
				for _, o := range r.Outcomes {
					if !o.Admitted || o.Decided-o.At > 50*ms {
						t.Fatalf("seed %d: %+v", seed, o)
					}
				}
			}
		})
	}
}

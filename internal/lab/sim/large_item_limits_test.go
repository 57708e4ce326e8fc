//go:build !race

package sim

import (
	"testing"
	"time"
)

// The 110% has no exception for large items. Each of these items fits in ten seconds of its budget.
func TestLargeItemsStayWithin110PercentOfTheBudget(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		budget float64
		units  uint32
	}{{25, 98}, {50, 200}, {100, 390}, {500, 390}} {
		r := Play(t, Scenario{
			Seed: 1, Cluster: Cluster{Nodes: 3, Routers: 2, Ceiling: 500},
			ReadBudget: c.budget, WriteBudget: c.budget, Partitions: 1,
			Traffic: Traffic{Duration: 40 * time.Second, Writes: 1, Cold: c.budget / 5, SurgeAt: 5 * time.Second, Hot: 5, HotKeys: 50, HotUnits: c.units},
		})
		if share, served := r.PeakShare(), r.Served(5*time.Second)/c.budget; share > 1.1 || served < 0.5 {
			t.Errorf("items of %d units on a budget of %v: %.1f%% was admitted in 10 s, and %.0f%% on average", c.units, c.budget, 100*share, 100*served)
		}
	}
}

// A partition may be admitted its ceiling, and half a second's worth that it has saved up.
func TestLargeItemsStayUnderTheCeiling(t *testing.T) {
	t.Parallel()
	const ceiling = 500
	r := Play(t, Scenario{
		Seed: 1, Cluster: Cluster{Nodes: 3, Routers: 2, Ceiling: ceiling},
		ReadBudget: 5000, WriteBudget: 5000, Partitions: 1,
		Traffic: Traffic{Duration: 30 * time.Second, Writes: 1, Cold: 20, SurgeAt: 5 * time.Second, Hot: 5, HotKeys: 50, HotUnits: 390},
	})
	for _, width := range []time.Duration{time.Second, 10 * time.Second} {
		var most uint32
		for from := time.Duration(0); from < r.Scenario.Traffic.Duration; from += 10 * ms {
			var units uint32
			for _, o := range r.Outcomes {
				if o.Admitted && from <= o.sent+o.lastWait && o.Decided <= from+width {
					units += o.Units
				}
			}
			most = max(most, units)
		}
		if allowed := ceiling * (width.Seconds() + 0.5); float64(most) > allowed {
			t.Errorf("%d units were admitted in %v, where %v are allowed", most, width, allowed)
		}
	}
	if served := r.Served(5 * time.Second); served < ceiling/2 {
		t.Errorf("only %.0f units were served a second", served)
	}
}

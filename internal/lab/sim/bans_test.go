//go:build !race

package sim

import (
	"testing"
	"time"
)

// Each router meets each hot key a few times a second, and hears from each node little more often than that.
func TestAmongManyRoutersFewThrottlesNeedAQuestion(t *testing.T) {
	t.Parallel()
	r := Play(t, Scenario{
		Seed: 1, Cluster: Cluster{Nodes: 6, Routers: 100, Ceiling: 500}, ReadBudget: 1000, WriteBudget: 600, Partitions: 6,
		Traffic: Traffic{Duration: 12 * time.Second, Writes: 1, Hot: 3500, HotKeys: 12},
	})
	var throttled, served int
	for _, o := range r.Outcomes {
		if !o.Admitted {
			throttled++
		} else if o.At >= 5*time.Second {
			served++
		}
	}
	if asked := r.Counts["request IDs inquired about"]; asked > throttled/3 || served < 7*600*9/10 {
		t.Errorf("%d of %d throttles were asked about, and %d writes were served in the last 7 s", asked, throttled, served)
	}
}

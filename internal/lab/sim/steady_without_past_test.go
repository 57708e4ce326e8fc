//go:build !race

package sim

import (
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
)

// Keys that are asked for 2, 5 or 10 times a second begin together with a surge, as the matches of a tournament do.
// The surge's keys are each asked for 60 times a second or more, so there is no doubt which are the hottest.
func TestKeysThatTurnSteadyInASurgeAreNotThrottled(t *testing.T) {
	if knownbug.Fails(t, "F6") {
		return
	}
	t.Parallel()
	for name, s := range map[string]Scenario{
		"at a ceiling, with reshaping off": {ReadBudget: 2000, WriteBudget: 2000, Partitions: 1},
		"at the budget, with reshaping on": {ReadBudget: 250, WriteBudget: 250, Partitions: 2, Reshape: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s.Seed, s.Cluster = 1, Cluster{Nodes: 3, Routers: 2, Ceiling: 500}
			s.Traffic = Traffic{Duration: 20 * time.Second, Writes: 0.5, Cold: 60, SteadyKeys: 9, Hot: 3000, HotKeys: 50}
			r := Play(s)
			if b := r.Bystanders(Steady); b.Refused > 0 {
				t.Errorf("%d of the steady keys' %d requests were refused, while %.0f were served a second", b.Refused, b.Requests, r.Served(0))
			}
		})
	}
}

//go:build !race

package sim

import (
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
)

// "A hot key's request that can't be served is refused at once", since it holds a connection that other keys need.
// These keys have been hot for five seconds. docs/fairness.md says 30 ms, and this allows 100.
func TestAKnownHotKeyIsNeverKeptWaitingForARefusal(t *testing.T) {
	if knownbug.Fails(t, "F10") {
		return
	}
	t.Parallel()
	const known, limit = 5 * time.Second, 100 * ms
	for name, c := range map[string]struct {
		traffic Traffic
		faults  []Fault
	}{
		"its leader's followers are paused": {
			Traffic{Hot: 1000, HotKeys: 2},
			[]Fault{{Kind: Pause, Node: 1, At: 6 * time.Second, For: 3 * time.Second}, {Kind: Pause, Node: 2, At: 6 * time.Second, For: 3 * time.Second}},
		},
		"its items are large": {Traffic{Hot: 60, HotKeys: 20, HotUnits: 390}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.traffic.Duration, c.traffic.Writes, c.traffic.Cold = 15*time.Second, 0.5, 50
			r := Play(Scenario{
				Seed: 1, Cluster: Cluster{Nodes: 3, Routers: 2, Ceiling: 500},
				ReadBudget: 1000, WriteBudget: 1000, Partitions: 1, Traffic: c.traffic, Faults: c.faults,
			})
			var late int
			var longest time.Duration
			for _, o := range r.Outcomes {
				if took := o.Decided - o.At; o.Class == Hot && o.At > known && !o.Admitted && took > limit {
					late, longest = late+1, max(longest, took)
				}
			}
			if late > 0 {
				t.Errorf("%d requests waited over %v and were not served. The longest waited %v", late, limit, longest.Round(ms))
			}
		})
	}
}

package sim

import (
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
)

// The table may be admitted 550 units in 10 s, and its largest item costs 200. Nothing fails.
func TestLargeItemsKeepToTheBudget(t *testing.T) {
	if knownbug.Fails(t, "F4") {
		return
	}
	t.Parallel()
	r := Play(Scenario{
		ReadBudget: 50, WriteBudget: 50, Partitions: 1, Cluster: Cluster{Nodes: 3, Routers: 2, Ceiling: 500},
		Traffic: Traffic{Duration: 60 * time.Second, Writes: 1, Cold: 10, Hot: 20, HotKeys: 6, HotUnits: 200},
	})
	if peak := r.PeakShare(); peak > 1.1 {
		t.Errorf("it was admitted %.1f%% of its budget in 10 s", 100*peak)
	}
}

package sim

import (
	"testing"
	"time"
)

// Every node is always late by about 20 ms, and no link or core is full.
func TestHotKeysGetTheirRoomOnCrowdedHosts(t *testing.T) {
	t.Parallel()
	const surgeAt = 8 * time.Second
	r := Play(t, Scenario{
		Cluster: Cluster{Nodes: 6, Routers: 4, Zones: 3, Ceiling: 10_000, Delay: 2 * ms}, Hosts: CrowdedHosts,
		ReadBudget: 280, WriteBudget: 120, Partitions: 6,
		Traffic: Traffic{Duration: 18 * time.Second, Writes: 0.3, Cold: 200, SurgeAt: surgeAt, Ramp: time.Second, Hot: 500, HotKeys: 5},
	})
	if b, share := r.Bystanders(), r.HotShare(surgeAt+3*time.Second); b.Refused > 0 || share < 0.7 {
		t.Errorf("hot keys got %.0f%% of their room; bystanders: %+v", 100*share, b)
	} else {
		t.Logf("hot keys got %.0f%% of their room", 100*share)
	}
}

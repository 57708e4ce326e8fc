//go:build !race

package sim

import (
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
)

// Promise 6, with no fault. A player who comes three times in quick succession, just as the surge's keys do, waits among them.
// About one seed in twelve has such a player, and any change to the store reshuffles which, so this goes on until it meets one.
func TestNoReturningPlayerWaitsASecondAsASurgeCramsItsPartition(t *testing.T) {
	if knownbug.Fails(t, "F9") {
		return
	}
	t.Parallel()
	for seed := range uint64(150) {
		if b := Play(t, crammedOpening(seed), OpenBug("F9", NotKeptWaiting)).Bystanders(); b.Longest > time.Second {
			t.Fatalf("seed %d: a bystander waited for %v", seed, b.Longest)
		}
	}
}

// crammedOpening is two of the 40 partitions of the tournament under crammed. One has all the hot keys, at nine times its ceiling.
// Each player comes about every 3 s, as the tournament's do in its first seconds, when it has written only a few that it can read.
func crammedOpening(seed uint64) Scenario {
	return Scenario{
		Seed: seed, Cluster: Cluster{Nodes: 3, Routers: 2, Ceiling: 500}, ReadBudget: 6160, WriteBudget: 3840, Partitions: 2,
		Traffic: Traffic{
			Duration: 13 * time.Second, Writes: 0.3, Cold: 91, Crowd: 224, Players: 250, BurstShare: 0.2, BurstSize: 8, SteadyKeys: 18, Beside: true,
			ColdUnits: []uint32{1, 1, 1, 1, 1, 1, 1, 1, 2, 6},
			SurgeAt:   7 * time.Second, Ramp: 2 * time.Second, Hot: 4480, HotKeys: 300, Skew: 1, Packing: 0.5,
		},
	}
}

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
	if knownbug.Fails(t, "F9", `a bystander waited for`) {
		return
	}
	t.Parallel()
	for seed := range uint64(150) {
		if b := Play(t, crammedOpening(seed), OpenBug("F9", 5, NotKeptWaiting)).Bystanders(); b.Longest > time.Second {
			t.Fatalf("seed %d: a bystander waited for %v", seed, b.Longest)
		}
	}
}

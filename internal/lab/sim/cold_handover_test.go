//go:build !race

package sim

import (
	"strings"
	"testing"
)

// Control moves leaders while a few keys flood a slow disk. About one seed in six fails, and which ones changes with the code.
func TestAFloodingKeyIsNotKeptWaitingByANewLeaderWithASlowDisk(t *testing.T) {
	t.Parallel()
	for n := range uint64(60) {
		seed := firstColdSeed + 3*n + 1
		for _, late := range Run(seed, nil).Violations[HotKeysLeave] {
			if strings.Contains(late, "in jobs") { // and not at its router, as the flood began
				t.Fatalf("seed %d: %s", seed, late)
			}
		}
	}
}

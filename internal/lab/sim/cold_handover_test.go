package sim

import (
	"testing"

	"heatsink/internal/lab/knownbug"
)

// Control moves leaders while a few keys flood a slow disk. About one seed in five fails, and which ones changes with the code.
func TestAFloodingKeyIsNotKeptWaitingByANewLeaderWithASlowDisk(t *testing.T) {
	if knownbug.FailsSlowly(t, "F10") {
		return
	}
	for n := range uint64(60) {
		if late := Run(firstColdSeed+3*n+1, nil).Violations[HotKeysLeave]; len(late) > 0 {
			t.Fatalf("seed %d: %s", firstColdSeed+3*n+1, late[0])
		}
	}
}

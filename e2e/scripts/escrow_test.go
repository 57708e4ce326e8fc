package scripts

import (
	"testing"

	"heatsink/internal/lab/knownbug"
)

func TestASecondLeaderStillBelievesARunningRouter(t *testing.T) {
	if !knownbug.FailsSlowly(t, "D210", shown) {
		play(t, "second-look/second-leader-forgets-the-router")
	}
}

func TestARebootFollowsNoStaleEscrow(t *testing.T) {
	if !knownbug.FailsSlowly(t, "D212", shown) {
		play(t, "second-look/restart-follows-a-stale-escrow")
	}
}

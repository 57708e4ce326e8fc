package scripts

import (
	"testing"

	"heatsink/internal/lab/knownbug"
)

func TestASecondLeaderStillBelievesARunningRouter(t *testing.T) {
	play(t, "second-look/second-leader-forgets-the-router")
}

func TestARebootFollowsNoStaleEscrow(t *testing.T) {
	replay(t, "second-look/restart-follows-a-stale-escrow")
}

func TestARouterUndoesAFalseStartAfterControlHasRebooted(t *testing.T) {
	if !knownbug.FailsSlowly(t, "D199", shown) {
		play(t, "imports-and-escrow/run", "reboot_forgets_the_false_start.py")
	}
}

package scripts

import (
	"testing"
)

func TestASecondLeaderStillBelievesARunningRouter(t *testing.T) {
	play(t, "second-look/second-leader-forgets-the-router")
}

func TestARebootFollowsNoStaleEscrow(t *testing.T) {
	replay(t, "second-look/restart-follows-a-stale-escrow")
}

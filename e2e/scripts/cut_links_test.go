package scripts

import (
	"testing"

	"heatsink/internal/lab/knownbug"
)

func TestALeaderFeedsAnIndexThoughItReachesNoneOfItsNodes(t *testing.T) {
	play(t, "bugs/index/cut-from-all-of-an-index/run")
}

func TestNoWriteWaitsLongForADeafLeaderAfterAnotherCut(t *testing.T) {
	if !knownbug.FailsSlowly(t, "F139", shown) {
		play(t, "third-look/waits.py", "deaf")
	}
}

func TestNoLockOutlivesItsRouterThoughItsLeaderReachesNoneOfTheAnchorsNodes(t *testing.T) {
	replay(t, "bugs/txn/lock-cut-from-all-of-its-anchor/run")
}

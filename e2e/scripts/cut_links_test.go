package scripts

import "testing"

func TestALeaderFeedsAnIndexThoughItReachesNoneOfItsNodes(t *testing.T) {
	play(t, "bugs/index/cut-from-all-of-an-index/run")
}

func TestNoLockOutlivesItsRouterThoughItsLeaderReachesNoneOfTheAnchorsNodes(t *testing.T) {
	replay(t, "bugs/txn/lock-cut-from-all-of-its-anchor/run")
}

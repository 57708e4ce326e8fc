package scripts

import "testing"

func TestALeaderFeedsAnIndexThoughItReachesNoneOfItsNodes(t *testing.T) {
	play(t, "bugs/index/cut-from-all-of-an-index/run")
}

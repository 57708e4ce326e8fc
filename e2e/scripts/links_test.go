package scripts

import (
	"testing"

	"heatsink/internal/lab/knownbug"
)

func TestALeaderFeedsAnIndexThoughItReachesNoneOfItsNodes(t *testing.T) {
	play(t, "links/leader_cut_from_an_index_stalls_it.py")
}

func TestNoWriteWaitsLongForADeafLeaderAfterAnotherCut(t *testing.T) {
	if !knownbug.FailsSlowly(t, "F139", shown) {
		play(t, "links/quiet_writes_wait_after_faults.py", "deaf")
	}
}

func TestNoLockOutlivesItsRouterThoughItsLeaderReachesNoneOfTheAnchorsNodes(t *testing.T) {
	replay(t, "links/lock_cut_from_its_anchor_stays.py")
}

func TestANodeThatIsCutFromItsPeersIsReplacedAndAvoided(t *testing.T) {
	play(t, "links/node_cut_from_peers_is_never_replaced.py")
	play(t, "links/repairs_stick_on_an_unreachable_node.py")
}

func TestANodeThatIsCutFromControlStopsLeading(t *testing.T) {
	play(t, "links/node_cut_from_control_keeps_leading.py")
}

func TestOneCutLinkStallsNoIndex(t *testing.T) {
	play(t, "links/one_cut_link_stalls_index.py")
}

func TestNoLockOutlivesItsRouterAcrossOneCutLink(t *testing.T) {
	play(t, "links/lock_outlives_router_across_one_cut_link.py")
}

func TestControlEmptiesNoHealthyZone(t *testing.T) {
	play(t, "links/one_control_process_empties_a_healthy_zone.py")
}

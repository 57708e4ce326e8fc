package control

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"heatsink/internal/rpc/wire"
)

// report returns whether the node is asked for a full report, and whether what it said of its partitions was kept.
func (f *fullReports) report(node int, full, wanted bool) (asked, kept bool) {
	r := &wire.NodeReport{Node: &wire.Identity{Address: fmt.Sprint(node)}, Full: full, Led: []*wire.PartitionStatus{{}}}
	return f.takeTurn(r)(wanted), r.Led != nil
}

func TestOnlyAFewNodesAreAskedForFullReportsAtATimeAndNoneIsForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodes = 10 * maxInvited
		f, heard := newFullReports(), map[int]bool{}
		for round := range nodes / maxInvited {
			var invited []int
			for node := range nodes {
				if asked, _ := f.report(node, false, round == 0); asked { // the controller says so only once
					invited = append(invited, node)
				}
			}
			if len(invited) != maxInvited {
				t.Fatalf("round %d asked %d", round, len(invited))
			}
			for _, node := range invited {
				_, heard[node] = f.report(node, true, false)
			}
		}
		if len(heard) != nodes || len(f.owed)+len(f.invited) > 0 {
			t.Errorf("%d have reported, %d still owe a report, and %d are invited", len(heard), len(f.owed), len(f.invited))
		}
	})
}

func TestNodesThatNeverSendTheirFullReportsHoldNobodyUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFullReports()
		for node := range maxInvited + 1 {
			f.report(node, false, true)
		}
		if _, kept := f.report(-1, false, false); !kept {
			t.Error("a node that owes no full report wasn't heard")
		}
		time.Sleep(invitationLife)
		if asked, kept := f.report(maxInvited, false, true); !asked || !kept {
			t.Errorf("the next node is asked: %v; and heard: %v", asked, kept)
		}
	})
}

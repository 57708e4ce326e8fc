package sim

import (
	"math/rand/v2"
	"testing"
	"time"
)

// Four nodes of six stay down. One partition keeps its majority, and is asked for a quarter of its own slice.
func TestAPartitionWithAMajorityServesWhileTheRestOfItsTableHasNone(t *testing.T) {
	t.Parallel()
	const from, end = 8 * time.Second, 60 * time.Second
	served := func(budget float64) int {
		s := scriptedTable(budget, 6, end)
		for node := range 4 {
			s.Faults = append(s.Faults, Fault{Kind: Crash, At: time.Second, For: end, Node: node + 2})
		}
		script := scriptedWrites(rand.New(rand.NewPCG(1, 1)), from, end-5*time.Second, 1, 0, 2, Hot)
		asked, refused := scriptedTally(playScripted(s, script), Hot, 0, end)
		return asked - refused
	}
	if ample, small := served(1000), served(10); ample == 0 {
		t.Fatal("no partition has kept its majority")
	} else if small == 0 {
		t.Errorf("on a budget of 1,000, %d writes reached a partition with a majority and were served. On a budget of 10, none was", ample)
	}
}

package placement

import (
	"slices"
	"testing"
)

func TestSpreadingMovesNoReplicaWhileManyNodesAwaitRepair(t *testing.T) {
	for down, moves := range map[int]bool{0: true, 2: true, 10: false} {
		w := newWorld(t, 30, 3)
		w.fill(300)
		crowded := w.heat(20, 0)
		for _, n := range slices.Clone(w.nodes) {
			if running(w.nodes) > 30-down && !slices.Contains(w.truth[crowded[0]].Voters, n.address) {
				w.set(n.address, Silent)
			}
		}
		if steps, _ := w.Spread(crowded, w.now, w.now, "a test"); count(steps, Move) > 0 != moves || count(steps, Transfer) == 0 {
			t.Errorf("with %d nodes down, %d moves and %d transfers", down, count(steps, Move), count(steps, Transfer))
		}
	}
}

package placement

import (
	"slices"
	"testing"
	"time"
)

// The pieces of one partition are too few to upset the balance of a full cluster, so only Spread would part them.
func TestAnnouncedPartitionsAreSpreadOverTheNodesAndStayThere(t *testing.T) {
	const nodes, pieces = 12, 24
	w := newWorld(t, nodes, 3)
	w.fill(3000)
	ids := w.addTable(1)
	for first := range uint64(pieces - 1) {
		parent, id := w.truth[ids[0]], ID{ids[0].Table, 1 + first}
		w.edit(id, func(p *Partition) { p.Voters, p.Leader = slices.Clone(parent.Voters), parent.Leader })
		ids = append(ids, id)
	}
	for even := false; !even; w.now += time.Second {
		var steps []Step
		steps, even = w.Spread(ids, w.now, time.Hour, "its keys have been announced")
		for _, s := range steps {
			w.carryOut(s)
		}
		if w.now > 20*time.Second {
			t.Fatal("it hasn't come to rest")
		}
	}
	w.settle()
	led, held := map[string]int{}, map[string]int{}
	for _, id := range ids {
		led[w.truth[id].Leader]++
		for _, voter := range w.truth[id].Voters {
			held[voter]++
		}
	}
	for i := range nodes {
		if n := name(i); led[n] < 1 || led[n] > 3 || held[n] < 5 || held[n] > 7 {
			t.Errorf("%s leads %d and holds %d", n, led[n], held[n])
		}
	}
	w.wantZones(3)
}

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

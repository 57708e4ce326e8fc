package placement

import (
	"testing"
	"time"
)

// loseAZone has zone c die, until all that it held has been rebuilt in the other two.
func (w *world) loseAZone() (comeBack func()) {
	w.set(name(2), Dead)
	w.set(name(5), Dead)
	w.settle()
	w.wantZones(2)
	return func() {
		w.set(name(2), Up)
		w.set(name(5), Up)
	}
}

func TestPartitionsThatAreForeverAboutToMergeAreSpreadOverZonesFirst(t *testing.T) {
	w := newWorld(t, 6, 3)
	ids := w.addTable(2)
	comeBack := w.loseAZone()
	keepGathering := func(span time.Duration) (arrived bool) {
		for range span / time.Second {
			w.second()
			var steps []Step
			steps, arrived = w.Gather(ids[0], ids[1], w.now)
			w.pending = append(w.pending, steps...)
		}
		return arrived
	}
	if !keepGathering(10 * time.Second) {
		t.Fatal("they may not merge, though there is no third zone to wait for")
	}
	comeBack()
	if !keepGathering(gatherRest + 10*time.Second) {
		t.Error("they may not merge, though they have had time to spread")
	}
	w.wantZones(3)
}

func TestAZoneThatReturnsIsFilledAsFastAsItWasEmptied(t *testing.T) {
	w := newWorld(t, 6, 3)
	w.fill(180)
	w.loseAZone()()
	for range 10 {
		w.second()
	}
	w.wantZones(3)
}

func TestNewNodesLeadSoonAfterTheyHaveReplicas(t *testing.T) {
	w := newWorld(t, 6, 3)
	w.fill(180)
	w.settle()
	for range 6 {
		w.addNode(3)
	}
	for range 30 {
		w.second()
	}
	share := len(w.truth) / 12
	w.wantSpread("leaders", leaders, share-3, share+3)
}

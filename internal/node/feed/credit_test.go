package feed

import (
	"testing"
	"time"

	"heatsink/internal/lab/knownbug"
)

// afterABurst returns a table that has been sent entries of 9 units, each under its own key, for an index with a budget of 20.
func afterABurst() *rig {
	r := newRig().setIndex(true)
	r.budget = 20
	for i := range 200 {
		r.join(i, i, 9000)
		r.wait(Period)
	}
	return r
}

func TestLargeEntriesArriveAsFastAsTheyArePaidFor(t *testing.T) {
	r := afterABurst()
	r.wait(10 * time.Second)
	if paid := 12 * 20 / 9; len(r.taken) < paid*2/3 || len(r.taken) > paid+1 {
		t.Errorf("the index has %d entries, and has been paid for %d", len(r.taken), paid)
	}
	if r.wait(2 * time.Minute); r.source.Waits() {
		t.Error("some never arrived")
	}
}

func TestABurstLeavesAnIndexOnlySoFarBehind(t *testing.T) {
	if knownbug.Fails(t, "F133", "still wait") {
		return
	}
	r := afterABurst()
	if r.wait(2 * indexLag); r.source.Waits() {
		t.Errorf("%d changes still wait", len(r.source.waiting))
	}
}

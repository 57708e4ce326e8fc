package admission_test

import (
	"testing"
	"time"

	"heatsink/internal/fairness/admission"
	"heatsink/internal/fairness/budget"
	"heatsink/internal/rpc/wire"
)

// readEventually offers an eventually consistent read of a new key every millisecond for ten seconds, and returns the units that were served.
// Each read turns out to have so many.
func readEventually(n *lone, readers, units uint32) (served int) {
	settle := func(tk *admission.Ticket, d admission.Decision) {
		if d.Verdict == admission.Admitted && tk.Units < units {
			d = n.Reprice(n.now, tk, units)
		}
		if d.Verdict == admission.Admitted {
			served += int(tk.Readers * units)
			n.Finish(n.now, tk, units)
		}
	}
	for range 10_000 {
		n.fresh++
		settle(n.offer(&wire.Request{Hash: n.fresh, Units: 1, Readers: readers, HalfPrice: true}))
		n.pass(time.Millisecond)
		for tk, d := range n.resolved {
			delete(n.resolved, tk)
			settle(tk, d)
		}
	}
	return served
}

func TestAnEventualReadCostsTheBudgetHalf(t *testing.T) {
	for _, c := range []struct{ readers, units uint32 }{{0, 1}, {0, 3}, {5, 1}} {
		n := newLone(200, 10_000)
		served := readEventually(n, c.readers, c.units)
		if served < 3800 || served > 4400 {
			t.Errorf("%+v: %d units were served in ten seconds, on a budget of 200", c, served)
		}
		want(t, "the units counted", n.gate.Counters().Units, float64(served)/2)
	}
	want(t, "served at 96% of the budget", readEventually(newLone(520, 10_000), 0, 1), 10_000)
}

func TestAnEventualReadCostsTheCeilingAll(t *testing.T) {
	if served := readEventually(newLone(10_000, 200), 0, 1); served < 1900 || served > 2100 {
		t.Errorf("%d reads were served in ten seconds, under a ceiling of 200", served)
	}
}

func TestHalfTheBudgetHoldsALargeEventualRead(t *testing.T) {
	least := func(halfPrice bool) uint32 {
		_, d := newLone(1, 10_000).offer(&wire.Request{Hash: 1, Units: 100, HalfPrice: halfPrice})
		return d.Least
	}
	want(t, "the least budget for a strong read", least(false), budget.LeastBudget(100))
	want(t, "the least budget for an eventual one", least(true), budget.LeastBudget(50))
}

func TestAPartitionSplitsForTheEventualReadsThatItsBudgetPaysFor(t *testing.T) {
	n := newLone(600, 800) // 1,000 reads a second are over the ceiling, and within the budget
	readEventually(n, 0, 1)
	want(t, "it wants to split", n.Status(whole.Id).WantsCredit, true)
}

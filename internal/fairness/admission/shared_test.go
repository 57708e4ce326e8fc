package admission_test

import (
	"testing"
	"time"

	"heatsink/internal/fairness/admission"
	"heatsink/internal/fairness/heat"
	"heatsink/internal/rpc/wire"
)

const sharedKey = 7

// An audience is what ten seconds of shared reads came to.
type audience struct {
	asked, served int
	shed          float32 // the largest share of the reads that routers were told to refuse
	demand        float64 // on the partition, at the end
}

// watch offers a shared read for so many readers at each gap. Each reader's true price is units.
func watch(rate, ceiling uint64, gap time.Duration, readers, units uint32) (a audience) {
	n, hints, cursor := newLone(rate, ceiling), new(heat.Bulletin), uint64(0)
	n.gate = admission.New(admission.Config{Address: "a", Boot: 1, Hints: hints}, n)
	n.Table = n.gate.Table(1)
	n.Configure(0, &wire.Settings{Version: 1, ReadBudget: rate, WriteBudget: rate, Ceiling: ceiling})
	n.Lead(0, whole, 0, nil)
	settle := func(tk *admission.Ticket, d admission.Decision) {
		if d.Verdict == admission.Admitted && tk.Units < units {
			d = n.Reprice(n.now, tk, units)
		}
		if d.Verdict == admission.Admitted {
			a.served += int(tk.Readers)
			n.Finish(n.now, tk, units)
		}
	}
	for range 10 * time.Second / gap {
		a.asked += int(readers)
		settle(n.offer(&wire.Request{Hash: sharedKey, Units: 1, Readers: readers}))
		n.pass(gap)
		for tk, d := range n.resolved {
			delete(n.resolved, tk)
			settle(tk, d)
		}
		for _, hint := range hints.Since(n.now, &cursor) {
			a.shed = max(a.shed, hint.ShedReads)
		}
	}
	a.demand = n.Status(whole.Id).Demand
	return a
}

func TestASharedReadCostsTheCeilingOnce(t *testing.T) {
	a := watch(60_000, 500, 4*time.Millisecond, 200, 1)
	want(t, "readers served", a.served, a.asked)
	want(t, "the share to shed", a.shed, 0)
	if a.demand < 200 || a.demand > 300 {
		t.Errorf("250 shared reads a second are a demand of %.0f on their partition", a.demand)
	}
}

func TestEachReaderOfASharedReadCostsTheBudget(t *testing.T) {
	for _, c := range []struct{ budget, units int }{{20_000, 1}, {20_000, 2}, {100, 1}} { // the last can't afford one whole group
		a := watch(uint64(c.budget), 1000, 4*time.Millisecond, 200, uint32(c.units))
		if spent := a.served * c.units; spent < 9*c.budget || spent > 11*c.budget {
			t.Errorf("%d units were served in ten seconds, on a budget of %d", spent, c.budget)
		}
		if a.shed < 0.3 {
			t.Errorf("on a budget of %d, routers were told to shed only %.2f", c.budget, a.shed)
		}
	}
}

func TestReadersAreNotShedForTheCeiling(t *testing.T) {
	a := watch(60_000, 100, 4*time.Millisecond, 200, 1)
	if reads := a.served / 200; reads < 900 || reads > 1050 {
		t.Errorf("%d reads were made in ten seconds, under a ceiling of 100", reads)
	}
	want(t, "the share to shed", a.shed, 0)
}

func TestOnlyAKeyThatKeepsComingIsHot(t *testing.T) {
	n := newLone(10_000, 100)
	for range 10 {
		tk, _ := n.offer(write(1, 1))
		n.Finish(n.now, tk, 1)
	}
	for range 200 {
		tk, _ := n.offer(write(2, 1))
		n.Finish(n.now, tk, 1)
	}
	want(t, "a burst is hot", n.Hot(n.now, 1), false)
	want(t, "a flood is hot", n.Hot(n.now, 2), true)
	want(t, "an unknown key is hot", n.Hot(n.now, 3), false)
}

package admission_test

import (
	"testing"
	"time"

	"heatsink/internal/fairness/admission"
	"heatsink/internal/rpc/wire"
)

// pledging is a lone node whose pledges are logged at once.
func pledging(rate uint64) *lone {
	n := newLone(rate, 10000)
	n.gate = admission.New(admission.Config{Address: "a", Boot: 1, Pledge: func(_, _ uint64, _ *wire.Pledge, logged func()) { logged() }}, n)
	n.Table = n.gate.Table(1)
	n.Configure(0, &wire.Settings{Version: 1, ReadBudget: rate, WriteBudget: rate, Ceiling: 10000})
	n.Lead(0, whole, 0, nil)
	return n
}

// serves sends one write to a new key, waits for its verdict, and reports whether it was admitted.
func (n *lone) serves(units uint32) bool {
	tk, d := n.cold(units)
	for d.Verdict == admission.Waiting {
		n.pass(time.Millisecond)
		if verdict, ok := n.resolved[tk]; ok {
			d = verdict
		}
	}
	n.Finish(n.now, tk, units)
	return d.Verdict == admission.Admitted
}

// servedIn counts the small writes that are served in this time, one after another.
func (n *lone) servedIn(d time.Duration) (served int) {
	for end := n.now + d; n.now < end; {
		if n.serves(1) {
			served++
		}
	}
	return served
}

func TestARaisedBudgetWithholdsOnlyWhatALargeItemCost(t *testing.T) {
	n := pledging(50)
	want(t, "the item was served", n.serves(400), true)
	n.Configure(n.now, &wire.Settings{Version: 2, ReadBudget: 1000, WriteBudget: 1000, Ceiling: 10000})
	if served := n.servedIn(10 * time.Second); served < 9500 || served+400 > 10800 {
		t.Errorf("%d were served in 10 s, after an item of 400 on a budget of 1,000", served)
	}
}

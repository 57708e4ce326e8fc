package admission_test

import (
	"testing"
	"time"

	"heatsink/internal/fairness/admission"
	"heatsink/internal/rpc/wire"
)

func logAtOnce(_, _ uint64, _ *wire.Pledge, logged func()) { logged() }

// pledging is a lone node whose pledges are logged at once.
func pledging(rate uint64) *lone {
	n := newLone(rate, 10000)
	n.gate = admission.New(admission.Config{Address: "a", Boot: 1, Pledge: logAtOnce}, n)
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

// A leader has saved for a minute, and resigns. Any leader between it and this one may have spent as much as it could.
func TestOnlyTheNextLeaderHasItsPredecessorsSavings(t *testing.T) {
	ended := admission.Tenure{Partition: whole.Id, Generation: 3, Term: 7}
	for name, c := range map[string]struct {
		expects admission.Tenure
		ahead   time.Duration
		raised  bool
		served  bool
	}{
		"the next":                       {expects: ended, served: true},
		"the one after":                  {expects: admission.Tenure{Partition: whole.Id, Generation: 3, Term: 8}},
		"of a partition that changed":    {expects: admission.Tenure{Partition: whole.Id, Generation: 4, Term: 7}},
		"within its predecessor's lease": {expects: ended, ahead: 100 * time.Millisecond},
		"with another budget":            {expects: ended, raised: true},
	} {
		n := pledging(50)
		want(t, "the first item was served", n.serves(100), true)
		n.servedIn(time.Millisecond)
		n.pass(time.Minute)
		n.servedIn(time.Millisecond)
		n.gate.PassOnSavings(n.now, 1, ended)
		if c.raised {
			n.Configure(n.now, &wire.Settings{Version: 2, ReadBudget: 51, WriteBudget: 51, Ceiling: 10000})
		}
		n.Lead(n.now, whole, n.now+c.ahead, nil)
		n.gate.ExpectSavings(n.now, 1, whole.Id, c.expects)
		want(t, name, n.serves(400), c.served)
	}
}

func TestAnItemsPriceIsChargedToItsKeysOtherItemsOnlyIfThatIsHot(t *testing.T) {
	for _, c := range []struct {
		name string
		next *wire.Request
		want uint32
	}{
		{"the same item", &wire.Request{Key: []byte("large")}, 300},
		{"another item", &wire.Request{Key: []byte("small")}, 1},
		{"a transaction's step", &wire.Request{Key: []byte("large"), Step: &wire.Step{}}, 1},
		{"another item of a hot key", &wire.Request{Key: []byte("small"), Announced: true}, 300},
	} {
		n := newLone(2000, 10000)
		tk, _ := n.offer(&wire.Request{Hash: 7, Key: []byte("large"), Kind: wire.Request_WRITE, Units: 1})
		want(t, "the large item", n.Reprice(n.now, tk, 300).Verdict, admission.Admitted)
		n.Finish(n.now, tk, 300)
		n.pass(time.Second)
		c.next.Hash, c.next.Kind, c.next.Units = 7, wire.Request_WRITE, 1
		tk, _ = n.offer(c.next)
		want(t, c.name, tk.Units, c.want)
	}
}

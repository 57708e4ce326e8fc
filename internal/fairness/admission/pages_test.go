package admission_test

import (
	"slices"
	"testing"
	"time"

	"heatsink/internal/fairness/admission"
	"heatsink/internal/rpc/wire"
)

func payment(units uint32, age time.Duration) *wire.Request {
	return &wire.Request{Kind: wire.Request_SCAN, PageStep: wire.PageStep_PAYMENT, Units: units, PageAgeNs: int64(age), TimeoutMs: 4700}
}

// paid is a payment that was admitted.
type paid struct {
	at    time.Duration
	payer int
}

// pay has each payer ask for one page after another, retrying at once, and calls each every 10 ms.
func (n *lone) pay(prices []uint32, lasting time.Duration, each func()) (log []paid) {
	waiting, since := make([]*admission.Ticket, len(prices)), slices.Repeat([]time.Duration{n.now}, len(prices))
	for end := n.now + lasting; n.now < end; n.pass(10 * time.Millisecond) {
		each()
		for i, price := range prices {
			d, decided := n.resolved[waiting[i]]
			if waiting[i] == nil {
				waiting[i], d = n.offer(payment(price, n.now-since[i]+time.Duration(i)))
				decided = d.Verdict != admission.Waiting
			}
			if decided && d.Verdict == admission.Admitted {
				n.Finish(n.now, waiting[i], price)
				log, since[i] = append(log, paid{n.now, i}), n.now
			}
			if decided {
				waiting[i] = nil
			}
		}
	}
	return log
}

func TestPagesTakeTurnsAtMostOfTheBudgetAndStayWithinIt(t *testing.T) {
	prices := []uint32{240, 256, 250, 245}
	log := pledging(100).pay(prices, 2*time.Minute, func() {})
	total, pages := uint32(0), make([]int, len(prices))
	for i, first := range log {
		total, pages[first.payer] = total+prices[first.payer], pages[first.payer]+1
		window := uint32(0)
		for _, p := range log[i:] {
			if p.at-first.at <= 10*time.Second {
				window += prices[p.payer]
			}
		}
		if window > 1100 {
			t.Errorf("the 10 s from %v had %d units", first.at, window)
		}
	}
	if total < 120*100*2/3 || slices.Max(pages) > slices.Min(pages)+1 {
		t.Errorf("the payers got %v pages, of %d units in all", pages, total)
	}
}

// Three attempts of 4.4 s must span the gap.
func TestOneReaderGetsEachPageWithinThreeAttemptsOnAnyBudget(t *testing.T) {
	for budget, price := range map[uint64]uint32{1: 10, 2: 8, 5: 21, 10: 100, 64: 356, 100: 257} {
		n := pledging(budget)
		last := n.now
		for _, p := range append(n.pay([]uint32{price}, time.Minute, func() {}), paid{at: last + time.Minute}) {
			if p.at-last > 13*time.Second {
				t.Errorf("on a budget of %d a page of %d units waited %v", budget, price, p.at-last)
			}
			last = p.at
		}
	}
}

func TestPagesLeaveSingleItemsWhatTheyUse(t *testing.T) {
	n, ticks := pledging(100), 0
	var waiting *admission.Ticket
	log := n.pay([]uint32{250, 250, 250}, time.Minute, func() {
		if ticks++; ticks%3 != 0 { // a third of the budget
			return
		}
		if d, decided := n.resolved[waiting]; waiting != nil && (!decided || d.Verdict != admission.Admitted) {
			t.Fatalf("at %v an item has not been served within 30 ms", n.now)
		} else if waiting != nil {
			n.Finish(n.now, waiting, 1)
		}
		n.fresh++
		var d admission.Decision
		if waiting, d = n.offer(&wire.Request{Hash: n.fresh, Units: 1}); d.Verdict == admission.Admitted {
			n.Finish(n.now, waiting, 1)
			waiting = nil
		}
	})
	if len(log) < 10 {
		t.Errorf("only %d pages were served", len(log))
	}
}

func TestAFloodAndAScanBothGetAShare(t *testing.T) {
	n, served := pledging(100), 0
	log := n.pay([]uint32{250}, time.Minute, func() {
		for range 3 {
			if tk, d := n.offer(&wire.Request{Hash: 7, Units: 1}); d.Verdict == admission.Admitted {
				n.Finish(n.now, tk, 1)
				served++
			}
		}
	})
	if served < 1500 || len(log)*250 < 1500 {
		t.Errorf("of 6,000 units the flood got %d and the scan %d", served, len(log)*250)
	}
}

func TestAPagesReadsCostOnlyTheCeiling(t *testing.T) {
	n := newLone(1, 500)
	read := func() admission.Verdict {
		tk, d := n.offer(&wire.Request{Kind: wire.Request_SCAN, PageStep: wire.PageStep_LATER_READ, Units: 1})
		n.Finish(n.now, tk, 1)
		return d.Verdict
	}
	reads := 0
	for ; read() == admission.Admitted; reads++ {
	}
	want(t, "reads until the ceiling is down to a hot key's watermark", reads, 101)
}

func TestNoPageBeginsBehindHalfAMinuteOfOthers(t *testing.T) {
	n := pledging(100)
	for range 15 {
		n.offer(payment(250, 0))
	}
	n.pass(10 * time.Millisecond)
	_, d := n.offer(&wire.Request{Kind: wire.Request_SCAN, Units: 1})
	want(t, "its verdict", d.Verdict, admission.Refused)
	want(t, "the cause", d.Cause, wire.Refusal_TABLE_BUDGET)
}

func TestAFloodAndAScanShareACeiling(t *testing.T) {
	n, flood, scan := newLone(100_000, 500), 0, 0
	var read *admission.Ticket
	for end := n.now + 20*time.Second; n.now < end; n.pass(time.Millisecond) {
		if tk, d := n.offer(&wire.Request{Hash: 7, Units: 1}); d.Verdict == admission.Admitted {
			n.Finish(n.now, tk, 1)
			flood++
		}
		d, decided := n.resolved[read]
		if read == nil {
			read, d = n.offer(&wire.Request{Kind: wire.Request_SCAN, PageStep: wire.PageStep_LATER_READ, Units: 125})
			decided = d.Verdict != admission.Waiting
		}
		if decided && d.Verdict == admission.Admitted {
			n.Finish(n.now, read, 125)
			scan += 125
		}
		if decided {
			read = nil
		}
	}
	if flood < 3000 || scan < 3000 || flood+scan > 10_250 {
		t.Errorf("of 10,000 units the flood got %d and the scan %d", flood, scan)
	}
}

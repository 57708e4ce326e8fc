package budget

import (
	"time"

	"heatsink/internal/fairness/heat"
	"heatsink/internal/rpc/wire"
)

const (
	// Never is a time that doesn't come.
	Never = time.Duration(1<<63 - 1)

	// An account asks at most once in askGap. After a loan that fell short it waits for
	// a round, since the pool remembers the rest and sends it when it can.
	askGap = 5 * time.Millisecond
	// An ask that goes unanswered for askTimeout is repeated, to every home of the pool.
	askTimeout = 50 * time.Millisecond
	// After poolTimeout of that, the pool counts as out of reach.
	poolTimeout = 250 * time.Millisecond
	// An account tops up its reserve for this long after its last request.
	keepWarm = 3 * time.Second
	// creditLife is how long leave to go into debt lasts, from the ask.
	creditLife = 200 * time.Millisecond
)

// A borrower is an account's side of its dealings with the pool.
type borrower struct {
	keeper      string // who last answered
	nextAsk     time.Duration
	wanted      float64       // by the last ask
	unanswered  bool          // since the last ask
	silentSince time.Duration // the first ask that is unanswered
	creditUntil time.Duration
}

// CanBorrow reports whether the pool is in reach, as far as is known.
func (a *Account) CanBorrow(now time.Duration) bool {
	return !a.loans.unanswered || now-a.loans.silentSince < poolTimeout
}

// Tick asks for a loan if one is needed, ahead of need, and says when to call again.
// Call it after payments too.
func (a *Account) Tick(now time.Duration) time.Duration {
	waiting := a.unmet(now).least > 0 || a.owed > 0
	if !waiting && (a.Terms.Alone || a.used == 0 || now-a.used > keepWarm) {
		return Never
	}
	if now < a.loans.nextAsk {
		return a.loans.nextAsk
	}
	a.advance(now)
	if a.Terms.Alone {
		return now + 5*slot // soon enough to repay before tokens expire
	}
	target, reserve := a.full()*max(a.Level(now), heat.HotWatermark), a.full()*reserveLevel
	if target < 1 {
		// Part of a token would spare no request its wait, and would have to be replaced as it expired.
		if !waiting {
			return Never
		}
		target = reserve
	}
	if !waiting && a.bucket.lasting(now+2*slot) >= target*(1+floorShare)/2 {
		if a.Slice*Life.Seconds() >= target/floorShare {
			return Never // only payments and calls can bring it low
		}
		return now + 2*slot
	}
	a.ask(now, target, reserve)
	return a.loans.nextAsk
}

// ask wants enough to bring the account up to target, and needs enough for floor.
func (a *Account) ask(now time.Duration, target, floor float64) {
	l, b, have := &a.loans, a.unmet(now), a.bucket.lasting(now+2*slot)
	m := &wire.AdmissionMessage{
		Kind: wire.AdmissionMessage_ASK, Write: a.Terms.Write, Boot: a.Terms.Boot, StampNs: int64(now),
		Need:   max(0, floor+b.ordinary-have),
		Credit: b.credit && a.owed == 0,
		InDebt: a.inDebt(now),
		Owed:   a.owed,
		Least:  b.least,
	}
	if b.ordinary > 0 {
		m.Need = max(m.Need, b.least)
	}
	repayment := min(a.owed, downPaymentSeconds*a.Terms.Budget)
	m.Want = max(m.Least, m.Need, target+b.ordinary+b.others+repayment-have)

	homes := a.Terms.Homes
	if !l.unanswered {
		l.unanswered, l.silentSince = true, now
		if l.keeper != "" {
			homes = []string{l.keeper}
		}
	}
	l.wanted, l.nextAsk = m.Want, now+askTimeout
	for _, home := range homes {
		a.Terms.Send(home, m)
	}
}

func (a *Account) borrow(now time.Duration, from string, loan *wire.AdmissionMessage) float64 {
	l, asked := &a.loans, time.Duration(loan.StampNs)
	got := a.bucket.accept(loan)
	l.keeper, l.unanswered = from, false
	l.wanted -= got
	l.nextAsk = asked + askGap
	if l.wanted > epsilon || a.unmet(now).credit {
		l.nextAsk = asked + roundGap
	}
	if loan.Credit {
		l.creditUntil = asked + creditLife
	}
	a.advance(now)
	return got
}

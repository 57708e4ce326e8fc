package budget

import (
	"time"

	"heatsink/internal/fairness/heat"
	"heatsink/internal/rpc/wire"
)

const (
	// A table's level is 1 when it holds this many seconds of its budget. It is well
	// under Life, since tokens that pass through the pool spend some of theirs on the way.
	fullShared = 0.33
	fullAlone  = 0.6

	// An item dearer than this many seconds of the budget pays that much and owes
	// the rest. It is about as much as can be gathered in one place.
	downPaymentShared = 0.3
	downPaymentAlone  = 0.6

	// An account keeps a reserve for ordinary keys, so that they don't wait for loans:
	// reserveSeconds of its use plus reserveTokens, but at most reserveLimit seconds of
	// its part in the table, since all reserves together must fit below a hot key's grade.
	reserveSeconds = 0.05
	reserveTokens  = 32
	reserveLimit   = 0.1

	// levelLife is how long a level is believed. The pool repeats it for as long as it is below 1.
	levelLife = 300 * time.Millisecond
)

// Terms are what an account, or a pool, is told about its table and its node.
type Terms struct {
	Write  bool    // which budget
	Budget float64 // units a second, for the whole table
	Alone  bool    // this node leads the whole table, and needs no pool
	Boot   uint64  // this run of the process
	Hosts  []string
	Homes  []string // one of these keeps the pool
	Send   func(address string, m *wire.AdmissionMessage)
}

// An Account holds one node's tokens of one budget of one table. All the partitions
// that the node leads share it, so a split divides no tokens, and a range too narrow to
// have a slice lives off its neighbours without a message.
type Account struct {
	Terms   *Terms
	Slice   float64 // tokens minted here a second
	Unsaved float64 // the part of Slice whose leaders are new, weighted by the function Unsaved
	// Backlog is rebuilt by its owner: set to zero, then Await for each request that waits.
	Backlog Backlog

	purse purse
	use   meter
	used  time.Duration // when a request last came
	owed  float64

	level      float64
	levelUntil time.Duration
	loans      borrower
}

// A Receipt records a payment, for the sake of a refund.
type Receipt struct {
	tokens, debt float64
	expiry       time.Duration
}

// Mint adds the tokens of a share of the hash space, for a time that is past.
// The caller must be sure that nobody else mints for that share and time.
func (a *Account) Mint(now, from, to time.Duration, share float64) {
	a.purse.expire(now)
	a.purse.mint(max(from, now-Life), to, share*a.Terms.Budget)
}

// Owe takes over a debt that was logged by an earlier leader.
func (a *Account) Owe(debt float64) { a.owed = max(a.owed, debt) }

// Surcharge adds to the debt, up to as much as the table can have saved.
func (a *Account) Surcharge(units float64) { a.Owe(min(a.owed+units, Life.Seconds()*a.Terms.Budget)) }

// Owed is the debt still to be repaid.
func (a *Account) Owed() float64 { return a.owed }

// advance expires tokens, and repays debt from what ordinary keys have left.
func (a *Account) advance(now time.Duration) {
	a.purse.expire(now)
	a.use.fade(now)
	if a.owed > 0 {
		repaid := max(0, min(a.owed, a.purse.total-a.reserve()))
		a.purse.take(repaid)
		a.owed -= repaid
	}
}

// reserve is what hot keys must leave in this account.
func (a *Account) reserve() float64 {
	if a.Terms.Alone {
		return heat.OrdinaryGrade * fullAlone * max(0, a.Terms.Budget-a.Unsaved)
	}
	affordable := reserveLimit * max(a.use.rate, a.Slice, a.Terms.Budget/float64(2*len(a.Terms.Hosts)))
	return min(reserveSeconds*a.use.rate+reserveTokens, affordable)
}

// stock is the tokens that are not spoken for. It may be negative.
func (a *Account) stock() float64 {
	return a.purse.total - a.owed - a.Backlog.total()
}

// Level says how full the table's budget is, from 0 to 1. A hot key is served only while
// this is at least its grade, on every node alike, which is what makes their shares equal.
func (a *Account) Level(now time.Duration) float64 {
	switch {
	case a.Terms.Alone:
		a.advance(now)
		return max(0, min(1, (a.stock()/fullAlone+a.Unsaved)/a.Terms.Budget))
	case now < a.levelUntil && a.level < 1:
		// The pool will hear of this backlog a round late, when a flood would have made it huge.
		return max(0, a.level-a.Backlog.hot/(fullShared*max(a.use.rate, a.Slice, 1)))
	default:
		return 1
	}
}

// floor is what a claim must leave in this account.
func (a *Account) floor(claim Claim) float64 {
	switch {
	case claim.Hot && a.Terms.Alone:
		return a.reserve() + a.Backlog.ordinary
	case claim.Hot:
		return a.reserve()*(1+claim.Grade)/2 + a.Backlog.ordinary
	default:
		return a.reserve()*claim.Grade/heat.OrdinaryGrade/2 + a.Backlog.ahead(claim)
	}
}

func (a *Account) downPayment(claim Claim) float64 {
	if a.Terms.Alone {
		return min(claim.Units, downPaymentAlone*a.Terms.Budget)
	}
	return min(claim.Units, downPaymentShared*a.Terms.Budget)
}

// Pay charges a claim, if it can be paid now. It doesn't look at the table's level.
func (a *Account) Pay(now time.Duration, claim Claim) (Receipt, bool) {
	a.advance(now)
	a.used = now
	room := a.purse.total - a.floor(claim) + epsilon
	if room < claim.Units {
		if room < a.downPayment(claim) || a.owed > 0 || !a.Terms.Alone && now >= a.loans.creditUntil {
			return Receipt{}, false
		}
		a.loans.creditUntil = 0
	}
	r := Receipt{tokens: min(room, claim.Units)}
	r.debt = claim.Units - r.tokens
	r.expiry = a.purse.take(r.tokens)
	a.owed += r.debt
	a.use.add(r.tokens)
	return r, true
}

// Await adds a claim that Pay has just turned down to the backlog.
func (a *Account) Await(claim Claim) { a.Backlog.add(claim, a.downPayment(claim)) }

// Refund returns some of a payment. Tokens come back no younger than they left.
func (a *Account) Refund(now time.Duration, r Receipt, units float64) {
	a.advance(now)
	a.owed -= min(units, r.debt, a.owed)
	a.purse.add(r.expiry, min(units-r.debt, r.tokens))
}

// Receive takes a LOAN or a CALL, and returns how many tokens it brought. Call Tick after it.
func (a *Account) Receive(now time.Duration, from string, m *wire.AdmissionMessage) (borrowed float64) {
	a.advance(now)
	a.level, a.levelUntil = float64(m.Level), now+levelLife
	if m.Kind == wire.AdmissionMessage_CALL {
		a.lend(now, from, m)
	} else if m.Boot == a.Terms.Boot {
		borrowed = a.borrow(now, from, m)
	}
	return borrowed
}

// Decline is the answer to a CALL from a node that leads none of the table.
func Decline(call *wire.AdmissionMessage) *wire.AdmissionMessage {
	return &wire.AdmissionMessage{Kind: wire.AdmissionMessage_SPILL, Write: call.Write, Boot: call.Boot, StampNs: call.StampNs}
}

// promised is what the first in line is about to take, if that is enough to pay for it: a call may come right
// behind the loan that made it so. Less is not kept, or on a tiny budget every node could hold part of a token for ever.
func (a *Account) promised(now time.Duration) float64 {
	if b := a.Backlog; a.purse.total+epsilon >= b.least && (!b.credit || now < a.loans.creditUntil) {
		return b.least
	}
	return 0
}

// lend answers a call with what this node isn't about to use.
func (a *Account) lend(now time.Duration, to string, call *wire.AdmissionMessage) {
	keep, free := a.reserve()*(0.5+2*a.level), a.purse.total-a.promised(now)
	spill := Decline(call)
	spill.Slice, spill.Stock = a.Slice, a.stock()+fullShared*a.Unsaved
	spill.InDebt, spill.Owed = a.inDebt(now), a.owed
	spill.Spare = max(0, min(free-keep, a.purse.lasting(now+lendLife)))
	amount, life := max(min(call.Want, spill.Spare), min(call.Need, free-a.reserve()/2)), lendLife
	if a.level == 1 && a.purse.lasting(now+freshLife) >= 2*amount {
		life = freshLife // there is plenty, and the borrower will have to ask less often
	}
	a.purse.give(spill, now, now+life, amount)
	a.Terms.Send(to, spill)
}

// inDebt reports whether the account owes, or has leave to.
func (a *Account) inDebt(now time.Duration) bool { return a.owed > 0 || now < a.loans.creditUntil }

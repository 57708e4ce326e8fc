package budget

import "time"

// savingsMargin is what a ledger's savings lose at each change of leader: a page for each of two clocks, whose pages don't line up.
const savingsMargin = 2 * page

// Savings is for a leader that minted until end and will no more. Element i is the least
// that it saved, net of advances, from any moment in the ith page before end's until end.
func (l *Ledger) Savings(end time.Duration) []float32 {
	l.turn(end)
	saved, sum := make([]float32, pages), 0.0
	for i := range saved {
		if p := pageOf(end) + 1 - int64(i); p >= l.first() {
			sum += *l.at(p)
		}
		saved[i] = float32(sum)
	}
	return saved
}

// Adopt improves on what a leader assumed, for this part of its slice, when it began to mint at start.
// Nobody may have minted for that part between the end of the Savings and start.
//
// How long that gap was needn't be known, so no clocks are compared: the savings are taken to end at start. A span
// then gets credit for a stretch that in truth lies before it. But it holds the gap instead, which is as long
// and was saved in full. That needs no stretch to be credited more than its length, which others' expired tokens could make it.
func (l *Ledger) Adopt(now, start time.Duration, assumed Ledger, saved []float32, part float64) {
	l.turn(now)
	assumed.turn(start)
	var credited, before, gained float64
	for i, p := 0, assumed.last; i+1 < len(saved) && p >= l.first(); i, p = i+1, p-1 {
		credited = min(credited, float64(saved[i]))
		before += *assumed.at(p)
		gain := max(0, min(credited, float64(saved[i+1]))-savingsMargin.Seconds()-before)
		*l.at(p) += part * (gain - gained)
		credited, gained = credited+page.Seconds(), gain
	}
}

// Blend makes this the ledger of a joined slice, of which the other's is this part.
func (l *Ledger) Blend(now time.Duration, other Ledger, part float64) {
	l.turn(now)
	other.turn(now)
	for p := range l.net {
		l.net[p] += part * (other.net[p] - l.net[p])
	}
	l.clear = max(l.clear, other.clear)
}

// Forgo is for a leader that resigns, and had this part of the account's slice. It destroys tokens that would
// expire too late to be passed on as savings, and yields them. Those are all if the node will lead nothing.
// Otherwise they may be of use here, so only while a large item lacks tokens, and only those that ordinary requests would leave.
func (a *Account) Forgo(now time.Duration, part float64, yield func(minted time.Duration, tokens float64)) {
	a.advance(now)
	if part < 1 {
		if now >= a.savingUntil || a.Backlog.ordinary > 0 {
			return
		}
		part *= a.unusedShare()
	}
	b := &a.bucket
	for s := b.first; s < b.first+slots; s++ {
		yield(time.Duration(s)*slot-Life, b.takeFrom(s, part*b.tokens[s%slots]))
	}
}

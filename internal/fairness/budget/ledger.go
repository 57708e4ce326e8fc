package budget

import "time"

const (
	// span is for how long the tokens are minted that one window can spend.
	span = window + Life
	// A Ledger keeps time in pages. It needs those of one span, the present one, and the next.
	page  = 100 * time.Millisecond
	pages = int64(span/page) + 2
	// heldFor is for how long after an advance a ledger has a span that holds it.
	heldFor = span + page
)

// A Ledger lets a leader mint some of its slice in advance, for an item that costs more tokens than exist at one time.
// It counts in seconds of the slice.
//
// The rule is that no span may be given more than its length of tokens. Every span that holds an advance must therefore
// lack as much elsewhere. The part of it that is past does so if tokens were saved then: they expired, or were never minted.
// For the part that is to come, the leader withholds a steady share of its slice. Saving alone would not do, since a span may begin
// with the item. Nor would a debt alone, since one may end with it.
//
// What a leader doesn't know of counts as spent, so the zero Ledger is safe. Its successor must know what to withhold: see Inherit.
type Ledger struct {
	// What was saved in page p, less what was advanced in the page before, is at p % pages. So a
	// span that begins somewhere in a page is charged that page's advances, and credited none of its savings.
	net   [pages]float64
	last  int64         // the latest page that is held
	clear time.Duration // from then on, no span holds an advance

	// deepest is the largest share that an advance of the last span was allowed to have withheld.
	deepest      float64
	deepestUntil time.Duration
}

// pageOf rounds down before zero too: a process that has just started inherits spans that began before its clock did.
func pageOf(t time.Duration) int64 { return int64((t - (t%page+page)%page) / page) }

func (l *Ledger) at(p int64) *float64 { return &l.net[(p%pages+pages)%pages] }

func (l *Ledger) turn(now time.Duration) {
	last := pageOf(now) + 1
	for p := max(l.last+1, last-pages+1); p <= last; p++ {
		*l.at(p) = 0
	}
	l.last = max(l.last, last)
}

func (l *Ledger) first() int64 { return l.last - pages + 1 }

// Save notes that this share of the slice was never minted between two times.
func (l *Ledger) Save(now, from, to time.Duration, share float64) {
	l.turn(now)
	for from = max(from, time.Duration(l.first())*page); from < to; {
		end := min(to, time.Duration(pageOf(from)+1)*page)
		*l.at(pageOf(from)) += share * (end - from).Seconds()
		from = end
	}
}

// Expired notes tokens that nobody spent, none of which was minted before the given time.
func (l *Ledger) Expired(now, minted time.Duration, seconds float64) {
	if l.turn(now); minted >= time.Duration(l.first())*page {
		*l.at(pageOf(minted)) += seconds
	}
}

// spans yields those that hold the present: by how much each is over so far, and how many seconds of it are sure to be left.
func (l *Ledger) spans(now time.Duration, yield func(over, left float64)) {
	l.turn(now)
	over := 0.0
	for p := l.last; p > l.last-pages+1; p-- {
		over -= *l.at(p)
		yield(over, leftOf(now, p))
	}
}

// leftOf is how many seconds are sure to be left of a span that begins in the page before p.
func leftOf(now time.Duration, p int64) float64 {
	return (time.Duration(p-1)*page + span - now).Seconds()
}

// Withheld is the share of its slice that the leader must leave unminted from now on.
func (l *Ledger) Withheld(now time.Duration) (share float64) {
	if now >= l.clear {
		return 0
	}
	l.spans(now, func(over, left float64) {
		if over > epsilon && left > 0 {
			share = max(share, over/left)
		}
	})
	return min(share, 1)
}

// Room is the most that can be advanced now, if no more than this share is to be withheld for it.
func (l *Ledger) Room(now time.Duration, share float64) float64 {
	room := span.Seconds()
	l.spans(now, func(over, left float64) { room = min(room, share*usable(left)-over) })
	return max(0, room)
}

// Costs is the most that would have to be withheld after an advance for which there is room.
func (l *Ledger) Costs(now time.Duration, seconds float64) (share float64) {
	l.spans(now, func(over, left float64) {
		if over+seconds > epsilon && usable(left) > 0 {
			share = max(share, (over+seconds)/usable(left))
		}
	})
	return min(share, 1)
}

// usable leaves out a page, since what is withheld in the present one doesn't count for the spans that begin in it.
func usable(left float64) float64 { return max(0, left-page.Seconds()) }

// Advance notes one for which there is room.
func (l *Ledger) Advance(now time.Duration, seconds float64) {
	l.turn(now)
	*l.at(l.last) -= seconds
	l.clear = now + heldFor
}

// Remaining is for how much longer anything may have to be withheld: 1 just after an advance, and 0 once no span holds one.
func (l *Ledger) Remaining(now time.Duration) float64 {
	return float64(max(0, l.clear-now)) / float64(heldFor)
}

// allow notes that an advance was allowed to have this share withheld.
func (l *Ledger) allow(now time.Duration, share float64) {
	if share >= l.allowed(now) {
		l.deepest, l.deepestUntil = share, now+span
	}
}

func (l *Ledger) allowed(now time.Duration) float64 {
	if now < l.deepestUntil {
		return l.deepest
	}
	return 0
}

// Scale is for a budget that has been raised: a second of the old slice is this part of a second of the new one.
func (l *Ledger) Scale(part float64) {
	for p := range l.net {
		l.net[p] *= part
	}
}

// Inherit returns the ledger of a leader that knows only that its predecessor
// had to withhold no more than this share, and that no more than this was Remaining.
func Inherit(now time.Duration, share, remaining float64) (l Ledger) {
	if share > 0 && remaining > 0 {
		l.clear = now + time.Duration(remaining*float64(heldFor))
		next := pageOf(l.clear-heldFor) + 1 // after the latest advance that there can have been
		l.Save(now, now-span-page, time.Duration(next)*page, share)
		*l.at(next) -= share * max(0, leftOf(now, next))
		l.deepest, l.deepestUntil = share, l.clear-page
	}
	return l
}
